package io.kestrel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTest {
  private static final int FRAME_BYTES = Rig.batchBytes(1).length + FrameCipher.OVERHEAD_BYTES;
  private Rig rig;

  @BeforeEach
  void create(@TempDir Path directory) throws IOException {
    rig = new Rig(directory);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void recordsOfAnySizeComeBack() {
    int[] sizes = {0, 1, 8191, 8192, 8193, 16384, 700_000};
    byte[][] records = Arrays.stream(sizes).mapToObj(n -> Rig.bytes(n, n)).toArray(byte[][]::new);
    rig.writeSnapshot(7, records);
    for (byte[] record : records) {
      rig.store.append(Arrays.copyOf(record, record.length + 5), record.length, () -> {});
    }
    assertThat(rig.open()).isEqualTo(new Opened(true, sizes.length, List.of()));
    assertThat(rig.batches.values()).containsExactly(records);
    assertThat(rig.snapshots.get(7)).containsExactly(records);
  }

  @Test
  void nothingIsStoredInTheClear() throws IOException {
    rig.append(1);
    rig.writeSnapshot(0, Rig.batchBytes(1));
    String secret = new String(Rig.batchBytes(1), 0, 16, ISO_8859_1);
    assertThat(rig.copy().values()).noneMatch(b -> new String(b, ISO_8859_1).contains(secret));
  }

  @Test
  void aTornTailIsCutAndIsNotDamage() throws IOException {
    rig.append(2);
    rig.set(Slot.LAST_BATCH, 1);
    shorten(rig.segment(1), Header.BYTES + 2 * FRAME_BYTES - 3);
    assertThat(rig.open()).isEqualTo(new Opened(true, 1, List.of()));
    rig.append(2);
    assertThat(rig.open()).isEqualTo(new Opened(true, 3, List.of()));
  }

  @Test
  void aReplayedBatchCountsEvenIfTheKillCameBeforeTheWitness() throws IOException {
    rig.append(1);
    Map<String, byte[]> old = rig.copy();
    rig.append(1);
    rig.set(Slot.LAST_BATCH, 1);
    assertThat(rig.open().lastBatch()).isEqualTo(2);
    rig.restore(old);
    assertThat(rig.open().vouched()).isFalse();
  }

  @Test
  void aDiskStaysUnvouchedUntilItIsVouchedFor() {
    rig.append(2);
    rig.slots.clear();
    assertThat(rig.open()).isEqualTo(new Opened(false, 2, List.of()));
    rig.append(1);
    assertThat(rig.open().vouched()).isFalse();
    rig.store.vouch(() -> {});
    assertThat(rig.open()).isEqualTo(new Opened(true, 3, List.of()));
  }

  @Test
  void aLongerOldDiskIsNotVouchedForByAWitnessThatStartedAgain() throws IOException {
    rig.append(9);
    Map<String, byte[]> old = rig.copy();
    rig.slots.clear();
    rig.restore(Map.of());
    rig.open();
    rig.store.vouch(() -> {});
    rig.restore(old);
    assertThat(rig.open().vouched()).isFalse();
  }

  @Test
  void aLongerSegmentFromAnotherLifeOfTheDiskIsNoticed() throws IOException {
    rig.append(2);
    byte[] stranger = Files.readAllBytes(rig.segment(1));
    rig.restore(Map.of());
    rig.open();
    rig.store.vouch(() -> {});
    Files.write(rig.segment(1), stranger);
    assertThat(rig.open().vouched()).isFalse();
  }

  @Test
  void anySingleMissingFileIsNoticed() throws IOException {
    rig.append(8);
    rig.writeSnapshot(1, Rig.bytes(1, 10));
    Map<Slot, Long> slots = Map.copyOf(rig.slots);
    Map<String, byte[]> files = rig.copy();
    files.remove("lock");
    assertThat(files).hasSize(5);
    for (String name : files.keySet()) {
      rig.restore(files);
      Files.delete(rig.segment(1).resolveSibling(name));
      rig.slots.putAll(slots);
      Opened opened = rig.open();
      assertThat(opened.vouched()).as(name).isFalse();
      assertThat(opened.damage()).as(name).isNotEmpty();
      assertThat(rig.open().vouched()).as(name).isFalse();
    }
  }

  @Test
  void anOlderSegmentIsNoticed() throws IOException {
    rig.append(1);
    byte[] old = Files.readAllBytes(rig.segment(1));
    rig.append(7);
    Files.write(rig.segment(1), old);
    assertThat(rig.open().vouched()).isFalse();
    assertThat(rig.batches).containsOnlyKeys(1L);
  }

  @Test
  void anOlderSnapshotIsNoticedEvenWhereTheLogCoversIt() throws IOException {
    rig.writeSnapshot(1, Rig.bytes(1, 10));
    byte[] old = Files.readAllBytes(rig.snapshotFile(1));
    rig.writeSnapshot(1, Rig.bytes(2, 10));
    Files.write(rig.snapshotFile(1), old);
    assertThat(rig.open().vouched()).isFalse();
  }

  @Test
  void aSnapshotOlderThanTheLogIsDropped() throws IOException {
    rig.writeSnapshot(1);
    byte[] old = Files.readAllBytes(rig.snapshotFile(1));
    rig.append(7);
    rig.writeSnapshot(1);
    rig.store.truncate(7);
    Files.write(rig.snapshotFile(1), old);
    rig.slots.clear();
    assertThat(rig.open().damage()).singleElement().asString().contains("does not belong");
    assertThat(rig.snapshots).isEmpty();
  }

  @Test
  void aSnapshotFromAnotherLifeOfTheDiskIsDropped() throws IOException {
    rig.append(1);
    Map<String, byte[]> old = rig.copy();
    rig.append(1);
    rig.writeSnapshot(1);
    byte[] stranger = Files.readAllBytes(rig.snapshotFile(1));
    rig.restore(old);
    rig.open();
    rig.append(4);
    Files.write(rig.snapshotFile(1), stranger);
    assertThat(rig.open().damage()).singleElement().asString().contains("does not belong");
    assertThat(rig.snapshots).isEmpty();
  }

  @Test
  void truncationKeepsWhatASnapshotNeeds() {
    rig.append(4);
    rig.writeSnapshot(1);
    rig.append(6);
    rig.store.truncate(10);
    assertThat(rig.open().vouched()).isTrue();
    assertThat(rig.batches).containsOnlyKeys(4L, 5L, 6L, 7L, 8L, 9L, 10L);
    rig.store.deleteSnapshot(1);
    rig.store.truncate(10);
    assertThat(rig.open()).isEqualTo(new Opened(true, 10, List.of()));
    assertThat(rig.batches).isEmpty();
  }

  @Test
  void numberingGoesOnAboveASnapshotThatOutlivedTheLog() throws IOException {
    rig.append(8);
    rig.writeSnapshot(1);
    flip(rig.segment(1), Header.BYTES + FRAME_BYTES + 9);
    assertThat(rig.open().lastBatch()).isEqualTo(8);
    rig.append(1);
    rig.store.vouch(() -> {});
    assertThat(rig.open()).isEqualTo(new Opened(true, 9, List.of()));
    assertThat(rig.batches).containsOnlyKeys(1L, 9L);
    assertThat(rig.snapshots).containsOnlyKeys(1);
  }

  @Test
  void aShortenedSnapshotIsDropped() throws IOException {
    rig.writeSnapshot(1, Rig.batchBytes(1), Rig.batchBytes(2));
    shorten(rig.snapshotFile(1), Header.BYTES + FRAME_BYTES);
    assertThat(rig.open().damage()).contains("snapshot-0000000001 is damaged");
    assertThat(rig.snapshots).isEmpty();
    assertThat(rig.snapshotFile(1)).doesNotExist();
  }

  @Test
  void aFlippedKeyIdIsDamageAndNotAWrongKey() throws IOException {
    flip(rig.segment(1), 9);
    assertThat(rig.open().damage()).contains("log-0000000001 has a damaged header");
  }

  @Test
  void aWrongKeyDestroysNothing() throws IOException {
    rig.append(4);
    rig.keys.replace(Rig.key(2), List.of());
    assertThatThrownBy(rig::open)
        .isInstanceOf(UnreadableException.class)
        .hasMessageContainingAll("needs the master key", "keep the data")
        .hasMessageNotContaining("empty");
    rig.keys.replace(Rig.key(1), List.of());
    assertThat(rig.open()).isEqualTo(new Opened(true, 4, List.of()));
  }

  @Test
  void theOldKeyIsNotNeededOnceItsFilesAreGone() throws IOException {
    rig.append(1);
    rig.keys.replace(Rig.key(2), List.of(Rig.key(1)));
    rig.append(1);
    rig.writeSnapshot(1);
    Keyring onlyNew = new Keyring(Rig.key(2), List.of());
    assertThat(onlyNew.opensAll(rig.folder)).isFalse();
    rig.store.truncate(2);
    assertThat(onlyNew.opensAll(rig.folder)).isTrue();
    rig.keys.replace(Rig.key(2), List.of());
    assertThat(rig.open()).isEqualTo(new Opened(true, 2, List.of()));
  }

  @Test
  void headersStayAtTheOldestLevelUntilItIsRaisedAndThenKeepIt() throws IOException {
    rig.append(1);
    rig.writeSnapshot(0, Rig.batchBytes(1));
    rig.open();
    assertThat(rig.copy().values())
        .allMatch(file -> file.length == 0 || file[4] == Level.OLDEST.number());
    rig.store.raise(Level.V7);
    rig.append(1);
    assertThat(Files.readAllBytes(rig.segment(3))[4]).isEqualTo((byte) 7);
    assertThat(rig.open()).isEqualTo(new Opened(true, 2, List.of()));
    assertThat(rig.store.level()).isEqualTo(Level.V7);
    rig.writeSnapshot(0, Rig.batchBytes(1));
    assertThat(Files.readAllBytes(rig.snapshotFile(0))[4]).isEqualTo((byte) 7);
  }

  @Test
  void aNewerFormatIsRefused() throws IOException {
    byte[] header = Arrays.copyOf(Files.readAllBytes(rig.segment(1)), Header.BYTES - 4);
    header[4] = (byte) (Level.LATEST.number() + 1);
    CRC32C crc = new CRC32C();
    crc.update(header);
    Encoder file = new Encoder().putRaw(header, 0, header.length).putInt((int) crc.getValue());
    Files.write(rig.segment(1), file.toBytes());
    assertThatThrownBy(rig::open).hasMessageContaining("format version " + header[4]);
    assertThat(rig.segment(1)).hasBinaryContent(file.toBytes());
  }

  private static void shorten(Path file, int length) throws IOException {
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
  }

  private static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 4;
    Files.write(file, bytes);
  }
}
