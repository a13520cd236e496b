package io.kestrel.simulator.cluster;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import java.util.Set;

/**
 * The kinds and constants that release 0.7.0 can read. A simulated host of that release runs
 * today's code, which would read more, so each message for it is checked here. These lists are
 * frozen.
 */
final class EarlierReader {
  private static final int LAST_LOW_REQUEST = 23;
  private static final Set<Integer> HIGH_REQUESTS = Set.of(40, 41, 42, 43, 45, 46, 47, 60, 61, 62);
  private static final Set<Integer> HIGH_ANSWERS = Set.of(30, 60);

  private final Decoder in;

  private EarlierReader(byte[] message) {
    in = new Decoder(message);
  }

  static void check(Endpoint from, Endpoint to, byte[] message) {
    var reader = new EarlierReader(message);
    if (from.role() == Endpoint.Role.AGENT) {
      reader.toNode();
    } else if (to.role() == Endpoint.Role.AGENT) {
      reader.toAgent();
    } else {
      reader.toShard();
    }
  }

  private void toNode() {
    switch (upTo(6, "an agent's message")) {
      case 2 -> {
        in.skip(2 * Long.BYTES);
        read(LAST_LOW_REQUEST, HIGH_REQUESTS, "a request");
      }
      case 5 -> {
        in.skip(Short.BYTES + Long.BYTES);
        upTo(6, "a copy's outcome");
      }
      default -> {}
    }
  }

  private void toAgent() {
    switch (upTo(5, "a message to an agent")) {
      case 2 -> readiness();
      case 3 -> answer();
      case 4 -> {
        in.skip(Short.BYTES + 4 * Long.BYTES);
        if (in.getBoolean()) {
          var _ = io.kestrel.protocol.Host.decode(in);
        }
        upTo(3, "a notice");
      }
      default -> {}
    }
  }

  private void toShard() {
    switch (upTo(15, "a message between shards")) {
      case 0 -> raft(Short.BYTES);
      case 2 -> raft(Short.BYTES + 2 + 3 * Long.BYTES);
      case 3 -> readiness();
      case 11 -> answer();
      default -> {}
    }
  }

  private void raft(int envelopeBytes) {
    in.skip(envelopeBytes);
    upTo(24, "a replica's message");
  }

  private void readiness() {
    in.skip(Short.BYTES + Long.BYTES);
    upTo(3, "a readiness");
  }

  private void answer() {
    in.skip(Long.BYTES);
    if (read(14, HIGH_ANSWERS, "an answer") == 1) {
      upTo(18, "a refusal");
    }
  }

  private int upTo(int last, String what) {
    return read(last, Set.of(), what);
  }

  private int read(int last, Set<Integer> others, String what) {
    int kind = in.getByte();
    if (kind > last && !others.contains(kind)) {
      throw new IllegalStateException(
          "LEVEL release 0.7.0 is sent %s of kind %d".formatted(what, kind));
    }
    return kind;
  }
}
