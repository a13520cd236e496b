package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Member;
import io.kestrel.config.setup.Deployment;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.ApplicationIds;
import io.kestrel.lab.LabShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a read-only operator sees of real peers and routes, in Chromium and on the command line. */
class PeersInConsoleTest {
  private static final String IMSI = "001010000000001";
  private static final String MUTE = "mute.in-a-pool-with-quite-a-long-name." + LabShape.REALM;
  private static final String DYING = "dying." + LabShape.REALM;

  @TempDir Path work;

  @Test
  void silentAndDeadPeersAndARoutesTargetsStandOut() throws Exception {
    try (var browser = new Browser(work.resolve("browser"));
        var lab = OperatedLab.ofNodes(work.resolve("lab"), 10);
        var mute = new ScriptedPeer(lab, 0, MUTE, Application.S6A.id())) {
      try (var dying = new ScriptedPeer(lab, 0, DYING, Application.S6A.id())) {
        mute.register(IMSI);
        dying.register(IMSI);
      }
      var deployment = new Deployment(lab.dir.resolve("deployment"));
      Member first = deployment.cluster().members().getFirst();
      edit(deployment.processFile(first), "read-write", "read-only");
      edit(
          deployment.hostFolder(first).resolve("cluster.yaml"),
          "  peers:\n",
          """
            routes: [{application: gx, realm: '*', via: [one.pcrf.example, two.pcrf.example]}]
            peers:
              - {host: '*.pcrf.example', applications: [gx]}
          """);
      browser.open(lab.admin());
      browser.enter("#token", lab.token());
      browser.await("#alarms", "these MMEs: " + DYING);
      browser.await("#peers tr:nth-child(2)", DYING + "\tgone");
      browser.await("#peers tr:nth-child(3)", MUTE + "\tno answers");
      assertThat(
              browser.run(
                  "return [...document.querySelectorAll('#peers td')].some(cell => cell.scrollWidth > cell.clientWidth)"))
          .as("a name is cut off")
          .isEqualTo("false");

      OperatedLab.await(
          "site c has reloaded",
          () -> Files.readString(lab.dir.resolve("logs/c-node1.log")).contains("Reloaded"));
      try (var _ = new ScriptedPeer(lab, 2, "one.pcrf.example", ApplicationIds.parse("gx"))) {
        browser.await("#routes", "one.pcrf.example\tup at c");
        browser.await("#routes", "two.pcrf.example\tdown");
        browser.await("#holder", "read-only");
        browser.enter("#query", "00999000000001");
        browser.await("#identity", IMSI);
        assertThat(browser.text("#save, #delete, #new")).isEmpty();
        browser.photograph("console-routes");
        assertThat(lab.ok("peers"))
            .containsPattern(DYING + " +gone")
            .containsPattern(MUTE + " +silent")
            .containsPattern("two.pcrf.example +2 +1 +DOWN");
      }
    }
  }

  private static void edit(Path file, String text, String replacement) throws IOException {
    Path draft = Files.createTempFile(file.getParent(), "draft", "");
    Files.writeString(draft, Files.readString(file).replace(text, replacement));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
