package io.kestrel.system;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that openapi-generator makes with its defaults change only what their user names. */
@ParameterizedClass
@EnumSource(GeneratedClientsTest.Language.class)
class GeneratedClientsTest {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin/java").toString();
  private static final String PYTHON = requireNonNullElse(System.getenv("HSS_PYTHON"), "python3");
  private static final String KEY = "465b5ce8b199b49faa5f0a2ee238a6bc";

  enum Language {
    PYTHON,
    JAVA
  }

  @TempDir static Path work;
  @AutoClose static OperatedLab lab;
  @AutoClose static AdminClient api;
  private static Process caller;
  private static int tests;

  @Parameter Language language;
  private final int test = ++tests;
  private final String imsi = "0010171%08d".formatted(test);
  private final String name = "item" + test;

  @BeforeAll
  static void start() throws IOException {
    lab = OperatedLab.ofNodes(work.resolve("lab"), 1);
    api = lab.api();
    try (InputStream description = api.download("GET", "/openapi.yaml", null)) {
      Files.copy(description, work.resolve("openapi.yaml"));
    }
    send("PUT", "apns/corp", "{}");
  }

  @BeforeParameterizedClassInvocation
  static void generate(Language language) throws Exception {
    Path folder = work.resolve(language.name());
    List<String> command = new ArrayList<>();
    if (language == Language.PYTHON) {
      assumeTrue(hasPython(), "needs Python with pydantic 2.11, urllib3 2 and python-dateutil");
      generateInto(folder, "-g", "python");
      command.addAll(List.of(PYTHON, copy("caller.py", folder)));
    } else {
      generateInto(folder, "-g", "java", "--library", "native");
      command.addAll(List.of(JAVA, "-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + folder));
      command.addAll(List.of("-cp", System.getProperty("java.class.path")));
      command.add(copy("Caller.java", folder.resolve("src/main/java")));
    }
    command.addAll(List.of(lab.admin().toString(), lab.token()));
    caller = new ProcessBuilder(command).redirectError(work.resolve("errors").toFile()).start();
  }

  @AfterParameterizedClassInvocation
  static void stopTheCaller() {
    if (caller != null) {
      caller.destroy();
    }
  }

  @BeforeEach
  void addASubscriberWithEveryField() throws IOException {
    send(
        "PUT",
        "subscribers/" + imsi,
        """
        {'k': '%1$s', 'opc': '%1$s', 'amf': '9001', 'msisdn': '4477009100%2$02d', 'status': 'stock',
         'extraApns': ['corp'], 'staticAddresses': {'corp': '10.45.0.%2$d'}, 'roaming': false,
         'uplinkBitsPerSecond': 64000, 'iccid': '89440000000000000%2$02d'}
        """
            .formatted(KEY, test));
  }

  @Test
  void aBodyHoldsNoOptionalFieldThatWasNotSet() throws IOException {
    String models = "SubscriberWrite SubscriberWriteIfStored ImsData Profile Apn Catalogue";
    for (String model : models.split(" ", -1)) {
      assertThat(call("blank", model)).as(model).isEqualTo("done {}");
    }
    for (String model : List.of("Agreement", "Partner", "ImsService", "Token")) {
      assertThat(call("blank", model).replaceAll("\"(\\w+\":null|plmns\":\\[]),?", ""))
          .as(model)
          .isEqualTo("done {}");
    }
  }

  @Test
  void aBarChangesNothingElse() throws IOException {
    ObjectNode before = subscriber();
    call("bar", imsi);
    assertThat(subscriber()).isEqualTo(before.put("barred", true));
  }

  @Test
  void fieldsCanBeClearedOnPurpose() throws IOException {
    ObjectNode wanted = subscriber();
    wanted.remove(List.of("extraApns", "roaming", "uplinkBitsPerSecond"));
    wanted.putObject("staticAddresses");
    call("clear", imsi);
    assertThat(subscriber()).isEqualTo(wanted);
    call("activate", imsi);
    assertThat(subscriber().has("status")).isFalse();
  }

  @Test
  void readsLoadsAndTheFeedWork() throws IOException {
    assertThat(call("read", imsi)).contains("corp");
    assertThat(call("bulk", imsi)).isEqualTo("done 1");
    assertThat(call("feed", imsi)).isEqualTo("done true");
  }

  @Test
  void aProfileGetsWhatTheSameFieldsGetByHand() throws IOException {
    JsonNode wanted = send("PUT", "profiles/" + name, "{'deniedRats': ['geran']}");
    for (String way : List.of("profile", "profile-by-bits")) {
      call(way, name);
      assertThat(get("profiles/" + name)).as(way).isEqualTo(wanted);
    }
    call("profile-without-apns", name);
    assertThat(get("profiles/" + name).path("apns")).isEmpty();
  }

  @Test
  void aProfileThatIsReadAndSentBackStaysTheSame() throws IOException {
    send("PUT", "roaming/0", "{'default': 'allow'}");
    for (String roaming : List.of("false", "true", "'0'")) {
      String fields = "'sms': false, 'barring': ['outgoing'], 'edrx': {'nb-iot': 3}, 'roaming': ";
      JsonNode wanted = send("PUT", "profiles/" + name, "{" + fields + roaming + "}");
      call("profile-again", name);
      assertThat(get("profiles/" + name)).isEqualTo(wanted);
    }
  }

  @Test
  void aPartnerNeedsNoListOfApnsAndATokenNoPrefixes() throws IOException {
    call("agreement", name);
    assertThat(get("roaming/" + name).path("partners")).hasToString("[{\"plmns\":[\"20801\"]}]");
    assertThat(call("token", name)).contains("care");
  }

  private static boolean hasPython() throws InterruptedException {
    String check = "import dateutil, pydantic, urllib3; assert pydantic.VERSION >= '2'";
    try {
      return Run.of(List.of(PYTHON, "-c", check)).exitCode() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static void generateInto(Path folder, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of(JAVA, "-XX:TieredStopAtLevel=1", "-jar"));
    command.addAll(List.of(System.getProperty("openapi.generator"), "generate"));
    command.addAll(List.of("-i", work.resolve("openapi.yaml").toString(), "-o", folder.toString()));
    command.addAll(List.of(options));
    Run run = Run.of(command);
    assertThat(run.exitCode()).as(run.output()).isZero();
  }

  private static String copy(String file, Path folder) throws IOException {
    try (InputStream in = Run.class.getResourceAsStream("/generated-clients/" + file)) {
      Files.copy(requireNonNull(in), folder.resolve(file));
    }
    return folder.resolve(file).toString();
  }

  private String call(String call, String of) throws IOException {
    caller.outputWriter().append(call + " " + of + "\n").flush();
    String answer = caller.inputReader().readLine();
    assertThat(answer).as(Files.readString(work.resolve("errors"))).isNotNull();
    assertThat(answer).as("%s in %s", call, language).startsWith("done");
    return answer.toLowerCase(Locale.ROOT);
  }

  private ObjectNode subscriber() {
    return get("subscribers/" + imsi).remove(List.of("version", "state", "sqn"));
  }

  private static ObjectNode get(String path) {
    return api.call("GET", "/v1/" + path, null, ObjectNode.class);
  }

  private static JsonNode send(String method, String path, String json) throws IOException {
    JsonNode body = Json.MAPPER.readTree(json.replace('\'', '"'));
    return api.call(method, "/v1/" + path, body, JsonNode.class);
  }
}
