package io.kestrel.admin.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.ProfileSpec;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.BackupWriter;
import io.kestrel.client.HalfSwaps;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupScanTest {
  private static final Profile TRIAL = ProfileSpec.of(Profile.DEFAULT).toNamed("trial");

  private int calls;

  /** The only subscriber has the profile from the second call on, until both go. */
  @ParameterizedTest
  @CsvSource({"2, default", "3, trial"})
  void aProfileThatComesAndGoesIsKeptWithItsRowsOrNotAtAll(int lastCall, String profile)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance(BackupKeys.ALGORITHM).generateKeyPair();
    var bytes = new ByteArrayOutputStream();
    var backup = new BackupWriter(bytes, keys.getPublic(), Instant.EPOCH, Level.LATEST);
    new BackupScan(
            requests -> List.of(serve(requests.getFirst(), ++calls > 1 && calls <= lastCall)),
            scan -> () -> serve(scan, ++calls <= lastCall),
            1,
            backup,
            row -> row)
        .copy(new HalfSwaps(List.of()));
    backup.finish();

    var reader = new BackupReader(new ByteArrayInputStream(bytes.toByteArray()), keys.getPrivate());
    assertThat(reader.next().subscriber().profile()).isEqualTo(profile);
    assertThat(reader.hasNext()).isFalse();
    assertThat(reader.items()).extracting(Item::name).contains(profile);
  }

  private static Answer serve(Request request, boolean onTrial) {
    if (request instanceof Provision.GetItems) {
      return new Answer.Items(onTrial ? List.of(Profile.DEFAULT, TRIAL) : List.of(Profile.DEFAULT));
    }
    var row =
        new Subscriber(
            Digits.pack("001010000000001"),
            Digits.NONE,
            new byte[Subscriber.KEYS_BYTES],
            0,
            0,
            onTrial ? "trial" : "default",
            false,
            List.of());
    var state =
        new SubscriberState(row, 1, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE);
    return new Answer.Page(List.of(state), List.of(), -1);
  }
}
