package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.Span;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Debt.Cause;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore to an earlier time leaves the IMS as if the operator had written those changes. */
class ImsLossesTest extends WrittenFolder {
  private static final Host SCSCF = new Host("scscf", "ims");
  private static final ImsService.Domains DOMAINS = new ImsService.Domains("ims", "ims");
  private static final ImsData REGISTERED =
      ImsData.NONE.withRegistration(
          new ImsRegistration(ImsRegistration.State.REGISTERED, new Scscf("sip:scscf", SCSCF)));
  private static final Subscriber USER = user("4477", 0, false);
  private static final ShSubscription OF_STATE =
      new ShSubscription(
          new Host("tas", "ims"),
          "tel:+4477",
          ShSubscription.Data.IMS_USER_STATE,
          "",
          ShSubscription.NEVER);
  private static final Debt PNR = Debt.ofPnr(OF_STATE, Debt.PRESENT_NUMBER);

  private ImsLosses losses;

  @Test
  void aLaterRegistrationStays() throws IOException {
    assertThat(debts(USER, USER.withImsData(REGISTERED), "aaa://first")).isEmpty();
    assertThat(losses.atLastScscf(USER).imsData()).isEqualTo(REGISTERED);
  }

  @Test
  void aLaterAaaServerStaysUnlessTheKeysWereOthers() throws IOException {
    var server = new Host("aaa", "epc");
    ImsData onWifi = ImsData.NONE.withNodes(List.of(NodeRegistration.ofAaa(server)));
    Subscriber oldSim = user("4477", 1, false);

    assertThat(debts(oldSim, USER.withImsData(onWifi), "aaa://first"))
        .contains(new Debt(server, Cause.AAA_TERMINATION));
    assertThat(losses.atLastScscf(oldSim.withImsData(onWifi)).imsData()).isEqualTo(ImsData.NONE);
    assertThat(losses.atLastScscf(USER).imsData()).isEqualTo(onWifi);
  }

  @Test
  void everyRegistrationWaitsForTheAmfOfASimWhoseKeysGoBack() throws IOException {
    var amf = NodeRegistration.ofAmf(new Amf("amf-00101-000001", "id", "http://amf/{supi}", ""), 0);
    Subscriber thief = USER.withImsData(ImsData.NONE.withNodes(List.of(amf)));
    assertThat(debts(user("4477", 1, false), thief, "aaa://first"))
        .containsExactly(new Debt(amf.host(), Cause.AMF_OLD_SIM));
  }

  @Test
  void soDoesALaterDeregistration() throws IOException {
    assertThat(debts(USER.withImsData(REGISTERED), USER, "aaa://first")).isEmpty();
    assertThat(losses.atLastScscf(USER.withImsData(REGISTERED)).imsData()).isEqualTo(ImsData.NONE);
  }

  @Test
  void aSimThatWasBarredThenIsDeregistered() throws IOException {
    assertDeregistered(user("4477", 0, true), Cause.PERMANENT_TERMINATION);
  }

  @Test
  void soIsOneThatHadOtherKeys() throws IOException {
    assertDeregistered(user("4477", 1, false), Cause.PERMANENT_TERMINATION);
  }

  @Test
  void orAnotherNumber() throws IOException {
    assertDeregistered(user("4478", 0, false), Cause.SERVER_CHANGE);
  }

  @Test
  void orThatDidNotExist() throws IOException {
    assertDeregistered(row(2, 0, false), Cause.PERMANENT_TERMINATION);
  }

  @Test
  void aServiceThatGoesBackIsPushed() throws IOException {
    assertThat(debts(USER, USER.withImsData(REGISTERED), "aaa://second"))
        .containsExactly(new Debt(SCSCF, Cause.NEW_PROFILE));
  }

  @Test
  void aDocumentThatGoesBackIsNotified() throws IOException {
    var wish =
        new ShSubscription(
            new Host("tas", "ims"),
            "tel:+4477",
            ShSubscription.Data.REPOSITORY_DATA,
            "a",
            ShSubscription.NEVER);
    RepositoryData document = RepositoryData.of("a", 0, "<ServiceData/>");
    var data = new ImsData(null, Digits.NONE, List.of(document), List.of(wish));
    Subscriber last = USER.withImsData(data.withDocuments(List.of(document.numbered(1))));

    assertThat(debts(USER.withImsData(data), last, "aaa://first"))
        .containsExactly(Debt.ofPnr(wish, Debt.PRESENT_NUMBER));
  }

  @Test
  void soIsTheStateOfANumberWhoseSwapIsUndone() throws IOException {
    assertThat(debtsOfUndoneSwap("4477", REGISTERED)).contains(new Uncancelled(PNR, List.of(1L)));
  }

  @Test
  void aPnrThatWasOwedGoesBackWithItsNumber() throws IOException {
    assertThat(debtsOfUndoneSwap("4477", ImsData.NONE, new Uncancelled(PNR, List.of(2L))))
        .containsExactly(new Uncancelled(PNR, List.of(1L)));
  }

  @Test
  void orNamesTheNumberIfNoSimHadIt() throws IOException {
    assertThat(debtsOfUndoneSwap("4478", ImsData.NONE, new Uncancelled(PNR, List.of(2L))))
        .containsExactly(new Uncancelled(Debt.ofPnr(OF_STATE, Digits.pack("4478")), List.of(2L)));
  }

  private List<Uncancelled> debtsOfUndoneSwap(String lastNumber, ImsData last, Uncancelled... owed)
      throws IOException {
    var newSim =
        new Subscriber(2, Digits.pack(lastNumber), USER.keys(), 0, 0, "default", false, List.of());
    Span span =
        full(
            FIRST,
            0,
            USER.withImsData(new ImsData(null, Digits.NONE, List.of(), List.of(OF_STATE))));
    piece(span, 1, true, 0, part -> part.writeItems(catalogue("aaa://first")));
    piece(span, 2, true, 0, user("4400", 0, false), newSim.withImsData(last));
    return new ImsLosses(read(NOON.plusSeconds(1)), catalogue("aaa://first"), List.of(owed))
        .debts();
  }

  private void assertDeregistered(Subscriber then, Cause reason) throws IOException {
    assertThat(debts(then, USER.withImsData(REGISTERED), "aaa://first"))
        .containsExactly(new Debt(SCSCF, reason, DOMAINS));
    assertThat(losses.atLastScscf(then.withImsData(REGISTERED)).imsData()).isEqualTo(ImsData.NONE);
  }

  private List<Debt> debts(Subscriber then, Subscriber last, String lastChargingAddress)
      throws IOException {
    Span span = full(FIRST, 0, then);
    piece(span, 1, true, 0, part -> part.writeItems(catalogue("aaa://first")));
    piece(span, 2, true, 0, last);
    losses = new ImsLosses(read(NOON.plusSeconds(1)), catalogue(lastChargingAddress), List.of());
    return losses.debts().stream().map(Uncancelled::debt).toList();
  }

  private static List<Item> catalogue(String chargingAddress) {
    return List.of(
        new ImsService(
            "volte",
            DOMAINS,
            ImsService.Capabilities.ANY,
            List.of(),
            List.of(),
            List.of(chargingAddress),
            List.of(),
            false),
        Profile.DEFAULT.with(Profile.DEFAULT.apns(), Attributes.NONE.with(Attribute.IMS, "volte")));
  }

  private static Subscriber user(String number, int key, boolean barred) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    keys[0] = (byte) key;
    return new Subscriber(1, Digits.pack(number), keys, 0, 0, "default", barred, List.of());
  }
}
