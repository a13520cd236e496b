package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.raft.Position;

/**
 * How far one copy of a partition's log reaches.
 *
 * @param committed the last entry that is on its disk, and known to be committed
 */
public record StoredLog(int partition, Position committed, Position last, Level level) {}
