package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Provision;
import io.kestrel.state.entry.Command;
import org.junit.jupiter.api.Test;

/** The operator discards an entry that was set aside. */
class DiscardedEntriesTest {
  @Test
  void aDiscardedDeletionTakesNoEffect() {
    assertTheSubscriberOutlastsADeletionOf(Level.V10);
  }

  @Test
  void norDoesOneOfLevel9() {
    assertTheSubscriberOutlastsADeletionOf(Level.V9);
  }

  private static void assertTheSubscriberOutlastsADeletionOf(Level level) {
    var user = new OneUser(level);
    long index =
        user.setAside(new Provision.Delete(IMSI, user.state().subscribers.versionOf(IMSI)));
    assertThat(user.state().isSetAside(IMSI)).isTrue();
    assertThat(user.state().subscribers.provisioned).isOne();

    user.apply(new Command.Resume(index, true));

    assertThat(user.state().isSetAside(IMSI)).isFalse();
    assertThat(user.state().subscribers.provisioned)
        .as("the subscribers after the discard")
        .isOne();
  }
}
