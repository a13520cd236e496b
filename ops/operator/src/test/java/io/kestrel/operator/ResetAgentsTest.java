package io.kestrel.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.kestrel.api.ApiException;
import io.kestrel.api.CancelList;
import io.kestrel.api.Json;
import io.kestrel.api.ResetResult;
import io.kestrel.api.ResetScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** {@code hss reset} in a cluster of two played agents, whose MMEs all confirm. */
class ResetAgentsTest {
  private static final String RANGE = "00101 to 00101";

  private final List<HttpServer> agents = new ArrayList<>();
  private final List<String> resets = new CopyOnWriteArrayList<>();
  private final StringWriter output = new StringWriter();
  private List<String> scope = List.of("--prefix", "00101");
  private int listStatus = 200;
  @TempDir Path work;

  @AfterEach
  void stop() {
    agents.forEach(agent -> agent.stop(0));
  }

  @Test
  void agentsThatAllRouteTheRangeAwayDropItsRegistrations() throws IOException {
    assertThat(reset(agent("a", RANGE), "--also", agent("b", RANGE))).isZero();
    assertThat(resets).hasSize(2).allMatch(query -> query.contains("release=true"));
  }

  @ParameterizedTest
  @ValueSource(ints = {ApiException.NOT_FOUND, ApiException.CONFLICT})
  void anUpgradeThatIsUnderWayListsNoCancels(int status) throws IOException {
    listStatus = status;
    assertThat(reset(agent("a", RANGE), "--also", agent("b", RANGE))).isZero();
    assertThat(output.toString()).contains("again after hss cluster finalize");
  }

  @Test
  void oneStaleRouteStopsTheResetBeforeItBegins() throws IOException {
    assertThat(reset(agent("a"), "--also", agent("b", RANGE))).isNotZero();
    assertThat(resets).isEmpty();
    assertThat(output.toString()).contains("a routes []", "b routes [" + RANGE + "]");
  }

  @Test
  void anAgentThatIsLeftOutFailsTheCommandAndKeepsTheRegistrations() throws IOException {
    assertThat(reset(agent("a", RANGE))).isOne();
    assertThat(resets).singleElement().asString().contains("release=false");
    assertThat(output.toString()).contains("without the agents in b");
  }

  @Test
  void withNoPrefixOneAgentMayReachEveryMmeThatTheClusterKnows() throws IOException {
    scope = List.of();
    assertThat(reset(agent("a"))).isZero();
    assertThat(output.toString()).contains("without the agents in b");
  }

  private int reset(String admin, String... more) throws IOException {
    Path token = Files.writeString(work.resolve("token"), "t".repeat(32));
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-------"));
    List<String> words = new ArrayList<>(List.of(more));
    words.addAll(scope);
    words.addAll(List.of("--admin", admin, "--token-file", token.toString()));
    var out = new PrintWriter(output);
    return new CommandLine(new ResetCommand())
        .setOut(out)
        .setErr(out)
        .execute(words.toArray(String[]::new));
  }

  private String agent(String name, String... routed) throws IOException {
    HttpServer agent =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    agents.add(agent);
    agent.createContext(
        "/v1/reset",
        http -> {
          Object answer = new ResetScope(name, List.of("a", "b"), List.of(routed));
          if (http.getRequestMethod().equals("POST")) {
            resets.add(http.getRequestURI().getQuery());
            answer = new ResetResult(List.of("mme-" + name), List.of(), Map.of(), List.of());
          }
          http.sendResponseHeaders(200, 0);
          try (http) {
            Json.MAPPER.writeValue(http.getResponseBody(), answer);
          }
        });
    agent.createContext(
        CancelList.PATH,
        http -> {
          http.getResponseHeaders().add(ApiException.MARK, Integer.toString(listStatus));
          http.sendResponseHeaders(listStatus, 0);
          try (http) {
            Json.MAPPER.writeValue(
                http.getResponseBody(),
                listStatus == 200
                    ? new CancelList(List.of(), List.of(), 0)
                    : new ApiException.Body("not yet"));
          }
        });
    agent.start();
    return "http://127.0.0.1:" + agent.getAddress().getPort();
  }
}
