package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Syntax;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Ausf;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One SIM takes vectors of LTE and of 5G. The checker finds any SQN that repeats or is stale. */
class FiveGVectorsTest {
  @Test
  void fiveGHasOneIndAndSpoilsNoVectorThatAnMmeHolds() {
    tell(s -> {
      Ausf ausf = s.ausf();
      long held = s.succeed(s.first.fetch(ALICE, B, 3)).value();
      Set<Integer> inds = new HashSet<>();
      for (int i = 0; i < 12; i++) {
        inds.add(Sqn.ind(s.succeed(ausf.authenticate(ALICE, B)).value()));
      }
      assertThat(inds).hasSize(1).doesNotContain(Sqn.ind(held));
      assertThat(s.succeed(s.first.challenge(ALICE, B)).value()).isEqualTo(held);
    });
  }

  @Test
  void bothGenerationsAuthenticateThroughEveryFault() {
    tell(s -> {
      Ausf ausf = s.ausf();
      List<Runnable> faults =
          List.of(
              () -> s.restart(B),
              () -> s.reboot(A),
              () -> s.wipe(C),
              () -> s.cutOff(s.cluster.hosts(C).toArray(Host[]::new)),
              () -> s.clients.phones().advance(ALICE, 100_000));
      for (Runnable fault : faults) {
        fault.run();
        s.run(3000);
        for (int round = 0; round < 2; round++) {
          for (int site : List.of(A, B, C)) {
            s.succeed(ausf.authenticate(ALICE, site));
            s.succeed(s.first.authenticate(ALICE, site, 1));
          }
        }
        s.heal();
      }
    });
  }

  @Test
  void aPartnerGetsNoneForAPhoneThatIsDenied5g() {
    tell(s -> {
      Profile usual = Profile.DEFAULT;
      Profile lteOnly = usual.with(usual.apns(), Attributes.NONE.with(Attribute.DENY_5G, "true"));
      assertThat(askAbroad(s, usual.withRoaming("false")))
          .isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
      assertThat(askAbroad(s, usual.withAccess(Syntax.RATS.bitsOf("nr"), true)))
          .isEqualTo(Refusal.RAT_NOT_ALLOWED.answer());
      assertThat(askAbroad(s, lteOnly)).isEqualTo(Refusal.RAT_NOT_ALLOWED.answer());
      assertThat(askAbroad(s, usual.withAccess((1 << 25) - 1 - Syntax.RATS.bitsOf("nr"), true)))
          .isInstanceOf(Answer.Vectors.class);
    });
  }

  @Test
  void theAgreementTellsWhichMncANetworksNameMeans() {
    tell(s -> {
      for (String plmn : List.of("20810", "208010")) {
        assertThat(askUnder(s, false, partner(plmn))).isInstanceOf(Answer.Vectors.class);
        assertThat(askUnder(s, true, denied(plmn))).isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
      }
      assertThat(askUnder(s, false, partner("208010"), denied("20810")))
          .isInstanceOf(Answer.Vectors.class);
      assertThat(askUnder(s, false, denied("208010"), partner("20810")))
          .isInstanceOf(Answer.Vectors.class);
      assertThat(askUnder(s, false, partner("208100")))
          .isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
    });
  }

  private static Attributes partner(String plmn) {
    return Attributes.NONE.with(Attribute.PLMNS, plmn);
  }

  private static Attributes denied(String plmn) {
    return partner(plmn).with(Attribute.DENY, "true");
  }

  private static Answer askUnder(Story s, boolean allowsOthers, Attributes... partners) {
    return askAbroad(
        s,
        new Agreement("eu", allowsOthers, List.of(partners)),
        Profile.DEFAULT.with(
            Profile.DEFAULT.apns(), Attributes.NONE.with(Attribute.ROAMING, "eu")));
  }

  private static Answer askAbroad(Story s, Item... catalogue) {
    s.succeed(s.operator.call(A, new Provision.PutProfile(0, List.of(catalogue))));
    var request =
        Request.Authenticate.forFiveG(
            TestSubscribers.packedImsi(ALICE),
            208_010,
            (int) Digits.pack("20810"),
            (int) Digits.pack("208010"),
            new byte[0]);
    List<Answer> answers = new ArrayList<>();
    s.agent(A)
        .administer((client, done) -> client.call(request, client.nowNanos(), done), answers::add);
    s.run(500);
    s.succeed(s.operator.call(A, new Provision.PutProfile(0, Profile.DEFAULT)));
    return answers.getFirst();
  }
}
