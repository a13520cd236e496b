package io.kestrel.node.disk;

import io.kestrel.codec.Decoder;
import io.kestrel.store.Replay;
import io.kestrel.store.Witness;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/** The disk is new, and is never opened again. */
public final class Blank implements Witness, Replay {
  private final Map<Integer, Long> notes = new HashMap<>();

  @Override
  public long note(int index) {
    return notes.getOrDefault(index, 0L);
  }

  @Override
  public void setNote(int index, long value) {
    notes.put(index, value);
  }

  @Override
  public long get(Slot slot) {
    return 0;
  }

  @Override
  public void set(Slot slot, long value) {}

  @Override
  public void snapshot(int partition, long position, Iterator<Decoder> chunks) {}

  @Override
  public void batch(long number, Decoder records) {}
}
