package io.kestrel.state.eps;

import static io.kestrel.protocol.Attribute.ALLOWED_APNS;
import static io.kestrel.protocol.Attribute.APN_OI_REPLACEMENT;
import static io.kestrel.protocol.Attribute.BARRING;
import static io.kestrel.protocol.Attribute.BREAKOUT_APNS;
import static io.kestrel.protocol.Attribute.CHARGING_CHARACTERISTICS;
import static io.kestrel.protocol.Attribute.DENIED_RATS;
import static io.kestrel.protocol.Attribute.DENY;
import static io.kestrel.protocol.Attribute.DOWNLINK;
import static io.kestrel.protocol.Attribute.EDRX;
import static io.kestrel.protocol.Attribute.EXTRA_APNS;
import static io.kestrel.protocol.Attribute.EXTRA_BARRING;
import static io.kestrel.protocol.Attribute.GATEWAY;
import static io.kestrel.protocol.Attribute.LOCAL_BREAKOUT;
import static io.kestrel.protocol.Attribute.MAX_DOWNLINK;
import static io.kestrel.protocol.Attribute.MAX_UPLINK;
import static io.kestrel.protocol.Attribute.PLMNS;
import static io.kestrel.protocol.Attribute.RFSP;
import static io.kestrel.protocol.Attribute.ROAMING;
import static io.kestrel.protocol.Attribute.STN_SR;
import static io.kestrel.protocol.Attribute.UE_USAGE_TYPE;
import static io.kestrel.protocol.Attribute.UPLINK;
import static io.kestrel.protocol.Attribute.ZONE_CODES;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.Visit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What MMEs are told of tariffs and agreements, and of changes to them. */
class TariffsTest {
  private static final String HOME = "";
  private static final String FRANCE = "20801";
  private static final String SPAIN = "21407";
  private static final Apn INTERNET = Profile.DEFAULT.apns().getFirst();
  private static final Apn IMS =
      new Apn(2, "ims", 1, 5, 2, true, false, 1000, 1000, of(GATEWAY, "192.0.2.1"));
  private static final Apn METERS = new Apn(1000, "meters", Apn.NON_IP, 9, 8, false, true, 10, 10);

  private final Phones phones = new Phones();
  private int requests;

  @Test
  void aPartnerGetsItsConditionsAndHomeGetsTheProfile() {
    agree(
        false,
        of(PLMNS, FRANCE)
            .with(ALLOWED_APNS, "ims")
            .with(MAX_DOWNLINK, "500")
            .with(DENIED_RATS, "nb-iot")
            .with(BREAKOUT_APNS, "ims"));
    Profile whole = sell(of(ROAMING, "eu").with(ZONE_CODES, "00AB"));
    phones.add(0);

    assertThat(attach(0, SPAIN, TariffFeatures.ALL))
        .isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
    assertThat(attach(0, FRANCE, TariffFeatures.ALL)).isEqualTo(Answer.DONE);
    assertThat(told(0))
        .isEqualTo(
            whole
                .withRates(100_000_000, 500)
                .withAccess(1 << 6, true)
                .with(
                    List.of(IMS.withRates(1000, 500).with(of(LOCAL_BREAKOUT, "true"))),
                    of(ROAMING, "eu")));
    attach(0, HOME, TariffFeatures.ALL);
    assertThat(told(0)).isEqualTo(whole);
  }

  @Test
  void aNetworkGetsOnlyTheVectorsThatItMayUse() {
    String eutran = DENIED_RATS.syntax.ofBits(1 << 4 | 1 << 6 | 0xfff << 13);
    agree(
        false,
        of(PLMNS, FRANCE).with(DENIED_RATS, DENIED_RATS.syntax.ofBits(0b11 | 1 << 6)),
        of(PLMNS, "26201").with(DENIED_RATS, eutran),
        of(PLMNS, "26202").with(ALLOWED_APNS, "none"));
    sell(of(ROAMING, "eu"));
    phones.add(0);

    assertThat(vectors(HOME, HOME, 2)).isEqualTo("2 and 5");
    assertThat(vectors(FRANCE, FRANCE, 2)).isEqualTo("2 and 0");
    assertThat(vectors(FRANCE, FRANCE, 0)).isEqualTo("RAT_NOT_ALLOWED");
    assertThat(vectors("26201", "26201", 2)).isEqualTo("0 and 5");
    assertThat(vectors("26201", FRANCE, 2)).isEqualTo("RAT_NOT_ALLOWED");
    assertThat(
            List.of(
                vectors(SPAIN, SPAIN, 2), vectors(FRANCE, SPAIN, 2), vectors("26202", "26202", 2)))
        .containsOnly("ROAMING_NOT_ALLOWED");
    put(Profile.DEFAULT.withRoaming("false"));
    assertThat(vectors(FRANCE, FRANCE, 2)).isEqualTo("ROAMING_NOT_ALLOWED");
  }

