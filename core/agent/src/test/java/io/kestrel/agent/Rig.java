package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.aka.Vector;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** An agent on a manual clock, with one scripted shard that hosts everything. */
final class Rig implements Link {
  static final long MS = 1_000_000;
  static final String REALM = "epc.example";
  static final String HSS = "hss.epc.example";
  static final String IMSI = "001010000000001";
  static final Timings TIMINGS = Timings.DEFAULT;
  static final PeerRule ANYONE =
      PeerRule.of("*." + REALM, Role.MME, Role.SMS_CENTRE, Role.RELAY)
          .limitedTo(List.of(PeerRule.ANY_PLMN), 0);

  private static final byte LEVEL_TAG = -1;

  final Agent agent;
  final ArrayDeque<ToNode.Call> calls = new ArrayDeque<>();

  /** The homePlmns that the agent has started with. The shard answers these by itself. */
  final List<Maintenance.ChangeHome> homes = new ArrayList<>();

  private final ArrayDeque<ToAgent> replies = new ArrayDeque<>();

  /** What the shard was told, but for heartbeats. */
  final List<ToNode> told = new ArrayList<>();

  final List<String> log = new ArrayList<>();

  long nowNanos = -7000 * MS;

  Rig() {
    this(ANYONE);
  }

  Rig(PeerRule... rules) {
    this(AgentSettings.of(HSS, REALM, List.of(rules)));
  }

  Rig(AgentSettings settings) {
    this(settings, true);
  }

  Rig(AgentSettings settings, boolean hasANode) {
    this(settings, new Topology(1, List.of(new Topology.Node(0, 1, 1, false))), hasANode);
  }

  /** The scripted shard has the first partition. */
  Rig(AgentSettings settings, Topology topology, boolean hasANode) {
    Endpoint self = new Endpoint(Endpoint.Role.AGENT, 0, 1, 0);
    agent =
        new Agent(
            self,
            topology,
            TIMINGS,
            settings,
            new SplittableRandom(1),
            () -> 1_000_000 + nowNanos / MS,
            log::add);
    agent.setTime(nowNanos);
    if (hasANode) {
      agent.onOpen(this);
      tell(new ToAgent.Heartbeat(nowNanos, true));
      tell(new ToAgent.Hosting(0, 1, Readiness.SERVING));
    }
    agent.endTurn();
  }

  static AgentSettings settings(List<PeerRule> rules, List<DialledPeer> dial, List<Route> routes) {
    return new AgentSettings(
        HSS,
        "agent1." + REALM,
        REALM,
        List.of(),
        List.of("20801"),
        rules,
        dial,
        routes.stream().filter(route -> Route.isOfHss(route.application())).toList(),
        routes.stream().filter(route -> !Route.isOfHss(route.application())).toList(),
        Limits.DEFAULT,
        false);
  }

  static Answer registered() {
    return new Answer.Registered(subscription(Profile.DEFAULT));
  }

  static Subscription subscription(Profile profile, StaticAddress... addresses) {
    return new Subscription(
        Digits.pack("15550100123"), false, true, Encoder.bytesOf(profile), List.of(addresses), 0);
  }

  /** Vectors whose bytes count up from 1. */
  static byte[] vectors(int count) {
    byte[] bytes = new byte[count * Vector.BYTES];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (i + 1);
    }
    return bytes;
  }

  /** A peer in our realm, past its capabilities exchange. */
  TestPeer open(String name) {
    TestPeer peer = accept(name);
    peer.write(peer.cer().putApplication(Application.S6A).putApplication(Application.S6C));
    assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    return peer;
  }

  TestPeer accept(String name) {
    return new TestPeer(this, name.contains(".") ? name : name + "." + REALM, agent::accept);
  }

  /** Answers the oldest call, and returns its request. */
  Request reply(Answer answer) {
    ToNode.Call call = calls.remove();
    tell(new ToAgent.Reply(call.id(), answer));
    return call.request();
  }

  void deliver(long ticket, TestPeer peer, long withinNanos, Notice notice) {
    long hostKey = Hashes.hostKey(peer.host);
    long connection =
        told(ToNode.Reaches.class).stream()
            .filter(reaches -> reaches.hostKey() == hostKey)
            .toList()
            .getLast()
            .connection();
    tell(
        new ToAgent.Deliver(
            0,
            ticket,
            connection,
            nowNanos + withinNanos,
            Digits.pack(IMSI),
            peer.originHost.equals(peer.host) ? null : new Host(peer.originHost, REALM),
            notice));
  }

  /** How the copies of notices have ended. */
  List<CopyOutcome> outcomes() {
    return told(ToNode.Delivered.class).stream().map(ToNode.Delivered::outcome).toList();
  }

  <T> List<T> told(Class<T> kind) {
    return told.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  void announceLevel7() {
    announceLevel(7);
  }

  void announceLevel8() {
    announceLevel(8);
  }

  void announceLevel(int level) {
    agent.onMessage(this, new Decoder(new byte[] {LEVEL_TAG, (byte) level}));
  }

  void tell(ToAgent message) {
    tell(this, message);
  }

  void tell(Link from, ToAgent message) {
    agent.onMessage(from, new Decoder(Encoder.bytesOf(message)));
  }

  /** Opens a link to a shard that hosts nothing, and drops what it is sent. */
  Link linkToSite(int site) {
    Link link =
        new Link() {
          @Override
          public Endpoint peer() {
            return new Endpoint(Endpoint.Role.NODE, site, 1, 0);
          }

          @Override
          public void send(Encodable message) {}

          @Override
          public boolean isWritable() {
            return true;
          }

          @Override
          public void close() {}
        };
    agent.onOpen(link);
    return link;
  }

  void advance(long nanos) {
    for (long left = nanos; left > 0; left -= 5 * MS) {
      nowNanos += Math.min(left, 5 * MS);
      agent.setTime(nowNanos);
      tell(new ToAgent.Heartbeat(nowNanos, true));
      agent.endTurn();
      while (!replies.isEmpty()) {
        tell(replies.remove());
      }
    }
  }

  @Override
  public Endpoint peer() {
    return new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
  }

  @Override
  public void send(Encodable message) {
    byte[] bytes = Encoder.bytesOf(message);
    if (bytes[0] == LEVEL_TAG) {
      return;
    }
    ToNode decoded = ToNode.decode(new Decoder(bytes));
    if (decoded instanceof ToNode.Call call
        && call.request() instanceof Maintenance.ChangeHome home
        && !home.anew()) {
      homes.add(home);
      replies.add(new ToAgent.Reply(call.id(), Answer.DONE));
    } else if (decoded instanceof ToNode.Call call) {
      calls.add(call);
    } else if (!(decoded instanceof ToNode.Heartbeat)) {
      told.add(decoded);
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {
    throw new AssertionError("the agent closed its link to the shard");
  }
}
