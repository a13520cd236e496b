package io.kestrel.interop;

import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.operator.ResetCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ResetBesideAProxyTest extends LabTest {
  private static final String MME = "behind." + REALM;

  @Test
  void aProxyThatHasCarriedAnMmeIsNoLongerTakenForOne() throws Exception {
    RawPeer proxy = rawPeer("proxy", "a");
    Thread.startVirtualThread(new FutureTask<>(() -> answerForTheMme(proxy)));
    reset();
    var phone = lab.provision();
    synchronized (proxy) {
      proxy.write(proxy.air(phone, MME).end().toBytes());
    }
    Thread.sleep(1000);
    String said = reset();
    if (!said.contains("1 MMEs confirmed")) {
      throw new IllegalStateException("the MME was not reached: " + said);
    }
    assertThat(said).doesNotContain("proxy." + REALM + " did not confirm");
  }

  private static String reset() {
    var text = new StringWriter();
    var out = new PrintWriter(text);
    new CommandLine(new ResetCommand())
        .setOut(out)
        .setErr(out)
        .execute("--gap", "PT0.001S", "--dir", lab.lab().folder().root().toString());
    return text.toString();
  }

  /** Until the connection closes. */
  private static Void answerForTheMme(RawPeer proxy) throws IOException {
    while (true) {
      Message request = proxy.read();
      if (request.isRequest()) {
        boolean reset = request.command() == Command.RESET;
        AvpReader avps = request.avps();
        boolean forMme = reset && avps.find(Avp.DESTINATION_HOST) && MME.equals(avps.text());
        Envelope envelope = Envelope.of(request);
        MessageWriter out =
            envelope
                .beginAnswer(
                    new MessageWriter(),
                    reset && !forMme ? Result.UNABLE_TO_DELIVER : Result.SUCCESS)
                .putText(Avp.ORIGIN_HOST, forMme ? MME : "proxy." + REALM)
                .putText(Avp.ORIGIN_REALM, REALM);
        synchronized (proxy) {
          proxy.write(envelope.endAnswer(out).end().toBytes());
        }
      }
    }
  }
}
