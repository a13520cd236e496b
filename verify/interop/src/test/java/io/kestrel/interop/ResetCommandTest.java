package io.kestrel.interop;

import static io.kestrel.interop.rig.TestLab.PATIENCE;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.operator.ResetCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ResetCommandTest extends LabTest {
  @Test
  void anMmeThatDoesNotSupportResetIsNamedAndFailsTheCommand() throws Exception {
    RawPeer willing = rawPeer("willing", "a");
    RawPeer unable = rawPeer("unable", "a");
    willing.ask(willing.air(lab.provision()));
    unable.ask(unable.air(lab.provision()));

    var text = new StringWriter();
    var out = new PrintWriter(text);
    String dir = lab.lab().folder().root().toString();
    try (var mmes = Executors.newVirtualThreadPerTaskExecutor()) {
      var answers =
          List.of(
              mmes.submit(() -> answerReset(willing, "willing", Result.SUCCESS)),
              mmes.submit(() -> answerReset(unable, "unable", Result.COMMAND_UNSUPPORTED)));
      var reset = new CommandLine(new ResetCommand()).setOut(out).setErr(out);
      assertThat(reset.execute("--gap", "PT0.001S", "--dir", dir)).isOne();
      assertThat(answers)
          .as(text.toString())
          .allSatisfy(answer -> assertThat(answer).succeedsWithin(PATIENCE));
    }
    assertThat(text.toString())
        .contains("unable." + REALM + " did not confirm: 3001", "1 MMEs confirmed")
        .doesNotContain("willing");
    lab.admin("a", "DELETE", "/v1/unlocated", "");
  }

  @Test
  void anAgentSaysWhoItIsAndWhichOfTheResetsRangesItRoutesAway() throws Exception {
    closedLater(() -> lab.configure("{routes: []}"));
    lab.configure(
        "routes: [{firstImsi: '001018', lastImsi: '001019', via: [old-hss." + REALM + "]}]");
    TestLab.await("b has the route", () -> scopeAtB("0010185").path("routed").size() == 1);
    assertThat(scopeAtB("0010185").path("routed").get(0).asText()).isEqualTo("001018 to 001019");
    JsonNode elsewhere = scopeAtB("001017");
    assertThat(elsewhere.path("routed")).isEmpty();
    assertThat(elsewhere.path("agent").asText()).startsWith("b-");
    assertThat(elsewhere.path("agents")).hasSize(3).contains(elsewhere.path("agent"));
  }

  @Test
  void aFinishForOneRangeIsRefused() {
    var text = new StringWriter();
    var out = new PrintWriter(text);
    var reset = new CommandLine(new ResetCommand()).setOut(out).setErr(out);
    String dir = lab.lab().folder().root().toString();

    assertThat(reset.execute("--finish", "--prefix", "001015", "--dir", dir)).isNotZero();
    assertThat(text.toString()).contains("takes no --prefix");
  }

  private JsonNode scopeAtB(String prefix) throws IOException {
    return lab.admin("b", "GET", "/v1/reset?prefix=" + prefix, "");
  }

  private static Message answerReset(RawPeer mme, String name, Result result) throws IOException {
    Message request = mme.read();
    for (; request.command() != Command.RESET; request = mme.read()) {
      if (request.command() == Command.DEVICE_WATCHDOG) {
        answer(mme, name, request, Result.SUCCESS);
      }
    }
    answer(mme, name, request, result);
    return request;
  }

  private static void answer(RawPeer mme, String name, Message request, Result result)
      throws IOException {
    Envelope envelope = Envelope.of(request);
    MessageWriter out =
        envelope
            .beginAnswer(new MessageWriter(), result)
            .putText(Avp.ORIGIN_HOST, name + "." + REALM)
            .putText(Avp.ORIGIN_REALM, REALM);
    mme.write(envelope.endAnswer(out).end().toBytes());
  }
}
