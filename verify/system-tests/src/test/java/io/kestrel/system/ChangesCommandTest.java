package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code hss changes} before a played agent. */
@Timeout(120)
class ChangesCommandTest {
  private static final String EVENT = "{\"type\":\"subscriber\",\"imsi\":\"001010000000001\"}\n";
  private static final String CURSOR = "{\"type\":\"cursor\",\"cursor\":\"next\"}\n";

  @TempDir Path work;
  private final List<String> queries = new CopyOnWriteArrayList<>();
  private volatile boolean ignoresTheFirstCall;
  private volatile Duration firstCallWaits = Duration.ZERO;
  private HttpServer agent;
  private String url;
  private Path token;

  @BeforeEach
  void startAgent() throws IOException {
    agent =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
    agent.start();
    url = "http://127.0.0.1:" + agent.getAddress().getPort();
    token = Files.writeString(Files.createTempFile(work, "admin", ".token"), "0".repeat(64));
  }

  @AfterEach
  void stopAgent() {
    agent.stop(0);
  }

  @Test
  void aNowThatBeginsLateIsNotTaken() {
    firstCallWaits = Duration.ofSeconds(3);
    assertThat(Run.hss("changes --from-now --admin", url, "--token-file", token).exitCode())
        .isZero();
    assertThat(queries).containsExactly("follow=false&cursor=now", "follow=false&cursor=");
  }

  @Test
  void afterASilentFirstAgentItDoesNotAskForALaterNow() {
    ignoresTheFirstCall = true;

    Run run =
        Run.hss(
            "changes --from-now --admin",
            url,
            "--also",
            url.replace("127.0.0.1", "localhost"),
            "--token-file",
            token);

    assertThat(run.exitCode()).isZero();
    assertThat(queries).containsExactly("follow=false&cursor=now", "follow=false&cursor=");
  }

  @Test
  void anOutputThatFillsUpIsLeftWithWholeLines() throws Exception {
    Path output = Files.writeString(work.resolve("changes.jsonl"), EVENT);
    String script =
        "ulimit -f 1001; exec \"$0\" changes --admin \"$1\" --token-file \"$2\" >> \"$3\"";
    Run.launched("--version"); // What a first start writes must not meet the limit.

    Run run =
        Run.of(
            List.of(
                "sh",
                "-c",
                script,
                System.getProperty("hss.launcher"),
                url,
                token.toString(),
                output.toString()));

    assertThat(run.output()).contains("the output takes no more lines");
    assertThat(Files.size(output) % EVENT.length()).isZero();
  }

  @Test
  void theOutputIsOnDiskBeforeItsCursor() throws Exception {
    assumeTrue(Run.of(List.of("sh", "-c", "strace true")).exitCode() == 0, "it needs strace");
    Path calls = work.resolve("calls");
    String script =
        """
        exec strace -f -y -o "$3" -e trace=fsync,fdatasync,/rename "$0" changes \
          --admin "$1" --token-file "$2" --cursor-file "$3.cursor" > "$3.jsonl"
        """;

    Run run =
        Run.of(
            List.of(
                "sh",
                "-c",
                script,
                System.getProperty("hss.launcher"),
                url,
                token.toString(),
                calls.toString()));

    assertThat(run.exitCode()).as(run.output()).isZero();
    assertThat(Files.readString(calls)).containsSubsequence("sync(1<", "calls.cursor.part");
  }

  private void serve(HttpExchange call) throws IOException {
    queries.add(call.getRequestURI().getQuery());
    try {
      Thread.sleep(queries.size() == 1 ? firstCallWaits : Duration.ZERO);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
    if (queries.size() > 1 || !ignoresTheFirstCall) {
      try (call) {
        call.sendResponseHeaders(200, 0);
        call.getResponseBody().write((EVENT.repeat(30_000) + CURSOR).getBytes(UTF_8));
      }
    }
  }
}
