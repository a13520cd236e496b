package io.kestrel.interop.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An MME and SMS centre in OTP. What it cannot decode fails the test. */
public final class OtpPeer implements AutoCloseable {
  private final Queue<JsonNode> inbox = new ConcurrentLinkedQueue<>();
  private final Erlang erlang = Erlang.get();
  private final String host;
  private final int peer;

  public OtpPeer(String name, String realm) throws Exception {
    host = name + "." + realm;
    peer = erlang.start(host, realm, inbox);
  }

  public String host() {
    return host;
  }

  public OtpPeer connect(int port) {
    erlang.run("connect", peer, "" + port);
    return this;
  }

  /** Returns the Host-IP-Addresses of the CEA. */
  public List<String> connectSctp(String address, int port, List<String> ownAddresses) {
    JsonNode up =
        erlang.run("connect_sctp", peer, '"' + address + '"', "" + port, terms(ownAddresses));
    return new Avps(up).texts("addresses");
  }

  public OtpPeer listenSctp(int port, List<String> ownAddresses) {
    erlang.run("listen_sctp", peer, "" + port, terms(ownAddresses));
    return this;
  }

  public OtpPeer listen(int port) {
    erlang.run("listen", peer, "" + port, "[]");
    return this;
  }

  /** Listens for mutual TLS. */
  public OtpPeer listen(int port, Credentials files) {
    String options =
        "[{ssl_options,true},{verify,verify_peer},{fail_if_no_peer_cert,true},"
            + "{certfile,\"%s\"},{keyfile,\"%s\"},{cacertfile,\"%s\"}]"
                .formatted(files.certificate(), files.key(), files.authority());
    erlang.run("listen", peer, "" + port, options);
    return this;
  }

  public int connections() {
    return erlang.run("connections", peer).get("count").intValue();
  }

  public void awaitConnections(int count) throws Exception {
    TestLab.await(count + " connections at " + host, () -> connections() == count);
  }

  /** Adds these AVPs to all its answers from now on. */
  public void answerWith(Map<String, Object> avps) {
    erlang.run("answer_with", peer, Request.term(avps));
  }

  /** The answer to one attempt. */
  public Avps askOnce(Request request) {
    var answer =
        new Avps(
            erlang
                .run("call", peer, "'" + request.name() + "'", Request.term(request.avps()))
                .get("avps"));
    if (answer.has("Error-Message")) { // A dictionary cannot say that only a failure may have it.
      assertThat(answer.result()).as("the result beside an Error-Message").doesNotMatch("E?2...");
    }
    return answer;
  }

  /** The first answer other than busy, which a starved machine can cause at any time. */
  public Avps ask(Request request) throws Exception {
    var answer = new AtomicReference<Avps>();
    TestLab.await(
        "an answer to " + request.name() + " other than busy",
        () -> {
          answer.set(askOnce(request));
          return !answer.get().isBusy();
        });
    return answer.get();
  }

  /** An answer that must be a success. */
  public Avps get(Request request) throws Exception {
    Avps answer = ask(request);
    assertThat(answer.result()).as("the result of %s", request.name()).isEqualTo("2001");
    return answer;
  }

  /** Waits for a request of this kind, which must be addressed to this peer. */
  public Avps await(String name) throws Exception {
    return await(name, _ -> true);
  }

  /** The HSS may repeat a request, so a test that expects several says how to know each. */
  public Avps await(String name, Predicate<Avps> wanted) throws Exception {
    Avps request = find(name, wanted);
    assertThat(request.text("Destination-Host")).isEqualTo(host);
    assertThat(host).endsWith("." + request.text("Destination-Realm"));
    return request;
  }

  /** Waits for a request that was routed here by its realm or IMSI. */
  public Avps awaitRelayed(String name) throws Exception {
    return find(name, _ -> true);
  }

  /** The names of the requests that have come, oldest first. */
  public List<String> history() {
    return inbox.stream().map(line -> Erlang.faultless(line).get("name").textValue()).toList();
  }

  /** Sends a DPR, and disconnects. It may be called again. */
  @Override
  public void close() {
    erlang.run("stop", peer);
    inbox.forEach(Erlang::faultless);
  }

  private static String terms(List<String> addresses) {
    return "[\"" + String.join("\",\"", addresses) + "\"]";
  }

  private Avps find(String name, Predicate<Avps> wanted) throws Exception {
    TestLab.await("a " + name + " at " + host, () -> received(name).anyMatch(wanted));
    return received(name).filter(wanted).findFirst().orElseThrow();
  }

  private Stream<Avps> received(String name) {
    return inbox.stream()
        .filter(line -> Erlang.faultless(line).get("name").textValue().equals(name))
        .map(line -> new Avps(line.get("avps")));
  }
}
