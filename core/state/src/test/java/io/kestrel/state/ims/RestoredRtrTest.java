package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.FIRST;
import static io.kestrel.state.ims.OneUser.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.state.notice.Owed;
import org.junit.jupiter.api.Test;

/** An S-CSCF was owed an RTR when the backup was taken. */
class RestoredRtrTest {
  private final OneUser lost = new OneUser();
  private final OneUser heir = new OneUser();

  @Test
  void aBarredSimIsStillDeregistered() {
    lost.register(FIRST);
    bar(lost);
    bar(heir);
    restore();
    assertThat(heir.owed()).extracting(Owed::target).containsExactly(FIRST.host());
    assertThat(heir.owed()).extracting(Owed::kind).containsExactly(Owed.Kind.TERMINATION);
  }

  @Test
  void soIsADeletedOneByTheSameIdentities() {
    lost.register(FIRST);
    delete(lost);
    delete(heir);
    restore();
    assertThat(heir.notices()).hasSize(1).isEqualTo(lost.notices());
  }

  @Test
  void oneThatHasRegisteredThereAgainIsNot() {
    lost.register(FIRST);
    bar(lost);
    heir.register(FIRST);
    restore();
    assertThat(heir.owed()).isEmpty();
  }

  private void restore() {
    lost
        .state()
        .eps
        .records
        .scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0)
        .uncancelled()
        .stream()
        .filter(owed -> !owed.isCutOff())
        .forEach(owed -> heir.succeed(new Maintenance.Renew(IMSI, owed.debt())));
    heir.reload();
  }

  private static void bar(OneUser user) {
    user.put(OneUser.subscriber(IMSI, OneUser.NUMBER, 0, true));
  }

  private static void delete(OneUser user) {
    user.succeed(new Provision.Delete(IMSI, user.state().subscribers.version(0)));
  }
}
