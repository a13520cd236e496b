package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.CURL;
import static io.kestrel.interop.rig.Program.NGHTTP2;
import static io.kestrel.interop.rig.Program.OSMO_AUC_GEN;
import static io.kestrel.interop.rig.Program.TSHARK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.aka.HomeKey;
import io.kestrel.config.Member;
import io.kestrel.config.UdmConfig;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.interop.rig.Card;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Program;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.Ports;
import io.kestrel.operator.TraceCommand;
import io.kestrel.udm.NfRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * curl is the 5G core, and nghttpd its AMFs' callbacks and its NRF. The lab is this class's own,
 * with separate agents and mutual TLS.
 */
@Needs({CURL, NGHTTP2, OSMO_AUC_GEN, TSHARK})
class UdmTest {
  private static final Path FOLDER = Path.of("target/interop-5g").toAbsolutePath();
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String NETWORK = "5G:mnc001.mcc001.3gppnetwork.org";
  private static final String FOR_VECTOR = "{'servingNetworkName':'" + NETWORK + "'}";

  private static Lab lab;
  private static Process amfs;
  private static int amfPort;

  private record Reply(int status, String text) {
    JsonNode json() throws IOException {
      return JSON.readTree(text);
    }
  }

  @BeforeAll
  static void start() throws Exception {
    lab = new Lab(FOLDER.resolve("lab"));
    lab.destroy();
    amfPort = Ports.findFree(1 + 3 * 4);
    var everything = new UdmConfig.NfEntry(TestLab.HSS, List.of(NfRole.values()));
    var udm =
        new UdmConfig(
            List.of(everything), List.of("127.0.0.1"), List.of("https://127.0.0.1:" + amfPort));
    lab.layOut(new LabShape(0, 1, 1, 1, 1, 2, 3, 2000, amfPort + 1, false, false, udm));
    for (Member agent : lab.agents()) {
      Path file = lab.folder().deployment().processFile(agent);
      String tls = "udmTls: {ca: ca.pem, certificate: NAME.pem, key: NAME-key.pem}\n";
      PrivateFiles.write(file, Files.readString(file) + tls.replace("NAME", agent.name()));
    }
    amfs =
        new ProcessBuilder(
                "nghttpd",
                "-v",
                "--verify-client",
                "--echo-upload",
                "-a",
                "127.0.0.1",
                "" + amfPort,
                file("a-agent1-key.pem"),
                file("a-agent1.pem"))
            .redirectErrorStream(true)
            .redirectOutput(FOLDER.resolve("nghttpd.log").toFile())
            .start();
    lab.found();
  }

  @AfterAll
  static void stop() throws Exception {
    amfs.destroy();
    lab.destroy();
  }

  @Test
  void everySiteMakesVectorsThatTheCardAcceptsAlsoAfterAResynchronisation() throws Exception {
    Phone phone = provision("0000000001");
    var card = new Card(phone);
    Set<Long> sqns = new HashSet<>();
    for (int site : new int[] {0, 1, 2, 0}) {
      long sqn = card.verifyFiveG(vector(site, "imsi-" + phone.imsi(), FOR_VECTOR), NETWORK);
      assertThat(sqn % 32 / 10).as("the site of the IND").isEqualTo(site);
      assertThat(sqns.add(sqn)).isTrue();
    }
    long ahead = 1L << 36;
    String info = HexFormat.of().formatHex(card.resynchronisation("ab".repeat(16), ahead));
    String body =
        FOR_VECTOR.replace(
            "}",
            ",'resynchronizationInfo':{'rand':'%s','auts':'%s'}}"
                .formatted(info.substring(0, 32), info.substring(32)));
    assertThat(card.verifyFiveG(vector(1, "imsi-" + phone.imsi(), body), NETWORK))
        .isGreaterThan(ahead);
  }

  @Test
  void nodesRevealThePublishedSucisForAgentsThatHaveNoKey() throws Exception {
    var card = new Card(provision("001002086"));
    for (String tail :
        List.of(
            "0-0-001002086",
            "1-1-b2e92f836055a255837debf850b528997ce0201cb82adfe4be1f587d07d8457dcb02352410cddd9e730ef3fa87",
            "2-2-039aab8376597021e855679a9778ea0b67396e68c66df32c0f41e9acca2da9b9d146a33fc2716ac7dae96aa30a4d")) {
      assertThat(card.verifyFiveG(vector(0, "suci-0-001-01-0-" + tail, FOR_VECTOR), NETWORK))
          .isPositive();
    }
    for (Member agent : lab.agents()) {
      assertThat(lab.folder().deployment().processFile(agent)).content().doesNotContain("home");
    }
  }

