package io.kestrel.udm;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.agent.FrontEnd;
import io.kestrel.agent.border.VisitedNetwork;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.watch.EventLog;
import io.kestrel.agent.watch.HttpMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ServingNode;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.Problem;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.function.Consumer;

/** What the services of one thread share. The settings change with each reload. */
final class Surroundings {
  final NodeClient client;
  final CallQueue calls;
  final EventLog log;

  final HttpMetrics metrics;
  final HttpTraces traces;
  private final HttpSender sender;

  /** Of the listener, and so of the callbacks. */
  private final String scheme;

  UdmSettings settings;
  AgentSettings agentSettings;

  private int lastNetwork = Plmn.NO_NETWORK;
  private List<VisitedNetwork> spellings = List.of();

  Surroundings(FrontEnd.Seat seat, HttpSender sender, String scheme, UdmSettings settings) {
    client = seat.client();
    log = seat.log();
    metrics = seat.metrics();
    traces = new HttpTraces(seat.traces());
    this.sender = sender;
    this.scheme = scheme;
    this.settings = settings;
    agentSettings = seat.settings();
    calls = new CallQueue(client);
  }

  void reconfigure(UdmSettings next, AgentSettings nextOfAgent) {
    settings = next;
    agentSettings = nextOfAgent;
    lastNetwork = Plmn.NO_NETWORK;
  }

  /** Whether the shards can tell of subscribers. Before a restore, each would be unknown. */
  boolean isOpen() {
    return client.level().atLeast(Level.V9) && !agentSettings.awaitsRestore();
  }

  boolean isAt(Level least) {
    return client.level().atLeast(least);
  }

  /** While an IMSI is routed away, the other HSS issues its SQNs and knows where it is. */
  boolean isOurs(long imsi) {
    return !agentSettings.routesAway(imsi);
  }

  /** Reads a callback, and refuses one that may not be called. */
  URI requireAllowed(String callback) {
    URI uri;
    try {
      uri = new URI(callback);
    } catch (URISyntaxException _) {
      throw Problem.incorrect("a callback", "a URI");
    }
    if (uri.getHost() == null
        || uri.getRawUserInfo() != null
        || uri.getPort() > 65_535
        || !US_ASCII.newEncoder().canEncode(callback)) {
      throw Problem.incorrect("a callback", "an absolute URI with a host, in ASCII");
    }
    if (!scheme.equalsIgnoreCase(uri.getScheme()) || !settings.allowsCallbackTo(uri.getHost())) {
      log.add(
          "Refused a callback to %s://%s: it needs %s, and a host in udm.callbacks"
              .formatted(uri.getScheme(), uri.getRawAuthority(), scheme));
      throw new Problem(
          403,
          "UNSPECIFIED",
          "a callback needs " + scheme + ", and a host that is on the allow list");
    }
    return uri;
  }

  /** Sends a request of ours, which may be about a subscriber. */
  void send(
      String operation,
      long imsi,
      HttpSender.Outgoing request,
      long deadlineNanos,
      Consumer<HttpResponse> done) {
    long startNanos = client.nowNanos();
    Consumer<HttpResponse> ended =
        response -> {
          client.bulkhead().run(() -> note(operation, imsi, request, startNanos, response));
          client.bulkhead().run(() -> done.accept(response));
        };
    try {
      sender.send(request, deadlineNanos, ended);
    } catch (RuntimeException fault) {
      client.bulkhead().contain(fault, "a 5G request of ours has failed");
      ended.accept(HttpResponse.SILENCE); // It may have been written.
    }
  }

  private void note(
      String operation,
      long imsi,
      HttpSender.Outgoing request,
      long startNanos,
      HttpResponse response) {
    long waitedNanos = client.nowNanos() - startNanos;
    metrics.add(false, operation, response.status(), waitedNanos);
    if (traces.areOn() && response.status() != HttpResponse.UNSENT.status()) {
      URI uri = request.uri();
      traces.offer(
          imsi,
          uri.getHost(),
          false,
          request.method(),
          uri.toString(),
          request.body(),
          waitedNanos,
          response);
    }
  }

  /** Where a phone in this network, as MCC and MNC, would roam: {@link ServingNode#visitedPlmn}. */
  int abroad(long imsi, String plmn) {
    for (VisitedNetwork visited : spellingsOf(Plmn.network(plmn))) {
      if (visited.digits() == Digits.pack(plmn) && !visited.isAbroadFor(imsi)) {
        return ServingNode.NO_PLMN;
      }
    }
    return (int) Digits.pack(plmn);
  }

  /** The same for a network's name, which cannot tell the MNC 01 from 001. */
  int abroad(long imsi, int network) {
    for (VisitedNetwork visited : spellingsOf(network)) {
      if (!visited.isAbroadFor(imsi)) {
        return ServingNode.NO_PLMN;
      }
    }
    return (int) spellings.getFirst().digits();
  }

  /** The network with an MNC of three digits. */
  int padded(int network) {
    return (int) spellingsOf(network).getLast().digits();
  }

  private List<VisitedNetwork> spellingsOf(int network) {
    if (network != lastNetwork) {
      lastNetwork = network;
      spellings =
          Plmn.spellings(network).stream()
              .map(plmn -> VisitedNetwork.of(Plmn.octets(plmn), agentSettings))
              .toList();
    }
    return spellings;
  }
}
