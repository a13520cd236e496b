package io.kestrel.raft;

import java.util.List;

/**
 * What a whole state needs from the entries that it takes the place of.
 *
 * @param position the last of them
 * @param suspendedSite the site that they leave suspended, or none
 * @param eraEnds see {@link Eras}
 */
public record Base(Position position, int suspendedSite, List<Position> eraEnds) {}