  private String vectors(String stated, String named, int eutran) {
    var air =
        new Request.Authenticate(
            imsi(0),
            1,
            0,
            eutran,
            5,
            new byte[0],
            (int) Digits.pack(stated),
            (int) Digits.pack(named));
    VisitorsVectors rules = phones.state().eps.visitorsVectors;
    int row = phones.state().subscribers.find(imsi(0));
    Refusal refusal = rules.refusal(row, air);
    Request.Authenticate allowed = rules.allowed(row, air);
    return refusal != null
        ? refusal.name()
        : allowed.eutranVectors() + " and " + allowed.utranVectors();
  }

  @Test
  void aChangedAgreementReachesOnlyThePhonesThatItConcerns() {
    agree(true);
    sell(of(ROAMING, "eu"));
    sweep();
    List<String> places = List.of(HOME, FRANCE, SPAIN, "26201");
    for (int phone = 0; phone < places.size(); phone++) {
      phones.add(phone);
      attach(phone, places.get(phone), 0);
    }

    agree(
        true,
        of(PLMNS, FRANCE).with(ALLOWED_APNS, "internet"),
        of(PLMNS, SPAIN).with(DENY, "true"));
    sweep();

    assertThat(phones.notices(0)).isEmpty();
    assertThat(update(1).withdrawnContexts()).containsExactly(IMS.contextId());
    assertThat(phones.notices(2)).containsExactly(new Notice.Cancel(true, true));
    assertThat(phones.notices(3)).isEmpty();
  }

  @Test
  void aRoamerWhoseNetworkIsUnknownAttachesAgainUnderAnAgreement() {
    phones.level = Level.V6;
    phones.add(0);
    phones.register(0, Phones.SECOND, Request.UpdateLocation.ROAMING);
    phones.level = Level.V7;
    agree(true, of(PLMNS, SPAIN).with(DENY, "true"));
    give(0, of(ROAMING, "eu"));
    assertThat(phones.notices(0)).containsExactly(new Notice.Cancel(true, true));
  }

