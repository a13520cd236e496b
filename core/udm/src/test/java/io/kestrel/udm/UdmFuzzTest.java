package io.kestrel.udm;

import static io.kestrel.udm.Rig.CALLBACK;
import static io.kestrel.udm.Rig.GUAMI;
import static io.kestrel.udm.Rig.HOME;
import static io.kestrel.udm.Rig.MS;
import static io.kestrel.udm.Rig.REGISTRATION;
import static io.kestrel.udm.Rig.SDM;
import static io.kestrel.udm.Rig.SUPI;
import static io.kestrel.udm.Rig.VECTOR;
import static io.kestrel.udm.Rig.parse;
import static io.kestrel.udm.Rig.registration;
import static io.kestrel.udm.Rig.subscription;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Reveal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.UdmRequest;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Any request gets one answer in JSON, and makes no call that a node would refuse. */
class UdmFuzzTest {
  private static final String PLMN = "'plmnId':{'mcc':'001','mnc':'01'}";

  /** The method, the target, two headers and the body, each on a line. */
  static Stream<byte[]> samples() {
    String headers = "\nSat, 09 Jan 2027 12:00:00.000 GMT\nretrans=false; idempotency-key=1\n";
    String uecm = "/nudm-uecm/v1/" + SUPI + "/registrations/";
    return Stream.of(
            "POST\n" + VECTOR.replace(SUPI, "suci-0-001-01-0-1-1-abcd") + headers + HOME,
            "POST\n"
                + VECTOR
                + headers
                + HOME.replace(
                    "}",
                    ",'resynchronizationInfo':{'rand':'"
                        + "0".repeat(32)
                        + "','auts':'"
                        + "0".repeat(28)
                        + "'}}"),
            "PUT\n" + REGISTRATION + headers + registration(CALLBACK),
            "PUT\n" + REGISTRATION + headers + registration("http://[2001:db8::1]/"),
            "PATCH\n" + REGISTRATION + headers + "{'purgeFlag':true," + GUAMI + "}",
            "PUT\n"
                + uecm
                + "smf-registrations/1"
                + headers
                + "{'smfInstanceId':'s','pduSessionId':1,'singleNssai':{'sst':1,'sd':'00000a'},'dnn':'a','pgwFqdn':'p.q',"
                + PLMN
                + "}",
            "PUT\n"
                + uecm
                + "smsf-3gpp-access"
                + headers
                + "{'smsfInstanceId':'s','smsfMAPAddress':'1','smsfDiameterAddress':{'name':'a.b','realm':'b'},"
                + PLMN
                + "}",
            "GET\n"
                + SDM
                + "?dataset-names=AM,SM&dnn=internet&single-nssai={'sst':1}&plmn-id=%7B'mcc':'001','mnc':'001'%7D"
                + headers,
            "POST\n"
                + SDM
                + "/sdm-subscriptions"
                + headers
                + "{'nfInstanceId':'a','callbackReference':'http://a.5gc.example/','monitoredResourceUris':['/am-data']}")
        .map(Rig::bytes);
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "60s")
  void anyRequest(byte[] input) {
    serve(input);
  }

  @Test
  void changedSamples() {
    var random = new SplittableRandom(1);
    samples()
        .forEach(sample -> {
          assertThat(serve(sample)).isBetween(200, 204);
          for (int round = 0; round < 300; round++) {
            byte[] changed = sample.clone();
            changed[random.nextInt(changed.length)] =
                random.nextBoolean()
                    ? sample[random.nextInt(sample.length)]
                    : (byte) random.nextInt(256);
            serve(changed);
          }
        });
  }

  @Test
  void deepOrAmbiguousJsonIsRefused() {
    for (String body :
        List.of(
            "",
            "[]",
            "{'x':" + "[".repeat(30_000),
            HOME + "{}",
            HOME.replace("}", "," + HOME.substring(1)),
            "{'x':" + "1".repeat(30_000) + "}")) {
      assertThat(new Rig().ask("POST", VECTOR, body).response.status()).isEqualTo(400);
    }
  }

  private static int serve(byte[] input) {
    String[] lines =
        Arrays.copyOf(new String(requireNonNullElse(input, new byte[0]), UTF_8).split("\n", 5), 5);
    Arrays.setAll(lines, i -> requireNonNullElse(lines[i], ""));
    var rig = new Rig();
    rig.timestamp = lines[2];
    rig.requestInfo = lines[3];
    var stream = rig.offer(lines[0], lines[1], lines[4].getBytes(UTF_8));
    rig.agent.endTurn();
    while (!rig.calls.isEmpty()) {
      Request request = rig.calls.element().request();
      CallBounds.check(request);
      rig.reply(
          switch (request) {
            case Request.Authenticate _ -> Rig.vector();
            case Reveal _ -> new Answer.Revealed(true, new byte[] {0x10});
            case UdmRequest.Read _ -> Rig.data(subscription(Profile.DEFAULT));
            case UdmRequest.RegisterAmf _, UdmRequest.RegisterSmsf _ ->
                new ServingAnswer.NodeStored(true);
            default -> Answer.DONE;
          });
    }
    rig.advance(10 * MS);
    assertThat(stream.response).as("%s", rig.log).isNotNull();
    assertThat(parse(stream.response.body()).isContainerNode())
        .isEqualTo(stream.response.status() != 204);
    return stream.response.status();
  }
}
