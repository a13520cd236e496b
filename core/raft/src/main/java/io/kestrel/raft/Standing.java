package io.kestrel.raft;

/**
 * What a replica is in its term. {@link Standings} makes every transition, and these are all:
 *
 * <pre>
 * From                       To        When
 * Looking, Orphan            Follower  the owner of this term is heard
 * Looking, Orphan, Follower  Leader    it has a vote beside its own
 * Follower                   Orphan    its owner resigns
 * Follower                   Looking   its owner's site takes a new generation
 * Follower, Orphan           Looking   it raises the term, to stand or to vote for the other follower
 * Leader                     Looking   it loses its quorum, hands over or resigns
 * any                        Looking   a higher term is seen, or the replica closes
 * </pre>
 */
sealed interface Standing permits Leader, Follower, Standing.Orphan, Standing.Looking {
  Standing LOOKING = new Looking();

  /** It knows of no owner, and may stand in an {@link Election}. */
  record Looking() implements Standing {}

  /** Its owner has resigned, and it is agreeing on the next with the other follower. */
  record Orphan(Takeover takeover) implements Standing {}
}
