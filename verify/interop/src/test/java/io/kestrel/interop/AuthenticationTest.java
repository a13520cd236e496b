package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.OSMO_AUC_GEN;
import static io.kestrel.interop.rig.Request.HOME_PLMN;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.Request.vectors;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.Card;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.LabShape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** OTP asks for vectors, and osmo-auc-gen recomputes each of them. */
@Needs({ERLANG, OSMO_AUC_GEN})
class AuthenticationTest extends LabTest {
  private static final String EUTRAN = "Authentication-Info/E-UTRAN-Vector";
  private static final String UTRAN = "Authentication-Info/UTRAN-Vector";
  private static final long DELTA_SQN = 1L << 28 + 5;

  @Test
  void oneToFiveVectorsAreRightAndInOrder() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("vectors", "a");
    List<Long> sqns = new ArrayList<>();
    for (int count = 1; count <= 5; count++) {
      Avps answer = mme.get(air(phone, count));
      assertThat(answer.numbers(EUTRAN + "/Item-Number"))
          .isEqualTo(LongStream.rangeClosed(1, count).boxed().toList());
      sqns.addAll(sqnsOf(phone, answer));
    }
    assertThat(sqns).hasSize(15).isSorted().doesNotHaveDuplicates();
    assertThat(mme.get(air(phone, 32)).all(EUTRAN)).hasSize(5);
    assertThat(mme.ask(air(Phone.stranger(), 1)).result()).isEqualTo("E5001");
  }

  @Test
  void theCardRefusesAVectorMadeWithAnotherKey() throws Exception {
    Avps answer = peer("other-key", "a").get(air(lab.provision(), 1));
    Phone other = lab.provision();
    assertThatThrownBy(() -> sqnsOf(other, answer)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aCombinedNodeGetsUtranVectorsToo() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("combined", "b");
    Request both = air(phone, 2).with("Requested-UTRAN-GERAN-Authentication-Info", vectors(2));
    Avps answer = mme.get(both);
    List<Long> sqns = sqnsOf(phone, answer);
    for (Avps vector : answer.all(UTRAN)) {
      sqns.add(new Card(phone).verifyUtran(vector));
    }
    assertThat(sqns).hasSize(4).doesNotHaveDuplicates();

    Avps utranOnly = mme.get(both.without("Requested-EUTRAN-Authentication-Info"));
    assertThat(utranOnly.all(EUTRAN)).isEmpty();
    assertThat(utranOnly.all(UTRAN)).hasSize(2);
  }

  @Test
  void eachSiteHasItsOwnIndsAndSeqRisesInEach() throws Exception {
    Phone phone = lab.provision();
    Map<Long, String> siteOfInd = new HashMap<>();
    Map<Long, Long> seqOfInd = new HashMap<>();
    Map<String, OtpPeer> mmes = new HashMap<>();
    for (String site : LabShape.SITES) {
      mmes.put(site, peer("lanes-" + site, site));
    }
    for (int turn = 0; turn < 21; turn++) {
      String site = LabShape.SITES.get(turn % 3);
      for (long sqn : sqnsOf(phone, mmes.get(site).get(air(phone, 5)))) {
        assertThat(siteOfInd.computeIfAbsent(sqn & 31, _ -> site)).isEqualTo(site);
        assertThat(sqn >> 5).isGreaterThan(seqOfInd.getOrDefault(sqn & 31, 0L));
        seqOfInd.put(sqn & 31, sqn >> 5);
      }
    }
    assertThat(siteOfInd.values()).containsAll(LabShape.SITES);
  }

  @Test
  void resynchronisationFollowsTheCardAndNobodyElse() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("resync-a", "a");
    Card card = new Card(phone);
    long cardSqn = 0x7711223340L;
    String rand = mme.get(air(phone, 1)).hex(EUTRAN + "/RAND");
    byte[] genuine = card.resynchronisation(rand, cardSqn);
    byte[] forged = genuine.clone();
    forged[forged.length - 1] ^= 1;
    assertThat(sqnAfter(mme, phone, forged)).isLessThan(cardSqn);

    List<Long> given = new ArrayList<>(List.of(sqnAfter(mme, phone, genuine)));
    for (String site : List.of("b", "c")) {
      OtpPeer other = peer("resync-" + site, site);
      // Once its ULR is answered, a site knows of all earlier changes to the subscriber.
      other.get(ulr(phone));
      given.add(sqnsOf(phone, other.get(air(phone, 1))).getFirst());
    }
    long replayed = sqnAfter(mme, phone, genuine);
    // After a stall, another site answers. The card keeps a SEQ for each IND (TS 33.102 C.2.2).
    assertThat(given)
        .as("before a replay, on its IND")
        .filteredOn(sqn -> sqn % 32 == replayed % 32)
        .allMatch(sqn -> sqn < replayed);
    given.add(replayed);
    assertThat(given)
        .doesNotHaveDuplicates()
        .allSatisfy(sqn -> assertThat(sqn).isBetween(cardSqn + 32, cardSqn + DELTA_SQN));
  }

  @Test
  void opIsNotTakenForOpc() throws Exception {
    // Test set 1 of TS 35.208.
    String k = "465b5ce8b199b49faa5f0a2ee238a6bc";
    String op = "cdc202d5123e20f62b6d676ac72cb318";
    Phone phone = lab.provision("k: %s, op: %s, opc: null".formatted(k, op));
    Phone card = new Phone(phone.imsi(), "", k, "cd63cb71954a9f4e48a5994e37a02baf");
    assertThat(sqnsOf(card, peer("op", "c").get(air(phone, 1)))).hasSize(1);
    assertThatThrownBy(() -> lab.provision("op: " + op)).hasMessageContaining("disagree");
    assertThatThrownBy(() -> lab.provision("opc: null")).hasMessageContaining("op or opc");
  }

  @Test
  void kasmeIsBoundToTheVisitedNetworkAsItWasSent() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("visited", "a");
    Request abroad = air(phone, 1).with("Visited-PLMN-Id", hex("130014"));
    assertThat(mme.ask(abroad).result()).isEqualTo("5003");
    closedLater(() -> lab.allow(""));
    lab.allow("- {host: %s, roles: [mme], plmns: ['310410', '001001']}".formatted(mme.host()));
    TestLab.await("the new networks", () -> mme.askOnce(abroad).result().equals("2001"));
    for (String plmn : List.of("130014", "001100")) {
      Avps vector = mme.get(air(phone, 1).with("Visited-PLMN-Id", hex(plmn))).one(EUTRAN);
      assertThat(new Card(phone).verifyEutran(vector, hex(plmn))).isPositive();
      assertThatThrownBy(() -> new Card(phone).verifyEutran(vector, HOME_PLMN))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static long sqnAfter(OtpPeer mme, Phone phone, byte[] randThenAuts) throws Exception {
    Request request =
        air(phone, 1)
            .with(
                "Requested-EUTRAN-Authentication-Info",
                Map.of("Number-Of-Requested-Vectors", 1, "Re-Synchronization-Info", randThenAuts));
    return sqnsOf(phone, mme.get(request)).getFirst();
  }

  private static List<Long> sqnsOf(Phone phone, Avps answer) throws Exception {
    List<Long> sqns = new ArrayList<>();
    for (Avps vector : answer.all(EUTRAN)) {
      sqns.add(new Card(phone).verifyEutran(vector, HOME_PLMN));
    }
    return sqns;
  }
}
