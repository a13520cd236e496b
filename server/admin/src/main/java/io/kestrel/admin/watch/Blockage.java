package io.kestrel.admin.watch;

import io.kestrel.codec.Endpoint;

/**
 * A partition that cannot go on without a shard that nobody hears, or that cannot write.
 *
 * @param waivable whether its replicas at both other sites answer, as a waiver needs
 */
public record Blockage(int partition, Endpoint awaited, boolean waivable) {}
