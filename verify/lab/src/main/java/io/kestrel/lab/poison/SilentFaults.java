package io.kestrel.lab.poison;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.PartitionState;
import io.kestrel.state.table.SubscriberTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The doses that change one replica, and tell nobody. */
final class SilentFaults {
  private SilentFaults() {}

  static void bar(PartitionState state, Dose dose) {
    int row = state.subscribers.find(Digits.pack(dose.imsi()));
    if (row != SubscriberTable.NO_ROW) {
      state.subscribers.set(row, SubscriberTable.Flag.BARRED, true);
    }
  }

  /** The note keeps it from happening twice. */
  static void flipABit(PartitionState state, Dose dose, Path note) {
    int row = state.subscribers.find(Digits.pack(dose.imsi()));
    if (row == SubscriberTable.NO_ROW || Files.exists(note)) {
      return;
    }
    try {
      Files.writeString(note, "0");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    state.subscribers.readKeys(row, keys);
    keys[0] ^= 1;
    state.subscribers.setKeys(row, keys);
  }
}
