package io.kestrel.node.disk;

import io.kestrel.codec.Decoder;
import io.kestrel.store.Replay;
import io.kestrel.store.Witness;
import java.util.Iterator;

/** The disk is new, and is never opened again. */
final class Blank implements Witness, Replay {
  @Override
  public long note(int index) {
    return 0;
  }

  @Override
  public void setNote(int index, long value) {}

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
