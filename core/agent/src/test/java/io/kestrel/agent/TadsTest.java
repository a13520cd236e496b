package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.Srvcc;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What Sh says of a phone for which no MME can speak. */
class TadsTest {
  private static final String NUMBER = "4477";
  private static final String OLD = "old.epc.example";

  @Test
  void onlyAPhoneThatIsNowhereIsDeniedVoice() {
    assertThat(userData(List.of(), null, false)).contains("Support>0<", "EPSUserState>0<");
    assertThat(userData(List.of(), null, true)).contains("Support>2<", "EPSUserState>5<");
  }

  @Test
  void theFormerMmeOfARoutedPhoneIsNeitherAskedNorNamed() {
    var route = Route.toHss("", "00101", "00101", List.of(OLD));
    assertThat(userData(List.of(route), new Host("former", "epc"), false))
        .contains("Support>2<", "EPSUserState>5<")
        .doesNotContain("former");
  }

  private static String userData(List<Route> routes, @Nullable Host mme, boolean elsewhere) {
    List<PeerRule> rules =
        List.of(
            PeerRule.of("tas.ims.example", Role.APPLICATION_SERVER), PeerRule.of(OLD, Role.HSS));
    var rig = new Rig(Rig.settings(rules, List.of(), routes));
    rig.announceLevel8();
    TestPeer server = rig.accept("tas.ims.example");
    server.write(server.cer().putApplication(Application.SH));
    assertThat(server.result()).isEqualTo(Result.SUCCESS);

    server.write(
        server
            .request(Command.USER_DATA)
            .beginGroup(Avp.USER_IDENTITY)
            .putText(Avp.PUBLIC_IDENTITY, "tel:+" + NUMBER)
            .endGroup()
            .putInt32(Avp.DATA_REFERENCE, 14)
            .putInt32(Avp.DATA_REFERENCE, 15)
            .putInt32(Avp.DATA_REFERENCE, 26));
    rig.advance(MS);
    rig.reply(new Answer.Claim(Digits.pack(IMSI), 1));
    rig.reply(
        new ShAnswer(
            new ImsIdentities(
                Digits.pack(IMSI), Digits.pack(NUMBER), new ImsService.Domains("ims", "ims")),
            new ImsData(null, Digits.NONE, List.of(), List.of()),
            mme,
            Srvcc.UNKNOWN,
            elsewhere));
    return server.read().avps().require(Avp.SH_USER_DATA).text();
  }
}