  @Test
  void aUlrThatKeepsTextsStillBringsItsNetwork() {
    agree(true, of(PLMNS, SPAIN).with(MAX_UPLINK, "7"));
    give(0, of(ROAMING, "eu"));
    attach(0, FRANCE, 0);
    var mme = new ServingNode(Phones.SECOND, Digits.NONE, 0, (int) Digits.pack(SPAIN));
    phones.call(
        new Request.UpdateLocation(
            imsi(0),
            mme,
            -1,
            2,
            false,
            0,
            Request.UpdateLocation.ROAMING | Request.UpdateLocation.KEEPS_SMS));
    assertThat(told(0).uplinkBitsPerSecond()).isEqualTo(7);
    assertThat(phones.route(0)).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void anMmeIsNeitherSentNorRelievedOfWhatItHasNotAnnounced() {
    put(new CatalogueApn(METERS));
    Attributes always =
        of(CHARGING_CHARACTERISTICS, "0800")
            .with(STN_SR, "4477")
            .with(APN_OI_REPLACEMENT, "a.gprs")
            .with(EDRX, "nb-iot=5");
    sell(
        always
            .with(ZONE_CODES, "0001")
            .with(UE_USAGE_TYPE, "130")
            .with(BARRING, "outgoing")
            .with(EXTRA_APNS, "meters"));
    phones.add(0);
    phones.add(1);
    attach(0, HOME, TariffFeatures.NONE);
    attach(1, HOME, TariffFeatures.ALL);
    assertThat(told(0)).isEqualTo(Profile.DEFAULT.with(List.of(INTERNET, IMS), always));
    assertThat(told(1).apns()).contains(METERS);

    sell(Attributes.NONE);
    sweep();

    int flags = 1 << 2 | 1 << 4 | 1 << 10 | 1 << 30;
    assertThat(update(0).withdrawn()).isEqualTo(flags);
    assertThat(update(1).withdrawn()).isEqualTo(flags | 1 | 1 << 3 | 1 << 24);
  }

  @Test
  void aRoamerIsRefusedAtAnMmeThatWouldIgnoreItsBar() {
    sell(of(BARRING, "roamer-home-apns"));
    phones.add(0);
    assertThat(attach(0, HOME, 0)).isEqualTo(Answer.DONE);
    assertThat(attach(0, FRANCE, 0)).isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
    assertThat(attach(0, FRANCE, 1)).isEqualTo(Answer.DONE);
  }

  @Test
  void aSubscribersOwnBarringAddsToItsProfiles() {
    sell(of(BARRING, "inter-zonal"));
    phones.add(0);
    phones.add(1);
    attach(0, HOME, TariffFeatures.ALL);
    attach(1, HOME, TariffFeatures.ALL);

    give(0, of(EXTRA_BARRING, BARRING.syntax.ofBits(1 << 1 | 1 << 4)));

    Profile sent = Profile.decode(new Decoder(update(0).subscription().profile()));
    assertThat(sent.attributes().list(BARRING))
        .containsExactlyInAnyOrder("roamer-home-apns", "international", "inter-zonal");
    assertThat(told(1).attributes().list(BARRING)).containsExactly("inter-zonal");
    assertThat(attach(0, FRANCE, 0)).isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
  }

  @Test
  void aSubscribersOwnAttributesOutlastChangesToTheCatalogue() {
    put(new CatalogueApn(METERS));
    give(0, of(EXTRA_APNS, "meters").with(DOWNLINK, "900000000"));
    attach(0, HOME, TariffFeatures.ALL);
    sell(of(RFSP, "3"));
    put(new CatalogueApn(METERS.withRates(20, 20)));
    sweep();
    assertThat(Profile.decode(new Decoder(update(0).subscription().profile())))
        .isEqualTo(
            Profile.DEFAULT
                .withRates(100_000_000, 900_000_000)
                .with(
                    List.of(
                        INTERNET.withRates(100_000_000, 900_000_000),
                        IMS,
                        METERS.withRates(20, 20)),
                    of(RFSP, "3")));
  }

  @Test
  void anItemExistsForAsLongAsAnythingNamesIt() {
    var delete = new Provision.DeleteProfile(0, Item.Kind.AGREEMENT.named("eu"), false);
    assertThat(give(0, of(ROAMING, "eu"))).isEqualTo(Refusal.UNKNOWN_PROFILE.answer());
    assertThat(phones.call(new Provision.PutProfile(0, Profile.DEFAULT.withRoaming("eu"))))
        .isEqualTo(Refusal.UNKNOWN_PROFILE.answer());
    agree(true);
    sell(of(ROAMING, "eu"));
    assertThat(phones.call(delete)).isEqualTo(Refusal.CONFLICT.answer());
    give(0, of(ROAMING, "eu"));
    sell(Attributes.NONE);
    assertThat(phones.call(delete)).isEqualTo(Refusal.CONFLICT.answer());
    phones.delete(0);
    assertThat(phones.call(delete)).isEqualTo(Answer.DONE);
  }

  @Test
  void morePlansThanARowCanNameAreKeptApartUpToTheLimit() {
    int full = Plans.MAX_PLANS;
    for (int phone = 1; phone < full; phone++) {
      assertThat(give(phone, of(UPLINK, "" + phone))).isInstanceOf(Answer.Stored.class);
    }
    assertThat(give(full, of(UPLINK, "" + full))).isEqualTo(Refusal.NO_ROOM_FOR_PLAN.answer());
    phones.delete(1);
    give(full, of(UPLINK, "" + full));
    phones.reload();
    for (int phone = 2; phone <= full; phone++) {
      assertThat(told(phone).uplinkBitsPerSecond()).isEqualTo(phone);
    }
  }

  @Test
  void aPhoneThatAttachedBeforeLevel7AttachesAgainForAFieldThatNeedsAFeature() {
    phones.level = Level.V6;
    List.of(0, 1).forEach(phones::add);
    attach(0, HOME, TariffFeatures.NONE);
    phones.level = Level.LATEST;
    attach(1, HOME, TariffFeatures.NONE);
    sell(of(ZONE_CODES, "00AB"));
    sweep();

    assertThat(phones.notices(0)).containsExactly(new Notice.Cancel(true, true));
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
  }

  @Test
  void aPhoneThatLosesItsRfspAttachesAgain() {
    sell(of(Attribute.RFSP, "7"));
    phones.add(0);
    attach(0, HOME, TariffFeatures.ALL);
    sell(Attributes.NONE);
    sweep();

    assertThat(phones.notices(0)).containsExactly(new Notice.Cancel(true, true));
  }

  @Test
  void noDsrWithdrawsAnApnThatItsMmeNeverHad() {
    put(Profile.DEFAULT.with(List.of(INTERNET, METERS), Attributes.NONE));
    phones.add(0);
    attach(0, HOME, TariffFeatures.NONE);
    put(Profile.DEFAULT);
    sweep();

    assertThat(update(0).withdrawnContexts()).isEmpty();
  }

  @Test
  void norOneThatItsNetworkNeverAllowed() {
    agree(true, of(PLMNS, FRANCE).with(ALLOWED_APNS, INTERNET.name()));
    Profile whole = sell(of(ROAMING, "eu"));
    List.of(0, 1).forEach(phones::add);
    attach(0, FRANCE, TariffFeatures.ALL);
    attach(1, SPAIN, TariffFeatures.ALL);
    put(whole.with(List.of(INTERNET), whole.attributes()));
    sweep();

    assertThat(update(0).withdrawn()).isZero();
    assertThat(update(1).withdrawnContexts()).containsExactly(IMS.contextId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBanGoesByTheNewHomePlmns(boolean aheadOfTheSweep) {
    List.of(0, 1, 2).forEach(phones::add);
    attach(0, HOME, TariffFeatures.ALL, FRANCE);
    attach(1, SPAIN, TariffFeatures.ALL);
    attach(2, HOME, TariffFeatures.ALL);
    phones.call(new Maintenance.ChangeHome(0, List.of(Digits.pack(SPAIN))));
    if (!aheadOfTheSweep) {
      sweep();
    }
    List.of(0, 1, 2).forEach(phone -> give(phone, of(ROAMING, "false")));

    assertThat(List.of(0, 1, 2))
        .filteredOn(phone -> phones.notices(phone).getFirst() instanceof Notice.Cancel)
        .containsExactly(0);
  }

  @Test
  void aNetworkThatLeavesHomePlmnsGetsItsAgreement() {
    agree(true, of(PLMNS, FRANCE).with(ALLOWED_APNS, INTERNET.name()));
    sell(of(ROAMING, "eu"));
    phones.add(0);
    attach(0, HOME, TariffFeatures.ALL, FRANCE);
    phones.call(new Maintenance.ChangeHome(0, List.of()));
    sweep();

    assertThat(update(0).withdrawnContexts()).containsExactly(IMS.contextId());
  }

  @Test
  void anMmeThatRegistersAheadOfTheSweepGetsNoDsr() {
    sell(Attributes.NONE);
    phones.add(0);
    put(Profile.DEFAULT);
    attach(0, HOME, TariffFeatures.ALL);
    sweep();

    assertThat(update(0).withdrawn()).isZero();
  }

  private static Attributes of(Attribute attribute, String value) {
    return Attributes.NONE.with(attribute, value);
  }

  private void put(Item item) {
    assertThat(phones.call(new Provision.PutProfile(0, item))).isEqualTo(Answer.DONE);
  }

  private void agree(boolean allowsOthers, Attributes... partners) {
    put(new Agreement("eu", allowsOthers, List.of(partners)));
  }

  private Profile sell(Attributes attributes) {
    Profile profile = Profile.DEFAULT.with(List.of(INTERNET, IMS), attributes);
    put(profile);
    return profile;
  }

  private Answer give(int phone, Attributes own) {
    var wanted =
        new Subscriber(
            imsi(phone),
            Digits.NONE,
            new byte[Subscriber.KEYS_BYTES],
            0,
            0,
            "default",
            false,
            List.of(),
            own);
    return phones.call(new Provision.Put(wanted, phones.state().eps.records.version(imsi(phone))));
  }

  private Answer attach(int phone, String plmn, int features) {
    return attach(phone, plmn, features, "00101");
  }

  private Answer attach(int phone, String plmn, int features, String visited) {
    var mme =
        new ServingNode(Phones.SECOND, Digits.pack("4477"), features, (int) Digits.pack(plmn));
    return phones.call(
        new Request.UpdateLocation(
            imsi(phone),
            mme,
            Hashes.mix(++requests),
            2,
            false,
            0,
            plmn.isEmpty() ? 0 : Request.UpdateLocation.ROAMING,
            Digits.NONE,
            phones.level == Level.V6
                ? Visit.NONE
                : Visit.of(1_800_000_000_000L, Digits.pack(visited), 1004)));
  }

  private Profile told(int phone) {
    return Profile.decode(
        new Decoder(
            phones
                .state()
                .eps
                .records
                .subscription(phones.state().subscribers.find(imsi(phone)))
                .profile()));
  }

  private Notice.Update update(int phone) {
    return (Notice.Update) phones.notices(phone).getFirst();
  }

  /** Each step starts from a snapshot. */
  private void sweep() {
    for (phones.reload(); phones.state().eps.nodes.isSweeping(); phones.reload()) {
      phones.sweep();
    }
  }
}
