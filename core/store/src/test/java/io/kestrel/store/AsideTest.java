package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AsideTest {
  private static final int IN_FIRST_FRAME = Header.BYTES + 20;
  private Rig rig;

  @BeforeEach
  void create(@TempDir Path directory) throws IOException {
    rig = new Rig(directory);
    rig.append(8);
    rig.writeSnapshot(1, Rig.batchBytes(1));
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "log-0000000001, false",
    "log-0000000001, true",
    "log-0000000003, true",
    "snapshot-0000000001, true"
  })
  void onceTheBitIsMendedTheFilesThatWereSetAsideHaveEverything(String name, boolean rebooted)
      throws IOException {
    Map<String, byte[]> files = rig.copy();
    flip(files, name);
    rig.restore(files);
    if (rebooted) {
      rig.slots.clear();
    }
    rig.open();
    rig.append(7);
    rig.writeSnapshot(1);
    rig.store.truncate(Long.MAX_VALUE);

    Map<String, byte[]> aside = new TreeMap<>();
    rig.copy()
        .forEach((kept, bytes) -> {
          if (kept.startsWith("aside-1-")) {
            aside.put(kept.substring("aside-1-".length()), bytes);
          }
        });
    assertThat(aside).containsKey(name);
    flip(aside, name);
    rig.restore(aside);
    assertThat(rig.open().lastBatch()).isEqualTo(8);
    assertThat(rig.batches).hasSize(8);
    assertThat(rig.snapshots.get(1)).containsExactly(Rig.batchBytes(1));
  }

  @Test
  void noFlippedBitInALengthHidesTheFramesBehindIt() throws IOException {
    Map<String, byte[]> files = rig.copy();
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      byte[] last = files.get("log-0000000003");
      last[Header.BYTES + bit / 8] ^= (byte) (1 << bit % 8);
      rig.restore(files);
      last[Header.BYTES + bit / 8] ^= (byte) (1 << bit % 8);
      rig.slots.clear();
      rig.open();
      assertThat(rig.folder.list()).as("bit %d", bit).contains("aside-1-log-0000000003");
    }
  }

  @Test
  void aTornLastFrameSetsNothingAside() throws IOException {
    Map<String, byte[]> files = rig.copy();
    byte[] last = files.get("log-0000000003");
    int frameBytes = Rig.batchBytes(7).length + FrameCipher.OVERHEAD_BYTES;
    Arrays.fill(last, Header.BYTES + frameBytes * 3 / 2, last.length, (byte) 0);
    rig.restore(files);
    rig.slots.clear();
    rig.open();
    assertThat(rig.batches).containsKey(7L).doesNotContainKey(8L);
    assertThat(rig.folder.list()).noneMatch(name -> name.startsWith("aside-"));
  }

  @Test
  void aRebootSetsNothingAside() throws IOException {
    rig.slots.clear();
    rig.open();
    assertThat(rig.folder.list()).noneMatch(name -> name.startsWith("aside-"));
  }

  @Test
  void eachSetEndsAtTheBatchAfterWhichItWasMade() throws IOException {
    rig.store.setAside();
    rig.append(1);
    rig.store.setAside();
    rig.store.setAside();
    rig.append(1);
    Map<String, byte[]> files = rig.copy();
    assertThat(files.keySet()).noneMatch(name -> name.startsWith("aside-3-"));
    for (long set = 1; set <= 2; set++) {
      String prefix = "aside-" + set + "-";
      Map<String, byte[]> found = new TreeMap<>();
      files.keySet().stream()
          .filter(name -> name.startsWith(prefix))
          .forEach(name -> found.put(Aside.originalName(name), files.get(name)));
      rig.restore(found);
      rig.open();
      assertThat(rig.batches).containsKey(7 + set).doesNotContainKey(8 + set);
    }
  }

  @Test
  void theirMasterKeyIsNeededUntilTheyAreDeleted() throws IOException {
    rig.store.setAside();
    rig.keys.replace(Rig.key(2), List.of(Rig.key(1)));
    rig.append(1);
    rig.writeSnapshot(1);
    rig.store.truncate(Long.MAX_VALUE);
    Keyring onlyNew = new Keyring(Rig.key(2), List.of());
    assertThat(onlyNew.opensAll(rig.folder)).isFalse();
    rig.store.deleteAside();
    assertThat(onlyNew.opensAll(rig.folder)).isTrue();
  }

  private static void flip(Map<String, byte[]> files, String name) {
    files.get(name)[IN_FIRST_FRAME] ^= 4;
  }
}
