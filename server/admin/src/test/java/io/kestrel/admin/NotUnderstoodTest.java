package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.Json;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the API does not understand is refused by name, and changes nothing. */
@Timeout(60)
class NotUnderstoodTest {
  private static final String IMSI = "001010000000001";
  private static final String ALICE = "/v1/subscribers/" + IMSI;

  private final NodeClient client = PlayedAgent.clientOf(1);
  private final StoringNode node = new StoringNode(client);
  private PlayedAgent agent;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    agent = new PlayedAgent(client, node, folder);
    node.store(
        new Subscriber(Digits.pack(IMSI), 0, new byte[32], 0, 1, "default", false, List.of()));
  }

  @AfterEach
  void stop() throws IOException {
    agent.close();
  }

  @Test
  void everyRouteRefusesAnUnknownParameterAndAnUnknownField() throws IOException {
    assertThat(agent.server.routes()).hasSizeGreaterThan(30);
    for (String route : agent.server.routes()) {
      String call = route.replace("{imsi}", IMSI).replaceAll("\\{\\w+}", "0");
      assertThat(send(call + "?dryRun=true", ""))
          .as(route)
          .contains(" 400 ", "unknown query parameter dryRun");
      assertThat(send(call, "{'dryRun': true}")).as(route).contains("unknown field dryRun");
    }
    assertThat(node.subscribers).hasSize(1);
    assertThat(send("GET /?from=bookmark", "")).contains(" 200 ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GET /v1/subscribers?banned=true                  |    | banned: this call takes local, limit
          GET /v1/subscribers?Limit=5                      |    | parameter Limit
          GET /v1/subscribers?limit=5&limit=6              |    | limit twice
          GET /v1/subscribers?limit=5;cursor=1-0           |    | limit must be from 1 to 10000
          GET /v1/subscribers?limit                        |    | limit must be
          GET /v1/subscribers?limit=10001                  |    | limit must be
          GET /v1/subscribers?cursor=%zz                   |    | cursor has a %
          GET /v1/reset?prefix=00101&prefix=%              |    | prefix has a %
          DELETE $?dry%Run                                 |    | dry%Run
          DELETE $?=true                                   |    | unknown query parameter
          DELETE $                                         | no | takes no body
          POST /v1/reset?release=yes                       |    | release must be true or false
          POST /v1/sites/b/waive?confirm=b&acceptLoss      |    | acceptLoss must be
          POST /v1/sites/b/waive?confirm=b&confirm=c       |    | confirm twice
          POST /v1/subscribers:bulk?existing=KEEP          |    | existing must be replace or merge
          PUT /v1/profiles/default/apns/a?verbatim=true    | {} | parameter verbatim
          POST /v1/subscribers:check | {'imsi': '1'}                      | line 1: imsi
          POST /v1/surcharge      | {'totalSeqs': 5}                      | seqs must be
          PATCH $ | {'state': 'suspended'}                                | state
          PATCH $ | {'state': {'purged': true}}                           | state is read-only
          PATCH $ | {'version': 1, 'state': {'purged': true}}             | state is read-only
          PATCH $ | {'version': 1, 'state': {'suspended': true}}          | state.suspended
          PUT $   | {'version': 7, 'barred': true}                        | version is read-only
          PUT $   | {'line': 7}                                           | bulk load takes line
          PUT $   | {'barred': ''}                                        | in barred
          PUT $   | {'barred': 'null'}                                    | in barred
          PUT $   | {'barred': 1}                                         | in barred
          PUT $   | {'sqn': ' '}                                          | in sqn
          PUT $   | {'staticAddresses': ''}                               | in staticAddresses
          PUT $   | {'barred': true, 'barred': false}                     | barred is there twice
          PUT $   | {'staticAddresses': {'a': '::1', 'a': '::2'}}         | a is there twice
          PUT $   | {'static-addresses': {}}                              | static-addresses
          PUT $   | {'subscribedPeriodicRauTauTimerSeconds': 1}           | RauTauTimerSeconds
          PUT $   | {'46 5b 5c e8 b1 99 b4 9f aa 5f 0a 2e e2 38 a6 bc': 1} | unknown field ?
          PUT $   | {'RltcqLGZtJ+qXwou4jimvA==': 1}                       | unknown field ?
          """)
  void itIsNamed(String call, String body, String error) throws IOException {
    assertThat(send(call.replace("$", ALICE), body == null ? "" : body)).contains(" 400 ", error);
    assertThat(node.served).noneMatch(Request.Change.class::isInstance);
  }

  @Test
  void aRowFailsAlone() throws IOException {
    String rows = "{'imsi': '$', 'version': 9, 'barred': true}\n{'imsi': '$', 'amf': '9000'}\n";
    assertThat(send("POST /v1/subscribers:bulk", rows.replace("$", IMSI)))
        .contains("\"updated\":1", "\"line\":1", "version is read-only");
    assertThat(node.subscribers.get(Digits.pack(IMSI)).barred()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"PUT $,", "PATCH $,", "POST /v1/subscribers:bulk,", "PUT $,state", "PATCH $,amf"})
  void anAnswerCanBeEditedAndSentBack(String call, String removed) throws IOException {
    ObjectNode answer = agent.api.call("GET", ALICE, null, ObjectNode.class);
    answer.put("barred", true).remove(String.valueOf(removed));
    assertThat(send(call.replace("$", ALICE), new String(Json.bytes(answer), UTF_8)))
        .contains(" 200 ");
    assertThat(node.subscribers.get(Digits.pack(IMSI)).barred()).isTrue();
  }

  @Test
  void aHeadGetsTheStatusOfItsGet() throws IOException {
    assertThat(send("HEAD " + ALICE, "")).contains(" 200 ", "ETag");
    assertThat(send("HEAD /v1/subscribers/001010000000002", "")).contains(" 404 ");
    agent.server.setRestoring(true);
    assertThat(send("HEAD /readyz", "")).contains(" 503 ");
  }

  @Test
  void aMisspeltApnIsNotReportedAsDeleted() throws IOException {
    assertThat(send("DELETE /v1/profiles/default/apns/intrenet", "{}")).contains(" 404 ");
    assertThat(send("DELETE /v1/profiles/default/apns/Internet", "{}")).contains(" 200 ");
  }

  /** The whole answer. A client library would refuse to send some of these. */
  private String send(String call, String body) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), agent.port)) {
      String request =
          "%s HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(call, PlayedAgent.TOKEN, body.length(), body.replace('\'', '"'));
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
          .lines()
          .collect(Collectors.joining("\n"));
    }
  }
}
