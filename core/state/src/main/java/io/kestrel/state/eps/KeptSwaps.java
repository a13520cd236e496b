package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.SwapStep;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Blobs;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.List;

/**
 * The steps of each SIM's swaps since level 10, which no later swaps push out. The service that a
 * SIM gave up stays only while that SIM is stored as swapped.
 */
final class KeptSwaps {
  private static final int CHUNKS = 196;
  private static final int PAGE_BYTES = 64 << 10;

  private final Memory memory;
  private Blobs byImsi;

  KeptSwaps(Memory memory) {
    this.memory = memory;
    byImsi = new Blobs(CHUNKS, memory);
  }

  /** Oldest first. */
  List<SwapStep> of(long imsi) {
    return decode(byImsi.get(imsi));
  }

  /** Each replaces the same step of an earlier swap between the same two SIMs. */
  void add(long imsi, List<SwapStep> later) {
    List<SwapStep> steps = new ArrayList<>(of(imsi));
    for (SwapStep step : later) {
      steps.removeIf(step::repeats);
      steps.add(step);
    }
    put(imsi, steps);
  }

  /** For a SIM that is deleted or used again. */
  void dropService(long imsi) {
    List<SwapStep> steps = of(imsi);
    if (!steps.isEmpty()) {
      put(imsi, steps.stream().map(SwapStep::withoutService).toList());
    }
  }

  Answer.KeptSteps page(int from) {
    List<SwapStep> steps = new ArrayList<>();
    int place = Math.max(0, from);
    for (int bytes = 0; place < byImsi.places() && bytes < PAGE_BYTES; place++) {
      byte[] kept = byImsi.get(byImsi.keyAt(place));
      steps.addAll(decode(kept));
      bytes += kept.length;
    }
    return new Answer.KeptSteps(steps, place < byImsi.places() ? place : -1, true);
  }

  void clear() {
    byImsi.close();
    byImsi = new Blobs(CHUNKS, memory);
  }

  void save(Chunks chunks) {
    byImsi.save(chunks);
  }

  boolean load(int kind, Decoder in) {
    return byImsi.load(kind, in);
  }

  long bytes() {
    return byImsi.bytes();
  }

  void close() {
    byImsi.close();
  }

  private void put(long imsi, List<SwapStep> steps) {
    var out = new Encoder();
    byImsi.put(imsi, out.putAll(steps, out::put).toBytes());
  }

  private static List<SwapStep> decode(byte[] kept) {
    return kept.length == 0 ? List.of() : new Decoder(kept).getAll(SwapStep::decode);
  }
}