  @Test
  void aHomeKeyIsAddedWithoutARestart() throws Exception {
    String path = vectorPath("suci-0-001-01-0-1-9-" + "ab".repeat(45));
    assertThat(curl(0, "POST", path, FOR_VECTOR).text).contains("INVALID_HN_PUBLIC_KEY_IDENTIFIER");
    assertThat(lab.folder().deployment().addHomeKey(9, HomeKey.Profile.A, null)).hasSize(32);
    TestLab.await(
        "the key", () -> curl(0, "POST", path, FOR_VECTOR).text.contains("INVALID_SCHEME_OUTPUT"));
  }

  @Test
  void aPhoneRegistersAndItsFormerAmfIsTold() throws Exception {
    Phone phone = provision("0000000002");
    String sdm = "/nudm-sdm/v2/imsi-" + phone.imsi();
    assertThat(register(0, phone, 1).status).isEqualTo(201);
    assertThat(
            curl(0, "GET", sdm + "?dataset-names=AM,SMF_SEL", "")
                .json()
                .at("/amData/nssai/defaultSingleNssais/0/sst")
                .asInt())
        .isEqualTo(1);
    String subscription =
        "{'nfInstanceId':'amf-1','callbackReference':'%s/data'}".formatted(callback(phone, 1));
    assertThat(curl(0, "POST", sdm + "/sdm-subscriptions", subscription).status).isEqualTo(201);
    assertThat(curl(0, "GET", sdm + "/sm-data?dnn=internet", "").json().findValue("5qi").asInt())
        .isEqualTo(9);

    admin("PATCH", phone.path(), Map.of("uplinkBitsPerSecond", 5000));
    awaitRequest("/amf1/imsi-" + phone.imsi() + "/data");
    assertThat(register(1, phone, 2).status).isEqualTo(200);
    awaitRequest("/amf1/imsi-" + phone.imsi() + "/gone");
    assertThat(curl(2, "GET", registrationPath(phone), "").json().get("amfInstanceId").asText())
        .isEqualTo("amf-2");
    assertThat(FOLDER.resolve("nghttpd.log"))
        .content()
        .contains(":path: /nnrf-nfm/v1/nf-instances/")
        .doesNotContain("/amf2/imsi-" + phone.imsi());
  }

  @Test
  void aReadOfARegistrationShowsItsRadio() throws Exception {
    Phone phone = provision("0000000006");
    String body =
        "{'amfInstanceId':'amf-1','deregCallbackUri':'%s/gone','ratType':'NBIOT','guami':{'plmnId':{'mcc':'001','mnc':'01'},'amfId':'000001'}}"
            .formatted(callback(phone, 1));
    assertThat(curl(0, "PUT", registrationPath(phone), body).status).isEqualTo(201);

    JsonNode read = curl(0, "GET", registrationPath(phone), "").json();

    assertThat(read.get("ratType").asText()).as("the radio").isEqualTo("NBIOT");
  }

  @Test
  void aSiteThatIsCutOffAuthenticatesAndNeverSaysBusy() throws Exception {
    Phone phone = provision("0000000003");
    TestLab.await(
        "the subscriber",
        () -> curl(2, "POST", vectorPath("imsi-" + phone.imsi()), FOR_VECTOR).status == 200);
    try {
      lab.network().split(List.of(List.of("a", "b"), List.of("c")));
      Reply silence = register(2, phone, 1, "-H", "3gpp-Sbi-Max-Rsp-Time: 3000");
      assertThat(silence.status).isZero();
      assertThat(silence.text).contains("CANCEL");
      assertThat(
              new Card(phone).verifyFiveG(vector(2, "imsi-" + phone.imsi(), FOR_VECTOR), NETWORK))
          .isPositive();
    } finally {
      lab.network().heal();
      lab.awaitServing();
    }
    assertThat(register(2, phone, 1).status).isIn(200, 201);
  }

