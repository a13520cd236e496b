package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tariffs and roaming agreements as an operator handles them, on a lab of real processes. */
class TariffsTest {
  private static final String CATALOGUE =
      """
      {"apns": [{"name": "Corp17", "gateway": "192.0.2.17"}, {"name": "meters", "pdnType": "non-ip"}],
       "roaming": [{"name": "eu", "default": "deny", "partners": [{"plmns": ["20801"], "maxDownlink": 5}]}],
       "profiles": [{"name": "gold", "roaming": "eu", "extraApns": ["meters"], "deniedRats": ["geran"],
                     "edrx": {"nb-iot": 9}}]}
      """;

  @TempDir static Path work;
  @AutoClose static OperatedLab lab;
  @AutoClose static AdminClient api;

  @BeforeAll
  static void start() throws Exception {
    lab = OperatedLab.ofNodes(work.resolve("lab"), 10);
    api = lab.api();
    assertThat(lab.ok("catalogue import", file(CATALOGUE))).isEqualTo("Stored 4 items.");
  }

  @Test
  void theCommandsShowEachKindAndGuardWhatIsInUse() throws Exception {
    assertThat(lab.ok("profile list")).containsPattern("gold .* eu .*internet, meters");
    assertThat(lab.ok("apn list")).containsPattern("corp17 .* 192.0.2.17");
    assertThat(lab.ok("roaming list")).containsPattern("eu +deny +1 +0");
    for (String item : List.of("profile %s gold", "apn %s corp17", "roaming %s eu")) {
      String shown = lab.ok(item.formatted("show"));
      assertThat(lab.ok(item.formatted("put"), file(shown))).isEqualTo(shown);
    }
    assertThat(lab.run("roaming delete eu").output()).contains("still have this roaming agreement");
    assertThat(lab.run("apn delete meters").output()).contains("still have this APN");
  }

  @Test
  void aNameThatTheCatalogueLacksChangesNothing() throws Exception {
    String before = lab.ok("catalogue export");
    assertThat(lab.run("profile put gold", file("{\"roaming\": \"mars\"}")).output())
        .contains("roaming names the roaming agreement mars");
    assertThat(
            lab.run(
                    "catalogue import",
                    file(
                        """
                        {"apns": [{"name": "new"}], "profiles": [{"name": "p", "extraApns": ["old"]}]}
                        """))
                .output())
        .contains("in profile p, extraApns names the APN old");
    assertThat(lab.run("subscriber set " + imsi(1) + " --extra-apns old").output())
        .contains("extraApns names the APN old");
    assertThat(lab.run("import --update", file("imsi,roaming\n" + imsi(1) + ",mars\n")).output())
        .contains("roaming names the roaming agreement mars");
    assertThat(lab.ok("catalogue export")).isEqualTo(before);
    assertThat(api.get(imsi(1)).attributes()).isEmpty();
  }

  @Test
  void exportsAndBackupsCarryEverything() throws Exception {
    lab.ok(
        "subscriber set "
            + imsi(2)
            + " --extra-apns corp17,meters --roaming eu --downlink 7000 --address corp17=10.0.0.2");
    Map<String, JsonNode> own = api.get(imsi(2)).attributes();
    assertThat(new TreeMap<>(own))
        .hasToString(
            "{downlinkBitsPerSecond=7000, extraApns=[\"corp17\",\"meters\"], roaming=\"eu\"}");
    api.call(
        "PUT",
        "/v1/ims/own",
        Map.of("domain", "ims.example", "servers", List.of("sip:one")),
        JsonNode.class);
    Path csv = work.resolve("all.csv");
    Path backup = work.resolve("all.backup");
    lab.ok("export", csv);
    lab.ok("backup", backup);

    lab.ok("subscriber set " + imsi(2) + " --extra-apns= --roaming= --downlink= --address corp17=");
    assertThat(api.get(imsi(2)).attributes()).isEmpty();
    lab.ok("import --update --sqn-base decimal", csv);
    assertThat(api.get(imsi(2)).attributes()).isEqualTo(own);
    lab.ok("audit");

    try (var other = OperatedLab.ofNodes(work.resolve("other"), 0);
        AdminClient restored = other.api()) {
      other.closeForRestore();
      other.ok("restore", backup, "--key", lab.dir.resolve("deployment/authority/backup.key"));
      assertThat(restored.catalogue()).isEqualTo(api.catalogue());
      assertThat(restored.get(imsi(2)).attributes()).isEqualTo(own);
    }
  }

  @Test
  void theConsoleEditsAnAgreementAndGivesItToASubscriber() throws Exception {
    try (var browser = new Browser(work.resolve("browser"))) {
      browser.open(lab.admin());
      browser.enter("#token", lab.token());
      browser.await("#summary", "10 subscribers");
      browser.find("#item-kind").sendKeys("R");
      browser.await("#items", "partners: 20801");

      browser.press("#item-new");
      browser.fill(
          "#item-json", "{\"default\": \"allow\", \"partners\": [{\"plmns\": [\"208\"]}]}");
      browser.enter("#item-name", "world");
      browser.await("#item-outcome.bad", "in partners.0, plmns must be");
      browser.fill("#item-json", "{\"default\": \"allow\"}");
      browser.press("#item-save");
      browser.await("#item-outcome.good", "Saved world");

      lab.ok("roaming put world", file("{\"default\": \"deny\"}"));
      browser.press("#item-save");
      browser.await("#item-outcome.bad", "has changed since it was read");

      browser.enter("#query", imsi(3));
      browser.await("#identity", imsi(3));
      browser.fill("[name=extraApns]", "Meters, corp17");
      browser.fill("[name=uplink]", "64000");
      browser.enter("[name=roaming]", "world");
      browser.await("#outcome", "Saved");
      assertThat(lab.ok("subscriber show " + imsi(3)))
          .contains("[\"corp17\",\"meters\"]", "roaming: \"world\"", "uplinkBitsPerSecond: 64000");

      browser.enter("#item-filter", "world");
      browser.await("#item-outcome", "1 found");
      browser.press("#items button");
      OperatedLab.await(
          "it is read",
          () -> browser.run("return document.getElementById('item-json').value").contains("deny"));
      browser.photograph("console-catalogue");
      browser.enter("[name=roaming]", "");
      OperatedLab.await("it is saved", () -> !api.get(imsi(3)).attributes().containsKey("roaming"));
      browser.press("#item-delete");
      browser.dialog().accept();
      browser.await("#item-outcome.good", "Deleted world");
    }
  }

  private static String imsi(int subscriber) {
    return "00101%010d".formatted(subscriber);
  }

  private static Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(work, "", ".csv"), text);
  }
}
