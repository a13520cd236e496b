package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.DOCUMENT;
import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.document;
import static io.kestrel.state.ims.OneUser.subscriber;
import static io.kestrel.state.ims.OneUser.wish;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.entry.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepositoryTest {
  private static final long NEVER = ShSubscription.NEVER;

  private final OneUser user = new OneUser();

  @Test
  void theOperatorRevivesNoDeletedDocument() {
    user.succeed(user.pur(0, "read"));
    user.succeed(user.pur(1, ""));
    user.reload();

    assertThat(write(IMSI, List.of(document(DOCUMENT, 1, "edited")), List.of()))
        .isEqualTo(Outcome.OUT_OF_SYNC);
    assertThat(
            write(
                IMSI,
                List.of(document(DOCUMENT, 0, "new"), document("imported", 7, "a")),
                List.of()))
        .isEqualTo(Outcome.SUCCESS);
  }

  @Test
  void norOneThatWasDeletedBeforeASwap() {
    long next = IMSI + 1;
    user.put(subscriber(next, Digits.NONE, 0, false));
    Subscriber taken = subscriber(next, NUMBER, 0, false);
    user.put(taken.becoming(SimStatus.ACTIVE, IMSI));
    var intent = new SwapIntent(IMSI, SwapIntent.UNKNOWN_VERSION, next, 1);
    user.call(new Provision.Swap(intent, SwapIntent.Step.CLOSE, false, null, 0, WriteDate.PROMPT));
    user.reload();

    assertThat(write(next, List.of(document(DOCUMENT, 1, "edited")), List.of()))
        .isEqualTo(Outcome.OUT_OF_SYNC);
    assertThat(write(next, List.of(document(DOCUMENT, 0, "new")), List.of()))
        .isEqualTo(Outcome.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"volte", "plain"})
  void aServerHearsThatItsSubscriberHasLostTheIms(String profile) {
    user.succeed(user.pur(0, "a"));
    user.succeed(user.snr(false));
    putWithoutIms(profile);
    if (profile.equals("plain")) {
      user.put(new Subscriber(IMSI, NUMBER, new byte[0], 0, 0, profile, false, List.of()));
    }

    assertThat(onlyPnr().ended()).isTrue();
    assertThat(user.data().subscriptions()).isEmpty();
    assertThat(user.data().documents()).containsExactly(document(DOCUMENT, 0, "a"));
  }

  @Test
  void butNotOfASwapThatASweepComesUpon() {
    user.succeed(user.pur(0, "a"));
    user.succeed(user.snr(false));
    user.put(subscriber(IMSI, NUMBER, 0, false).becoming(SimStatus.SWAPPING, IMSI + 1));
    putWithoutIms("plain");

    assertThat(user.owed()).isEmpty();
    assertThat(user.data().subscriptions()).hasSize(1);
  }

  private void putWithoutIms(String name) {
    var profile =
        new Profile(name, 1, 1, 0, true, true, 0, Profile.DEFAULT.apns(), Attributes.NONE);
    user.succeed(new Provision.PutProfile(0, List.of(profile)));
    for (user.reload(); user.state().isSweeping(); user.reload()) {
      user.apply(new Command.Sweep());
    }
  }

  @Test
  void aServerHearsOfADeletionThoughTheDocumentIsBack() {
    user.succeed(user.pur(0, "a"));
    user.succeed(user.snr(false));
    user.succeed(user.pur(1, ""));
    user.succeed(user.pur(0, "again"));

    assertThat(onlyPnr().now().documents()).containsExactly(document(DOCUMENT, 1, ""));
  }

  @Test
  void oneThatHasUnsubscribedHearsNothing() {
    user.succeed(user.pur(0, "a"));
    user.succeed(user.snr(false));
    user.succeed(user.pur(1, "b"));
    user.succeed(user.snr(true));

    assertThat(user.owed()).isEmpty();
  }

  @Test
  void oneSitesDateDropsNoSubscription() {
    write(IMSI, List.of(document(DOCUMENT, 0, "a")), List.of(wish(DOCUMENT, 1000)));
    for (int site = 0; site < 2; site++) {
      user.reload();
      assertThat(user.data().subscriptions()).hasSize(1);
      user.apply(
          new Command.Call(
              site,
              new ImsRequest.Update(
                  user.user(), 1, false, 2000, document(DOCUMENT, site + 1, "b"))));
    }

    assertThat(user.data().subscriptions()).isEmpty();
  }

  @Test
  void aSubscriptionIsStoredAsGivenOrRefused() {
    assertThat(write(IMSI, List.of(), List.of(wish(DOCUMENT, 1000))))
        .isEqualTo(Outcome.SUBSCRIBED_DATA_ABSENT);
    write(IMSI, List.of(document(DOCUMENT, 0, "a")), List.of(wish(DOCUMENT, 1000)));
    write(IMSI, List.of(), List.of(wish(DOCUMENT, 2000)));

    assertThat(user.data().subscriptions()).containsExactly(wish(DOCUMENT, 2000));
  }

  @Test
  void aFullTableOfSubjectsRefusesUntilSomeAreFree() {
    for (int other = 0; other < 256; other++) {
      assertThat(fill(IMSI + other)).isEqualTo(Outcome.SUCCESS);
    }
    long late = IMSI + 256;
    user.answer(CopyOutcome.ACCEPTED);
    user.reload();
    assertThat(fill(late)).isEqualTo(Outcome.CANNOT_BE_NOTIFIED);

    user.put(subscriber(IMSI, Digits.NONE, 0, false));
    assertThat(fill(late))
        .as("while their last PNRs are owed")
        .isEqualTo(Outcome.CANNOT_BE_NOTIFIED);

    user.answer(CopyOutcome.ACCEPTED);
    user.reload();
    assertThat(fill(late)).isEqualTo(Outcome.SUCCESS);
    for (long imsi : List.of(IMSI + 1, late)) {
      assertThat(user.state().ims.dataOf(user.state().subscribers.find(imsi)).subscriptions())
          .extracting(ShSubscription::serviceIndication)
          .isEqualTo(namesOf(imsi));
    }
  }

  private Notice.Changed onlyPnr() {
    assertThat(user.notices()).hasSize(1);
    return (Notice.Changed) user.notices().getFirst();
  }

  private static List<String> namesOf(long imsi) {
    return IntStream.range(0, RepositoryData.MAX_DOCUMENTS)
        .mapToObj(each -> imsi + "-" + each)
        .toList();
  }

  private Outcome fill(long imsi) {
    return write(
        imsi,
        namesOf(imsi).stream().map(name -> document(name, 0, "a")).toList(),
        namesOf(imsi).stream().map(name -> wish(name, NEVER)).toList());
  }

  private Outcome write(long imsi, List<RepositoryData> documents, List<ShSubscription> wishes) {
    var data = new ImsData(null, Digits.NONE, documents, wishes, ImsData.Extent.ITS_DOCUMENTS);
    Answer answer = user.call(user.putOf(subscriber(imsi, NUMBER, 0, false).withImsData(data)));
    return answer instanceof Answer.Stored ? Outcome.SUCCESS : ((Answer.Ims) answer).outcome();
  }

  @Test
  void aPnrTellsTheEndOfTheUserFromThatOfADocument() {
    user.succeed(user.pur(0, "a"));
    user.succeed(user.snr(false));
    user.succeed(user.pur(1, ""));
    assertThat(onlyPnr().identityGone()).isFalse();
    user.call(
        new Provision.Delete(
            IMSI, user.state().subscribers.version(user.state().subscribers.find(IMSI))));
    assertThat(onlyPnr().identityGone()).isTrue();
  }

  @Test
  void thePnrThatEndsASubscriptionKeepsItsExpiry() {
    write(IMSI, List.of(document(DOCUMENT, 0, "a")), List.of(wish(DOCUMENT, 1000)));
    user.succeed(user.pur(1, ""));
    user.reload();
    assertThat(onlyPnr().ended()).isTrue();
    assertThat(onlyPnr().expirySeconds()).isEqualTo(1000);
  }

  @Test
  void aServerHasOneSubscriptionByAnyOfTheUsersIdentities() {
    ShSubscription usual = wish(DOCUMENT, NEVER);
    String uri = usual.publicIdentity().startsWith("tel:") ? "sip:+1@ims" : "tel:+1";
    var alias =
        new ShSubscription(usual.server(), uri, usual.data(), DOCUMENT, NEVER).forNumber(NUMBER);
    write(IMSI, List.of(document(DOCUMENT, 0, "a")), List.of(alias));
    user.succeed(user.pur(1, "b"));
    user.succeed(user.snr(false));
    assertThat(user.data().subscriptions()).containsExactly(usual);
    assertThat(onlyPnr().ended()).isFalse();

    write(IMSI, List.of(), List.of(alias));
    user.succeed(user.snr(true));
    assertThat(user.data().subscriptions()).isEmpty();
    assertThat(user.owed()).isEmpty();
  }
}
