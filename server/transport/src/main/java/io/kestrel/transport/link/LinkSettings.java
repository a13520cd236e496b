package io.kestrel.transport.link;

import io.kestrel.codec.Endpoint;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * What all links of a process share.
 *
 * @param partitions both ends must agree on it, or they would hash subscribers differently
 * @param roundTripNanos both ends must agree on it, since all deadlines derive from it
 * @param slowestRoundTripNanos up to this a link is of use, and so must also be made
 * @param tls asked at each connection, so that certificates can change while the process runs
 * @param isMember asked again and again, since a removed process keeps its certificate
 * @param replacements how often a process's host has been replaced: for this one, as at its start
 * @param onReplaced called when a peer knows of a later host for this process
 */
public record LinkSettings(
    int partitions,
    long roundTripNanos,
    long slowestRoundTripNanos,
    Supplier<LinkTls> tls,
    Predicate<Endpoint> isMember,
    ToIntFunction<Endpoint> replacements,
    Runnable onReplaced,
    Complaints complaints) {

  /** For processes that never change their hosts, on steady links. */
  public LinkSettings(
      int partitions,
      long roundTripNanos,
      Supplier<LinkTls> tls,
      Predicate<Endpoint> isMember,
      Complaints complaints) {
    this(
        partitions,
        roundTripNanos,
        2 * roundTripNanos,
        tls,
        isMember,
        _ -> 0,
        () -> {},
        complaints);
  }

  /** Whether the sender runs on a host that has been replaced, and so may have a stale disk. */
  boolean isReplaced(Hello hello) {
    return hello.replacements() < replacements.applyAsInt(hello.from());
  }
}
