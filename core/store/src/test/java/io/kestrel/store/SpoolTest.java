package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No tear may count as damage, and no damage as a tear. */
class SpoolTest {
  private static final String SPOOL = SpoolWriter.NAME;

  private Rig rig;

  @BeforeEach
  void create(@TempDir Path directory) throws IOException {
    rig = new Rig(directory, 1 << 20);
    rig.store.raise(Level.V9);
    rig.append(2);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void aBatchTouchesOnlyTheSpoolAndOutlivesARestart() throws IOException {
    Map<String, byte[]> before = rig.copy();
    rig.append(3);
    rig.copy()
        .forEach((name, bytes) ->
            assertThat(Arrays.equals(bytes, before.get(name)))
                .isNotEqualTo(name.equals(SPOOL) || name.equals(SpoolReceipt.NAME)));
    assertThat(rig.open()).isEqualTo(new Opened(true, 5, List.of()));
    assertThat(rig.batches.get(5L)).isEqualTo(Rig.batchBytes(5));
  }

  @Test
  void theWitnessKnowsOfABatchThatOnlyTheSpoolHad() throws IOException {
    Map<String, byte[]> before = rig.copy();
    rig.append(1);
    rig.restore(before);
    assertThat(rig.open().vouched()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anySetOfAFlushsSectorsMayBeOldUntilItIsConfirmed(boolean confirmed) throws IOException {
    byte[] before = rig.copy().get(SPOOL);
    byte[] receipt = rig.copy().get(SpoolReceipt.NAME);
    rig.append(1);
    Map<String, byte[]> after = rig.copy();
    int[] changed = changedSectors(before, after.get(SPOOL));
    assertThat(changed).hasSize(8);
    if (!confirmed) {
      after.put(SpoolReceipt.NAME, receipt);
    }
    for (int unwritten = 0; unwritten < 1 << changed.length; unwritten++) {
      byte[] torn = after.get(SPOOL).clone();
      for (int i = 0; i < changed.length; i++) {
        if ((unwritten & 1 << i) != 0) {
          System.arraycopy(before, changed[i], torn, changed[i], Sector.BYTES);
        }
      }
      Opened opened = reboot(after, files -> files.put(SPOOL, torn));
      assertThat(opened).isEqualTo(new Opened(false, unwritten == 0 ? 3 : 2, opened.damage()));
      assertThat(opened.damage()).hasSize(confirmed && unwritten != 0 ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeros", "all zeros", "bit", "cut", "its neighbour"})
  void harmToAnySectorOfTheLastFlushIsDamage(String harm) throws IOException {
    byte[] before = rig.copy().get(SPOOL);
    rig.append(1);
    Map<String, byte[]> after = rig.copy();
    int[] changed = changedSectors(before, after.get(SPOOL));
    for (int at : changed) {
      byte[] spool = Arrays.copyOf(after.get(SPOOL), harm.equals("cut") ? at : before.length);
      switch (harm) {
        case "zeros" -> Arrays.fill(spool, at, at + Sector.BYTES, (byte) 0);
        case "all zeros" -> Arrays.fill(spool, changed[0], spool.length, (byte) 0);
        case "bit" -> spool[at + at / Sector.BYTES * 61 % Sector.BYTES] ^= 1;
        case "its neighbour" -> System.arraycopy(spool, at - Sector.BYTES, spool, at, Sector.BYTES);
        default -> {}
      }
      assertThat(reboot(after, files -> files.put(SPOOL, spool)).damage()).isNotEmpty();
      assertThat(rig.store.hasAside()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"spool-0000000000", "receipt-0000000000"})
  void aSpoolThatCannotBeDrainedIsKept(String harmed) throws IOException {
    byte[] before = rig.copy().get(SPOOL);
    rig.append(3);
    Map<String, byte[]> files = rig.copy();
    files.get(harmed)[harmed.equals(SPOOL) ? changedSectors(before, files.get(SPOOL))[0] : 9] ^= 1;
    assertThat(reboot(files, _ -> {}).damage()).isNotEmpty();
    rig.open();
    assertThat(rig.copy().get("aside-1-" + SPOOL)).isEqualTo(files.get(SPOOL));
  }

  @Test
  void aSectorThatIsOldBeforeALaterFlushIsDamage() throws IOException {
    byte[] before = rig.copy().get(SPOOL);
    rig.append(2);
    int at = changedSectors(before, rig.copy().get(SPOOL))[0];
    Opened opened =
        reboot(
            rig.copy(), files -> System.arraycopy(before, at, files.get(SPOOL), at, Sector.BYTES));
    assertThat(opened.damage()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "older", "of another run", "no segment"})
  void theLossOfAFileIsDamageAtTheNextStartToo(String harm) throws IOException {
    byte[] earlierRun = rig.copy().get(SPOOL);
    rig.open();
    rig.append(1);
    byte[] older = rig.copy().get(SPOOL);
    rig.append(1);
    rig.store.drain();
    rig.append(1);
    Consumer<Map<String, byte[]>> loss =
        files -> {
          switch (harm) {
            case "missing" -> files.remove(SPOOL);
            case "older" -> files.put(SPOOL, older);
            case "of another run" -> files.put(SPOOL, earlierRun);
            default -> files.remove("log-0000000003");
          }
        };
    assertThat(reboot(rig.copy(), loss).damage()).isNotEmpty();
    assertThat(reboot(rig.copy(), _ -> {}).damage()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "zeros", "of another run"})
  void aSpoolWithoutItsOwnReceiptIsDamageButLosesNothing(String harm) throws IOException {
    byte[] earlierRun = rig.copy().get(SpoolReceipt.NAME);
    rig.open();
    rig.append(3);
    Opened opened =
        reboot(
            rig.copy(),
            files -> {
              switch (harm) {
                case "missing" -> files.remove(SpoolReceipt.NAME);
                case "zeros" -> Arrays.fill(files.get(SpoolReceipt.NAME), (byte) 0);
                default -> files.put(SpoolReceipt.NAME, earlierRun);
              }
            });
    assertThat(opened.damage()).isNotEmpty();
    assertThat(opened.lastBatch()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderReceiptLosesNothing(boolean ofTheSpool) throws IOException {
    String name = ofTheSpool ? SpoolReceipt.NAME : Receipt.NAME;
    rig.open();
    rig.append(ofTheSpool ? 1 : 0); // It has the spool made.
    byte[] older = rig.copy().get(name);
    rig.append(ofTheSpool ? 2 : 3);
    assertThat(reboot(rig.copy(), files -> files.put(name, older)))
        .isEqualTo(new Opened(false, 5, List.of()));
  }

  @Test
  void aSpoolThatIsNeverDrainedHoldsNoBatchUp() throws IOException {
    rig.append(100);
    assertThat(rig.store.batchesPastSpool()).isBetween(2L, 20L);
    assertThat(reboot(rig.copy(), _ -> {})).isEqualTo(new Opened(false, 102, List.of()));
    rig.batches.forEach((number, bytes) -> assertThat(bytes).isEqualTo(Rig.batchBytes(number)));
  }

  @Test
  void anEarlierLevelHasNone(@TempDir Path directory) throws IOException {
    try (Rig earlier = new Rig(directory, 1 << 20)) {
      earlier.store.raise(Level.V8);
      earlier.append(3);
      assertThat(earlier.folder.list()).doesNotContain(SPOOL);
    }
  }

  private static int[] changedSectors(byte[] before, byte[] after) {
    return IntStream.iterate(0, at -> at < after.length, at -> at + Sector.BYTES)
        .filter(at -> !Arrays.equals(before, at, at + Sector.BYTES, after, at, at + Sector.BYTES))
        .toArray();
  }

  private Opened reboot(Map<String, byte[]> sound, Consumer<Map<String, byte[]>> harm)
      throws IOException {
    Map<String, byte[]> files = new TreeMap<>(sound);
    harm.accept(files);
    rig.restore(files);
    rig.slots.clear();
    return rig.open();
  }
}
