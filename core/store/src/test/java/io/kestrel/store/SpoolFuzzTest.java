package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.codec.Level;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** However a spool is altered, a start without a witness finds every batch, or reports damage. */
class SpoolFuzzTest {
  private static final int BATCHES = 12;
  private static Rig rig;
  private static Map<String, byte[]> sound;

  @BeforeAll
  static void write(@TempDir Path directory) throws IOException {
    rig = new Rig(directory, 1 << 20);
    rig.store.raise(Level.V9);
    rig.append(BATCHES / 2);
    rig.store.drain();
    rig.append(BATCHES / 2);
    sound = rig.copy();
  }

  @AfterAll
  static void close() throws IOException {
    rig.close();
  }

  @FuzzTest(maxDuration = "1m")
  void spool(FuzzedDataProvider edits) throws IOException {
    Map<String, byte[]> files = new TreeMap<>(sound);
    while (edits.remainingBytes() > 0) {
      files.compute(
          SpoolWriter.NAME, (name, bytes) -> ReaderFuzzTest.edit(bytes, sound.get(name), edits));
    }
    rig.restore(files);
    rig.slots.clear();

    Opened opened = rig.open();
    rig.batches.forEach((number, bytes) -> assertThat(bytes).isEqualTo(Rig.batchBytes(number)));
    assertThat(rig.batches.size() == BATCHES || !opened.damage().isEmpty()).isTrue();
  }
}
