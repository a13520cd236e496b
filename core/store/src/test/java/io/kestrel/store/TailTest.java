package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With no witness, the log's last segment alone must tell damage from a torn write. */
class TailTest {
  private static final String SEGMENT = "log-0000000001";
  private static final int SMALL = Rig.batchBytes(1).length + FrameCipher.OVERHEAD_BYTES;
  private static final int LARGE = 3 * FrameCipher.MAX_LENGTH + 500;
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
  void aFlippedBitBeforeALaterBatchIsDamage() throws IOException {
    rig.append(2);
    Map<String, byte[]> files = rig.copy();
    for (int bit = 0; bit < SMALL * Byte.SIZE; bit += bit < Integer.SIZE ? 1 : 29) {
      int flipped = bit;
      Opened opened =
          reboot(files, log -> log[Header.BYTES + flipped / 8] ^= (byte) (1 << flipped % 8));
      assertThat(opened.damage())
          .as("bit %d", bit)
          .containsExactly("the log is damaged after batch 0");
    }
  }

  @Test
  void soIsAGapThatSwallowsSeveralBatches() throws IOException {
    rig.append(3);
    Opened opened =
        reboot(
            rig.copy(), log -> Arrays.fill(log, Header.BYTES, Header.BYTES + 2 * SMALL, (byte) 0));
    assertThat(opened.damage()).isNotEmpty();
  }

  @Test
  void soIsAFlippedBitBeforeABatchOfManyFrames() throws IOException {
    appendSmallAndLarge();
    assertThat(rebootWithAFlipInTheFirstBatch().damage()).isNotEmpty();
  }

  @Test
  void aLastBatchWithGapsAnywhereIsNoDamage() throws IOException {
    appendSmallAndLarge();
    Map<String, byte[]> files = rig.copy();
    var random = new SplittableRandom(1);
    int start = Header.BYTES + SMALL;
    for (int cut = 0; cut < 100; cut++) {
      int from = cut % 2 == 0 ? start + cut / 2 : start + random.nextInt(LARGE);
      int to = from + 8 + random.nextInt(1 << random.nextInt(15));
      Opened opened = reboot(files, log -> Arrays.fill(log, from, to, (byte) 0));
      assertThat(opened.lastBatch()).isOne();
      assertThat(opened.damage()).as("zeros from %d to %d", from, to).isEmpty();
    }
  }

  @Test
  void damageIsReportedAgainUntilTheDiskIsVouchedFor() throws IOException {
    rig.append(2);
    rebootWithAFlipInTheFirstBatch();
    assertThat(rig.open().damage()).containsExactly("the last start found damage");
    rig.store.vouch(() -> {});
    assertThat(rig.open().damage()).isEmpty();
  }

  private Opened rebootWithAFlipInTheFirstBatch() throws IOException {
    return reboot(rig.copy(), log -> log[Header.BYTES + 50] ^= 1);
  }

  private void appendSmallAndLarge() {
    rig.append(1);
    rig.store.append(Rig.bytes(7, LARGE), LARGE, () -> {});
  }

  private Opened reboot(Map<String, byte[]> files, Consumer<byte[]> harm) throws IOException {
    byte[] sound = files.get(SEGMENT).clone();
    harm.accept(files.get(SEGMENT));
    rig.restore(files);
    files.put(SEGMENT, sound);
    rig.slots.clear();
    return rig.open();
  }
}
