package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a reboot, damage in what was synced must not pass for an unfinished write. */
class ReceiptTest {
  private static final String SEGMENT = "log-0000000002";
  private static final String RECEIPT = "receipt-0000000000";
  private static final int IN_LAST_BATCH = Header.BYTES + 150;

  private Rig rig;

  @BeforeEach
  void create(@TempDir Path directory) throws IOException {
    rig = new Rig(directory);
    rig.store.raise(Level.V8);
    rig.append(2);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeros", "bit", "cut", "no segment", "no receipt", "bad receipt"})
  void aLostEndIsDamage(String harm) throws IOException {
    Opened opened =
        reboot(files -> {
          byte[] log = files.get(SEGMENT);
          switch (harm) {
            case "zeros" -> Arrays.fill(log, Header.BYTES, log.length, (byte) 0);
            case "bit" -> log[IN_LAST_BATCH] ^= 1;
            case "cut" -> files.put(SEGMENT, Arrays.copyOf(log, IN_LAST_BATCH));
            case "no segment" -> files.remove(SEGMENT);
            case "no receipt" -> files.remove(RECEIPT);
            default -> files.put(RECEIPT, new byte[Header.BYTES]);
          }
        });
    assertThat(opened.damage()).isNotEmpty();
    assertThat(rig.store.hasAside()).isTrue();
  }

  @Test
  void aSecondPowerCutDoesNotHideIt() throws IOException {
    reboot(files -> files.remove(SEGMENT));
    assertThat(reboot(_ -> {}).damage()).containsExactly("the last start found damage");
    rig.append(1);
    assertThat(reboot(_ -> {}).damage()).isEmpty();
  }

  @Test
  void aBatchThatWasTornBeforeItsReceiptIsNoDamage() throws IOException {
    Map<String, byte[]> before = rig.copy();
    rig.append(1);
    before.put(SEGMENT, Arrays.copyOf(rig.copy().get(SEGMENT), IN_LAST_BATCH + 120));
    assertThat(reboot(files -> files.putAll(before))).isEqualTo(new Opened(false, 2, List.of()));
  }

  @Test
  void aBatchWithoutAReceiptCountsOnceItHasBeenReplayed() throws IOException {
    Map<String, byte[]> before = rig.copy();
    byte[] shorter = before.remove(SEGMENT);
    rig.append(1);
    assertThat(reboot(files -> files.putAll(before)).lastBatch()).isEqualTo(3);
    Opened opened =
        reboot(files -> {
          files.put(SEGMENT, shorter);
          files.remove("log-0000000003");
        });
    assertThat(opened.damage()).isNotEmpty();
  }

  private Opened reboot(Consumer<Map<String, byte[]>> harm) throws IOException {
    Map<String, byte[]> files = rig.copy();
    harm.accept(files);
    rig.restore(files);
    rig.slots.clear();
    return rig.open();
  }
}
