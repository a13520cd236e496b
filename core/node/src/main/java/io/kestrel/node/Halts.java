package io.kestrel.node;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A shard's copies that have halted, dormant ones included. */
final class Halts {
  private final Services shard;
  private final List<Halt> halts = new ArrayList<>();

  /** Takes a name and a text. */
  BiConsumer<String, String> evidence = (_, _) -> {};

  Halts(Services shard) {
    this.shard = shard;
  }

  static String nameOf(Request request) {
    return request.operation().name()
        + about(request instanceof Request.Keyed keyed ? keyed.key() : Digits.NONE);
  }

  static String nameOf(Inquest inquest) {
    return "entry " + inquest.index + ", " + inquest.faulty.kind() + about(inquest.faulty.key());
  }

  private static String about(long key) {
    return key == Digits.NONE ? "" : " for " + Digits.unpack(key);
  }

  void add(Halt halt) {
    if (!halts.contains(halt)) {
      halts.add(halt);
    }
  }

  void tick() {
    if (!halts.isEmpty()) {
      List.copyOf(halts).forEach(Halt::tick);
      halts.removeIf(halt -> !halt.isOn());
    }
  }

  void keepEvidence(Partition partition, Inquest inquest, String fault) {
    evidence.accept(
        "partition-" + partition.id() + "-entry-" + inquest.index,
        Evidence.of(partition, inquest, fault, shard));
  }
}
