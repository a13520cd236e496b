package io.kestrel.simulator.cluster;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import java.util.Set;

/**
 * The kinds and constants that releases 0.7.0 to 0.8.1 can read. A simulated host of one runs
 * today's code, which would read more, so each message for it is checked here. These lists are
 * frozen.
 */
final class EarlierReader {
  /** What 0.7.0 reads, and what 0.8.0 and 0.8.1 added. */
  private record Kinds(
      String what, int upTo, Set<Integer> others, Set<Integer> sinceV7, Set<Integer> sinceV8) {}

  private static final int LEVEL = 255;
  private static final Kinds TO_NODE =
      new Kinds("an agent's message", 6, Set.of(), Set.of(40, 41, LEVEL), Set.of(50));
  private static final Kinds TO_AGENT =
      new Kinds("a message to an agent", 5, Set.of(), Set.of(20, 40, 41, LEVEL), Set.of());
  private static final Kinds TO_SHARD =
      new Kinds(
          "a message between shards",
          15,
          Set.of(),
          Set.of(16, 17, 30, 31, 45, LEVEL),
          Set.of(32, 33, 34, 50));
  private static final Kinds RAFT =
      new Kinds("a replica's message", 24, Set.of(), Set.of(), Set.of());
  private static final Kinds NOTICE =
      new Kinds("a notice", 3, Set.of(), Set.of(10, 11, 12), Set.of());
  private static final Kinds OUTCOME =
      new Kinds("a copy's outcome", 6, Set.of(), Set.of(), Set.of());
  private static final Kinds READINESS = new Kinds("a readiness", 3, Set.of(), Set.of(), Set.of());
  private static final Kinds REFUSAL =
      new Kinds("a refusal", 18, Set.of(), Set.of(19), Set.of(20, 21));
  private static final Kinds ANSWER =
      new Kinds(
          "an answer", 14, Set.of(30, 60), Set.of(31, 55, 80, 86, 90, 100, 110, 111), Set.of(184));
  private static final Kinds REQUEST =
      new Kinds(
          "a request",
          23,
          Set.of(40, 41, 42, 43, 45, 46, 47, 60, 61, 62),
          Set.of(
              55, 80, 85, 86, 87, 90, 91, 95, 96, 100, 101, 110, 111, 112, 113, 114, 115, 116, 117,
              118, 119, 120),
          Set.of(63, 97, 98, 156, 157, 159, 177, 183, 184));

  private final Release release;
  private final Decoder in;

  private EarlierReader(Release release, byte[] message) {
    this.release = release;
    in = new Decoder(message);
  }

  static void check(Endpoint from, Endpoint to, Release release, byte[] message) {
    var reader = new EarlierReader(release, message);
    if (from.role() == Endpoint.Role.AGENT) {
      reader.toNode();
    } else if (to.role() == Endpoint.Role.AGENT) {
      reader.toAgent();
    } else {
      reader.toShard();
    }
  }

  private void toNode() {
    switch (read(TO_NODE)) {
      case 2 -> {
        in.skip(2 * Long.BYTES);
        read(REQUEST);
      }
      case 5 -> {
        in.skip(Short.BYTES + Long.BYTES);
        read(OUTCOME);
      }
      default -> {}
    }
  }

  private void toAgent() {
    switch (read(TO_AGENT)) {
      case 2 -> readiness();
      case 3 -> answer();
      case 4 -> {
        in.skip(Short.BYTES + 4 * Long.BYTES);
        if (in.getBoolean()) {
          var _ = io.kestrel.protocol.Host.decode(in);
        }
        read(NOTICE);
      }
      default -> {}
    }
  }

  private void toShard() {
    switch (read(TO_SHARD)) {
      case 0 -> raft(Short.BYTES);
      case 2 -> raft(Short.BYTES + 2 + 3 * Long.BYTES);
      case 3 -> readiness();
      case 11 -> answer();
      default -> {}
    }
  }

  private void raft(int envelopeBytes) {
    in.skip(envelopeBytes);
    read(RAFT);
  }

  private void readiness() {
    in.skip(Short.BYTES + Long.BYTES);
    read(READINESS);
  }

  private void answer() {
    in.skip(Long.BYTES);
    if (read(ANSWER) == 1) {
      read(REFUSAL);
    }
  }

  private int read(Kinds known) {
    int kind = in.getByte();
    if (kind > known.upTo
        && !known.others.contains(kind)
        && !(release.level().atLeast(Level.V7) && known.sinceV7.contains(kind))
        && !(release.level().atLeast(Level.V8) && known.sinceV8.contains(kind))) {
      throw new IllegalStateException(
          "LEVEL release %s is sent %s of kind %d".formatted(release.version(), known.what, kind));
    }
    return kind;
  }
}
