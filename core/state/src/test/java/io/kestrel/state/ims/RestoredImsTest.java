package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.FIRST;
import static io.kestrel.state.ims.OneUser.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.ShSubscription.Data;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.Restores;
import io.kestrel.state.entry.Command;
import io.kestrel.state.notice.Owed;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup holds for the IMS beside its data. */
class RestoredImsTest {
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

  @Test
  void aPprIsStillOwed() {
    lost.register(FIRST);
    lost.putService("aaa://second");
    lost.apply(new Command.Sweep());
    assertThat(restored().owed()).extracting(Owed::kind).containsExactly(Owed.Kind.PUSH);
  }

  @Test
  void evenIfTheSweepHadYetToOweIt() {
    lost.register(FIRST);
    lost.putService("aaa://second");
    Subscriber saved = savedRow();
    heir.putService("aaa://second");

    heir.put(saved);
    heir.apply(new Command.Sweep());

    assertThat(heir.scscf()).isEqualTo(FIRST);
    assertThat(heir.owed())
        .as("owed after the restore")
        .extracting(Owed::kind)
        .containsExactly(Owed.Kind.PUSH);
  }

  @Test
  void soIsTheRtrOfAProfileThatHasLostItsService() {
    lost.register(FIRST);
    var plain =
        new Profile("volte", 1, 1, 0, true, true, 0, Profile.DEFAULT.apns(), Attributes.NONE);
    lost.succeed(new Provision.PutProfile(0, List.of(plain)));
    heir.succeed(new Provision.PutProfile(0, List.of(plain)));

    heir.put(savedRow());
    heir.reload();

    assertThat(heir.scscf()).isNull();
    assertThat(heir.notices())
        .singleElement()
        .isEqualTo(
            new Notice.Termination(
                new ImsIdentities(IMSI, Digits.NONE, new ImsService.Domains("ims", "ims")),
                Notice.Termination.Reason.PERMANENT_TERMINATION));
  }

  @Test
  void anScscfThatIsCurrentIsOwedNothing() {
    lost.register(FIRST);
    heir.put(savedRow());
    assertThat(heir.scscf()).isEqualTo(FIRST);
    assertThat(heir.owed()).isEmpty();
  }

  private Subscriber savedRow() {
    return lost.state()
        .eps
        .records
        .scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0)
        .subscribers()
        .getFirst()
        .subscriber();
  }

  @ParameterizedTest
  @ValueSource(strings = {"changed", "deleted", "renumbered", "subscriber deleted"})
  void soIsTheSamePnr(String how) {
    lost.succeed(lost.pur(0, "first"));
    lost.succeed(lost.snr(false));
    switch (how) {
      case "changed" -> lost.succeed(lost.pur(1, "second"));
      case "deleted" -> lost.succeed(lost.pur(1, ""));
      case "renumbered" -> lost.put(OneUser.subscriber(IMSI, OneUser.NUMBER + 1, 0, false));
      default -> delete(lost);
    }
    assertThat(restored().notices()).hasSize(1).isEqualTo(lost.notices());

    long touched = lost.state().subscribers.journal.touchedIndex(0);
    lost.answer(CopyOutcome.ACCEPTED);
    assertThat(lost.state().subscribers.journal.touchedIndex(0)).isGreaterThan(touched);
    assertThat(restored().owed()).isEmpty();
  }

  @Test
  void butNoneIsOwedForWhatTheServersKnow() {
    subscribeToAll();
    assertThat(restored().owed()).as("in a new cluster").isEmpty();

    lost.succeed(lost.putOf(backedUp()));
    assertThat(lost.owed()).as("over the same row").isEmpty();
  }

  @Test
  void onlyForTheDocumentThatARestorePutsBack() {
    subscribeToAll();
    Subscriber earlier = backedUp();
    lost.succeed(lost.pur(1, "second"));
    lost.answer(CopyOutcome.ACCEPTED);

    lost.succeed(lost.putOf(earlier));
    assertThat(lost.notices())
        .singleElement()
        .extracting(pnr -> ((Notice.Changed) pnr).data())
        .isEqualTo(Data.REPOSITORY_DATA);
  }

  private void subscribeToAll() {
    lost.register(FIRST);
    lost.succeed(lost.pur(0, "first"));
    ShSubscription ofDocument = lost.snr(false).subscriptions().getFirst();
    List<ShSubscription> all =
        List.of(
            ofDocument,
            wishOf(ofDocument, Data.IMS_USER_STATE),
            wishOf(ofDocument, Data.SCSCF_NAME));
    lost.succeed(new ImsRequest.Subscribe(lost.snr(false).user(), false, 0, all));
    assertThat(backedUp().imsData().subscriptions()).hasSize(3);
  }

  private static ShSubscription wishOf(ShSubscription like, Data data) {
    return new ShSubscription(like.server(), like.publicIdentity(), data, "", ShSubscription.NEVER);
  }

  private Subscriber backedUp() {
    return ((Provision.Put) Restores.changesFor(lost.state()).getFirst()).subscriber();
  }

  @Test
  void aStaleWriteStillRevivesNoDeletedDocument() {
    lost.succeed(lost.pur(0, "first"));
    lost.succeed(lost.pur(1, ""));
    OneUser next = restored();
    var stale =
        new ImsData(
            null,
            0,
            List.of(OneUser.document(OneUser.DOCUMENT, 1, "stale")),
            List.of(),
            ImsData.Extent.ITS_DOCUMENTS);

    assertThat(
            next.call(
                next.putOf(OneUser.subscriber(IMSI, OneUser.NUMBER, 0, false).withImsData(stale))))
        .isEqualTo(ImsAnswer.Outcome.OUT_OF_SYNC.answer());
  }

  private OneUser restored() {
    var next = new OneUser();
    delete(next);
    Restores.changesFor(lost.state())
        .forEach(change ->
            next.succeed(
                change instanceof Provision.Put put ? next.putOf(put.subscriber()) : change));
    next.reload();
    return next;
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
