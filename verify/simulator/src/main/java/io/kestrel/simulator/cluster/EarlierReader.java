package io.kestrel.simulator.cluster;

import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.codec.Level.V9;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The kinds and constants that releases 0.7.0 to 0.9.0 can read. A simulated host of one runs
 * today's code, which would read more, so each message for it is checked here. These lists are
 * frozen.
 */
final class EarlierReader {
  /** The level with which each kind came. */
  private record Kinds(String what, Map<Integer, Level> since) {
    /** Release 0.7.0 reads those from 0 to {@code last}. */
    static Kinds upTo(int last, String what) {
      return new Kinds(what, new HashMap<>()).and(V6, IntStream.rangeClosed(0, last).toArray());
    }

    Kinds and(Level level, int... kinds) {
      IntStream.of(kinds).forEach(kind -> since.put(kind, level));
      return this;
    }
  }

  private static final int LEVEL = 255;
  private static final Kinds TO_NODE =
      Kinds.upTo(6, "an agent's message").and(V7, 40, 41, LEVEL).and(V8, 50);
  private static final Kinds TO_AGENT =
      Kinds.upTo(5, "a message to an agent").and(V7, 20, 40, 41, LEVEL).and(V9, 85);
  private static final Kinds TO_SHARD =
      Kinds.upTo(15, "a message between shards")
          .and(V7, 16, 17, 30, 31, 45, LEVEL)
          .and(V8, 32, 33, 34, 50)
          .and(V9, 46, 47, 48, 49, 51, 52);
  private static final Kinds RAFT = Kinds.upTo(24, "a replica's message").and(V9, 60, 61, 65);
  private static final Kinds NOTICE =
      Kinds.upTo(3, "a notice").and(V7, 10, 11, 12).and(V9, 230, 231, 240, 241);
  private static final Kinds OUTCOME = Kinds.upTo(6, "a copy's outcome");
  private static final Kinds READINESS = Kinds.upTo(3, "a readiness");
  private static final Kinds REFUSAL = Kinds.upTo(18, "a refusal").and(V7, 19).and(V8, 20, 21);
  private static final Kinds ANSWER =
      Kinds.upTo(14, "an answer")
          .and(V6, 30, 60)
          .and(V7, 31, 55, 80, 86, 90, 100, 110, 111)
          .and(V8, 184)
          .and(V9, 185, 230, 231, 232, 240, 241, 242, 243);
  private static final Kinds REQUEST =
      Kinds.upTo(23, "a request")
          .and(V6, 40, 41, 42, 43, 45, 46, 47, 60, 61, 62)
          .and(V7, 55, 80, 85, 86, 87, 90, 91, 95, 96, 100, 101)
          .and(V7, IntStream.rangeClosed(110, 120).toArray())
          .and(V8, 63, 97, 98, 156, 157, 159, 177, 183, 184)
          .and(V9, 150, 185, 205, 215, 216, 220, 221, 230, 231, 232)
          .and(V9, IntStream.rangeClosed(240, 248).toArray());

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
    if (!release.level().atLeast(known.since.getOrDefault(kind, Level.LATEST))) {
      throw new IllegalStateException(
          "LEVEL release %s is sent %s of kind %d".formatted(release.version(), known.what, kind));
    }
    return kind;
  }
}