  @Test
  void aCallerNeedsACertificateThatIsOnTheList() throws Exception {
    String path = vectorPath("imsi-" + provision("0000000004").imsi());
    assertThat(
            curl(
                    0,
                    "POST",
                    path,
                    FOR_VECTOR,
                    "--cert",
                    file("a-node1.pem"),
                    "--key",
                    file("a-node1-key.pem"))
                .status)
        .isEqualTo(403);
    // h2load has no certificate.
    assertThat(Program.run("h2load -n 10", root(0) + path)).contains("0 succeeded");
  }

  @Test
  void tsharkReadsATraceThatHasNoKey() throws Exception {
    Phone phone = provision("0000000005");
    Path pcap = FOLDER.resolve("5g.pcap");
    Files.deleteIfExists(pcap);
    var trace =
        CompletableFuture.supplyAsync(() ->
            new picocli.CommandLine(new TraceCommand())
                .registerConverter(Duration.class, Duration::parse)
                .execute(
                    phone.imsi(),
                    pcap.toString(),
                    "--duration",
                    "PT2S",
                    "--dir",
                    lab.folder().root().toString()));
    List<String> keys = new ArrayList<>();
    while (!trace.isDone()) {
      keys.add(vector(0, "imsi-" + phone.imsi(), FOR_VECTOR).get("kausf").asText());
    }
    assertThat(trace.get()).isZero();
    assertThat(Program.run("tshark -V -r", pcap))
        .contains(
            "Request Method: POST",
            "Status Code: 200",
            "Member: kausf",
            "String value: imsi-" + phone.imsi())
        .doesNotContain("Malformed")
        .doesNotContain(keys);
  }

  private static Phone provision(String msin) throws Exception {
    var phone = new Phone("00101" + msin, "999" + msin, "0f".repeat(16), "e1".repeat(16));
    admin(
        "PUT", phone.path(), Map.of("msisdn", phone.msisdn(), "k", phone.k(), "opc", phone.opc()));
    return phone;
  }

  private static void admin(String method, String path, Object body) throws Exception {
    try (var api = lab.admin(lab.agents().getFirst())) {
      api.call(method, path, body, JsonNode.class);
    }
  }

  private static JsonNode vector(int site, String id, String body) throws Exception {
    Reply reply = curl(site, "POST", vectorPath(id), body);
    assertThat(reply.status).as(reply.text).isEqualTo(200);
    return reply.json().get("authenticationVector");
  }

  private static Reply register(int site, Phone phone, int amf, String... options)
      throws Exception {
    String body =
        "{'amfInstanceId':'amf-%d','deregCallbackUri':'%s/gone','ratType':'NR','guami':{'plmnId':{'mcc':'001','mnc':'01'},'amfId':'00000%d'}}"
            .formatted(amf, callback(phone, amf), amf);
    return curl(site, "PUT", registrationPath(phone), body, options);
  }

  /** The status is 0 if there was no answer. */
  private static Reply curl(int site, String method, String path, String body, String... options)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "curl",
                "-sSg",
                "--http2",
                "--noproxy",
                "*",
                "-m",
                "20",
                "-w",
                "%{http_code}",
                "-X",
                method,
                root(site) + path,
                "--cacert",
                file("ca.pem"),
                "--cert",
                file("a-agent1.pem"),
                "--key",
                file("a-agent1-key.pem"),
                "--json",
                body.replace('\'', '"')));
    command.addAll(List.of(options));
    Process curl = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(curl.getInputStream().readAllBytes(), UTF_8);
    curl.onExit().join();
    int status = output.length() - 3;
    return new Reply(Integer.parseInt(output.substring(status)), output.substring(0, status));
  }

  private static void awaitRequest(String path) throws Exception {
    TestLab.await(
        path, () -> Files.readString(FOLDER.resolve("nghttpd.log")).contains(":path: " + path));
  }

  private static String root(int site) {
    return "https://" + lab.folder().cluster().agent(site, 1).udm();
  }

  private static String vectorPath(String id) {
    return "/nudm-ueau/v1/" + id + "/security-information/generate-auth-data";
  }

  private static String registrationPath(Phone phone) {
    return "/nudm-uecm/v1/imsi-" + phone.imsi() + "/registrations/amf-3gpp-access";
  }

  private static String callback(Phone phone, int amf) {
    return "https://127.0.0.1:" + amfPort + "/amf" + amf + "/imsi-" + phone.imsi();
  }

  private static String file(String name) {
    return lab.folder().deployment().hostFolder(lab.agents().getFirst()).resolve(name).toString();
  }
}
