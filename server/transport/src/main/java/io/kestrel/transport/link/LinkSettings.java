package io.kestrel.transport.link;

import io.kestrel.codec.Endpoint;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What all links of a process share.
 *
 * @param partitions both ends must agree on it, or they would hash subscribers differently
 * @param roundTripNanos both ends must agree on it, since all deadlines derive from it
 * @param tls asked at each connection, so that certificates can change while the process runs
 * @param isMember asked again and again, since a removed process keeps its certificate
 */
public record LinkSettings(
    int partitions,
    long roundTripNanos,
    Supplier<LinkTls> tls,
    Predicate<Endpoint> isMember,
    Complaints complaints) {}
