package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** However a sound folder is altered, only written data is replayed, and a loss is not vouched. */
class ReaderFuzzTest {
  private static final byte[][] CHUNKS = {Rig.bytes(1, 50), Rig.bytes(2, 9000), {}};
  private static final int BATCHES = 8;
  private static Rig rig;
  private static Map<String, byte[]> sound;
  private static Map<Slot, Long> slots;

  @BeforeAll
  static void write(@TempDir Path directory) throws IOException {
    rig = new Rig(directory);
    rig.append(BATCHES / 2);
    rig.writeSnapshot(3, CHUNKS);
    rig.append(BATCHES / 2);
    sound = rig.copy();
    // Most of the reserved zeros go, so that edits land on frames.
    sound.replaceAll((name, bytes) -> name.startsWith("log") ? Arrays.copyOf(bytes, 500) : bytes);
    slots = Map.copyOf(rig.slots);
  }

  @AfterAll
  static void close() throws IOException {
    rig.close();
  }

  @FuzzTest(maxDuration = "1m")
  void logAndSnapshots(FuzzedDataProvider edits) throws IOException {
    Map<String, byte[]> files = new TreeMap<>(sound);
    List<String> names = List.copyOf(files.keySet());
    while (edits.remainingBytes() > 0) {
      String name = edits.pickValue(names);
      files.put(name, edit(files.get(name), sound.get(edits.pickValue(names)), edits));
    }
    rig.restore(files);
    rig.slots.putAll(slots);

    Opened opened = rig.open();
    rig.batches.forEach((number, bytes) -> assertThat(bytes).isEqualTo(Rig.batchBytes(number)));
    rig.snapshots.values().forEach(chunks -> assertThat(chunks).containsExactly(CHUNKS));
    if (opened.vouched()) {
      assertThat(rig.batches).hasSize(BATCHES);
      assertThat(rig.snapshots).containsOnlyKeys(3);
    }
    assertThat(rig.open()).isEqualTo(new Opened(opened.vouched(), opened.lastBatch(), List.of()));
  }

  /** Cuts the file, overwrites a part with new bytes, or overwrites it with another file's. */
  static byte[] edit(byte[] file, byte[] other, FuzzedDataProvider edits) {
    int at = edits.consumeInt(0, file.length);
    if (edits.consumeBoolean()) {
      return Arrays.copyOf(file, at);
    }
    byte[] patch =
        edits.consumeBoolean()
            ? Arrays.copyOfRange(other, edits.consumeInt(0, other.length), other.length)
            : edits.consumeBytes(edits.consumeInt(1, 80));
    byte[] edited = Arrays.copyOf(file, Math.max(file.length, at + patch.length));
    System.arraycopy(patch, 0, edited, at, patch.length);
    return edited;
  }
}
