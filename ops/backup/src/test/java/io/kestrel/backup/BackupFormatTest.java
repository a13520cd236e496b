package io.kestrel.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupFormatTest {
  private static final Instant TAKEN = Instant.parse("2027-01-01T00:00:00Z");
  private static final byte[] KEYS = "0123456789abcdefFEDCBA9876543210".getBytes(US_ASCII);
  private static final Subscriber ALICE =
      new Subscriber(
          Digits.pack("001010000000001"),
          Digits.pack("4477"),
          KEYS,
          0x8000,
          99,
          "default",
          true,
          List.of(new StaticAddress("internet", "10.0.0.1")));
  private static final Subscriber GONE =
      new Subscriber(Digits.pack("001010000000002"), 0, new byte[0], 0, 7, "", false, List.of());

  private final KeyPair pair = newPair();

  private static KeyPair newPair() {
    try {
      return KeyPairGenerator.getInstance("X25519").generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  private byte[] backup() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var writer = new BackupWriter(bytes, pair.getPublic(), TAKEN, Level.LATEST);
    writer.writeItems(List.of(Profile.DEFAULT));
    writer.writeSubscribers(List.of(ALICE), List.of(GONE));
    writer.finish();
    return bytes.toByteArray();
  }

  private static void assertHoldsTheSample(byte[] bytes, PrivateKey key) throws IOException {
    var reader = new BackupReader(new ByteArrayInputStream(bytes), key);
    List<BackupReader.Entry> entries = new ArrayList<>();
    reader.forEachRemaining(entries::add);
    assertThat(entries)
        .usingRecursiveComparison()
        .isEqualTo(
            List.of(
                new BackupReader.Entry(ALICE, false, false),
                new BackupReader.Entry(GONE, true, false)));
    assertThat(reader.items()).containsExactly(Profile.DEFAULT);
    assertThat(reader.taken()).isEqualTo(TAKEN);
  }

  @Test
  void onlyThePrivateKeyReadsIt() throws IOException {
    byte[] bytes = backup();
    assertHoldsTheSample(bytes, pair.getPrivate());
    assertThat(new String(bytes, ISO_8859_1)).doesNotContain("0123456789abcdef");
    assertThatThrownBy(() -> assertHoldsTheSample(bytes, newPair().getPrivate()))
        .hasMessageContaining("another key");
  }

  @Test
  void aFileThatTheLastReleaseMustReadHasNoRegistrations() throws Exception {
    var bytes = new ByteArrayOutputStream();
    var recipient =
        KeyPairGenerator.getInstance(BackupKeys.ALGORITHM).generateKeyPair().getPublic();
    var writer = new BackupWriter(bytes, recipient, Instant.EPOCH, Level.V6);
    int headerBytes = bytes.size();
    writer.writeRegistrations(List.of(new FeedEvent.Location(1, List.of(), false, 0, 0)));
    assertThat(bytes.size()).isEqualTo(headerBytes);
  }

  @Test
  void everyFlippedBitAndEveryCutIsNoticed() throws IOException {
    byte[] bytes = backup();
    int trailerBytes = 16;
    for (int i = 0; i < bytes.length - trailerBytes; i++) {
      byte[] flipped = bytes.clone();
      flipped[i] ^= 1;
      for (byte[] bad : List.of(flipped, Arrays.copyOf(bytes, i))) {
        assertThatThrownBy(() -> assertHoldsTheSample(bad, pair.getPrivate()))
            .isInstanceOfAny(IOException.class, UncheckedIOException.class);
      }
    }
  }

  @Test
  void readsFormatOne() throws IOException {
    Path fixtures = Path.of("src/test/resources");
    Path key = fixtures.resolve("format-1.key");

    assertThat(BackupWriter.isFinished(fixtures.resolve("format-1.backup"))).isTrue();
    assertHoldsTheSample(
        Files.readAllBytes(fixtures.resolve("format-1.backup")),
        BackupKeys.parsePrivate(key, Files.readString(key)));
  }
}
