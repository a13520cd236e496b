package io.kestrel.udm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.agent.Agent;
import io.kestrel.agent.settings.AddressRange;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.aka.Vector;
import io.kestrel.client.Window;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import io.kestrel.udm.http.HttpRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.Responder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A UDM on a manual clock, with one scripted shard and scripted servers. */
final class Rig implements Link {
  static final long MS = 1_000_000;
  static final String SUPI = "imsi-001010000000001";
  static final long IMSI = Digits.pack("001010000000001");
  static final String VECTOR = "/nudm-ueau/v1/" + SUPI + "/security-information/generate-auth-data";
  static final String REGISTRATION = "/nudm-uecm/v1/" + SUPI + "/registrations/amf-3gpp-access";
  static final String SDM = "/nudm-sdm/v2/" + SUPI;
  static final String HOME = "{'servingNetworkName':'5G:mnc001.mcc001.3gppnetwork.org'}";
  static final String CALLBACK = "http://10.0.0.5:80/" + SUPI + "/gone";
  static final String GUAMI = "'guami':{'plmnId':{'mcc':'001','mnc':'01'},'amfId':'CAFE00'}";
  static final AgentSettings AGENT =
      AgentSettings.of("hss.example", "epc.mnc001.mcc001.3gppnetwork.org", List.of());
  static final ObjectMapper JSON = new ObjectMapper();

  private static final byte[] LEVEL = {-1, (byte) Level.LATEST.number()};

  /** A request of ours, and the way to answer it. */
  record Sent(HttpSender.Outgoing request, Consumer<HttpResponse> done) {}

  /** A caller's stream. */
  static final class Stream implements Responder {
    HttpResponse response;
    boolean cancelled;

    @Override
    public boolean isOpen() {
      return response == null && !cancelled;
    }

    @Override
    public void answer(HttpResponse given) {
      assertThat(response).isNull();
      response = given;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    String cause() {
      return response.status() + " " + parse(response.body()).path("cause").asText();
    }
  }

  final Agent agent;
  final Udm udm;
  final Queue<ToNode.Call> calls = new ArrayDeque<>();
  final List<ToNode> told = new ArrayList<>();
  final Queue<Sent> sent = new ArrayDeque<>();
  final List<String> log = new ArrayList<>();
  Consumer<Sent> sender = sent::add;
  Nf caller = Nf.onLoopback("127.0.0.1");
  long nowNanos = -7000 * MS;

  // The headers of the next requests.
  String maxResponseTime = "";
  String timestamp = "";
  long heldNanos;
  String requestInfo = "";

  Rig(String... nrfs) {
    var topology = new Topology(1, List.of(new Topology.Node(0, 1, 1, false)));
    var self = new Endpoint(Endpoint.Role.AGENT, 0, 1, 0);
    agent =
        new Agent(
            self,
            topology,
            Timings.DEFAULT,
            AGENT,
            new SplittableRandom(1),
            this::wallMillis,
            log::add);
    agent.setTime(nowNanos);
    agent.onOpen(this);
    agent.onMessage(this, new Decoder(LEVEL));
    tell(new ToAgent.Heartbeat(nowNanos, true));
    tell(new ToAgent.Hosting(0, 1, Readiness.SERVING));
    var profile = new NfProfile("a-node1", false, "udm.example", "192.0.2.1", 7777, "a");
    udm =
        new Udm(
            agent,
            settings(nrfs),
            profile,
            (request, _, done) -> sender.accept(new Sent(request, done)),
            true,
            new SplittableRandom(2));
    udm.announce();
    advance(5 * MS);
  }

  static UdmSettings settings(String... nrfs) {
    return new UdmSettings(
        List.of(
            new UdmSettings.Peer("amf*.example", Set.of(NfRole.AMF)),
            new UdmSettings.Peer("*.example", Set.of(NfRole.SMF))),
        List.of(AddressRange.parse("10.0.0.0/24"), AddressRange.parse("2001:db8::/32")),
        List.of("*.5gc.example"),
        Arrays.stream(nrfs).map(URI::create).toList());
  }

  static String registration(String callback) {
    return "{'amfInstanceId':'a-1','deregCallbackUri':'"
        + callback
        + "','ratType':'NR',"
        + GUAMI
        + "}";
  }

  static Subscription subscription(Profile profile, StaticAddress... addresses) {
    return new Subscription(
        Digits.pack("15550100123"), false, true, Encoder.bytesOf(profile), List.of(addresses), 0);
  }

  static Answer data(Subscription subscription) {
    return new ServingAnswer.UdmData(subscription, null, null);
  }

  /** Its bytes count up from 1. */
  static Answer vector() {
    byte[] bytes = new byte[Vector.FIVE_G_BYTES];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (i + 1);
    }
    return new Answer.Vectors(bytes, 0, bytes.length, 0, 0, 0, 1);
  }

  /** The tests' JSON has single quotes. */
  static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  static JsonNode parse(String json) {
    return parse(bytes(json));
  }

  static JsonNode parse(byte[] json) {
    try {
      return JSON.readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long wallMillis() {
    return Instant.parse("2027-01-09T12:00:07Z").toEpochMilli() + nowNanos / MS;
  }

  Stream offer(String method, String target, byte[] body) {
    var stream = new Stream();
    udm.serve(
        caller,
        new HttpRequest(
            method, target, body, "http://udm", maxResponseTime, timestamp, requestInfo, heldNanos),
        stream);
    return stream;
  }

  Stream ask(String method, String target, String body) {
    Stream stream = offer(method, target, bytes(body));
    agent.endTurn();
    return stream;
  }

  /** Answers the oldest call, and returns its request. */
  Request reply(Answer answer) {
    ToNode.Call call = calls.remove();
    tell(new ToAgent.Reply(call.id(), answer));
    agent.endTurn();
    return call.request();
  }

  void tell(ToAgent message) {
    agent.onMessage(this, new Decoder(Encoder.bytesOf(message)));
  }

  void advance(long nanos) {
    for (long left = nanos; left > 0; left -= 5 * MS) {
      nowNanos += Math.min(left, 5 * MS);
      agent.setTime(nowNanos);
      tell(new ToAgent.Heartbeat(nowNanos, true));
      agent.endTurn();
    }
  }

  @Override
  public Endpoint peer() {
    return new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
  }

  @Override
  public void send(Encodable message) {
    byte[] bytes = Encoder.bytesOf(message);
    if (bytes[0] == LEVEL[0]) {
      return;
    }
    ToNode decoded = ToNode.decode(new Decoder(bytes));
    if (!(decoded instanceof ToNode.Call call)) {
      told.add(decoded);
    } else if (!(call.request() instanceof Maintenance || call.request().equals(Window.PROBE))) {
      calls.add(call);
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}
}
