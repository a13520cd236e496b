package io.kestrel.load;

import io.kestrel.aka.AuthenticationCentre;
import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import io.kestrel.check.TestSubscribers;
import io.kestrel.check.TestTariffs;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.diameter.DiameterListener;
import io.kestrel.transport.diameter.DiameterSockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Three sites on loopback that share one thread and one table: right, unless a bug is planted. */
final class ModelHss implements AutoCloseable {
  private static final String REALM = "test.example";
  private static final LocalNode LOCAL =
      new LocalNode(
          "hss." + REALM,
          REALM,
          List.of(Application.S6A, Application.S6C),
          LocalNode.DEFAULT_WATCHDOG_NANOS);

  enum Bug {
    NONE,
    REPEATED_SQN,
    ONE_IND,
    WRONG_KASME,
    IGNORED_AUTS,
    STALE_QUERY,
    BUSY_TAKES_EFFECT,
    CANCELS_THE_WINNER,
    WRONG_NUMBER,
    ROAMER_IS_NOT_CAPPED,
    SRR_FAILS_INSIDE
  }

  /** An MME, and the way by which it asked. */
  private record Mme(String host, Session session) {}

  final Set<String> peers = ConcurrentHashMap.newKeySet();
  final AtomicInteger withoutRouteRecord = new AtomicInteger();
  final AtomicInteger retransmissions = new AtomicInteger();
  volatile int silentSite = -1;
  volatile Result busy = Result.TOO_BUSY;
  volatile boolean refusesAirs;

  /** A cancel goes by the connection of the new ULR, which only a relay can pass on. */
  volatile boolean cancelsByAnyRelay;

  private final Bug bug;
  private final Reactor reactor = new Reactor("model-hss");
  private final List<DiameterListener> listeners = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final AuthenticationCentre centre = new AuthenticationCentre(random);
  private final TestSubscribers rule = new TestSubscribers(1);
  private final MessageWriter out = new MessageWriter();
  private final Map<Integer, List<String>> fetchers = new HashMap<>();
  private final Map<Integer, String[]> slots = new HashMap<>();
  private final long[] seqs;
  private final Mme[] serving;

  ModelHss(int subscribers, Bug bug) throws IOException {
    this.bug = bug;
    seqs = new long[subscribers];
    serving = new Mme[subscribers];
    var sockets = new DiameterSockets(reactor);
    for (int i = 0; i < 3; i++) {
      int site = i;
      var loop = new DiameterListener.Loop(sockets, c -> new Session(c, site).peer);
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      listeners.add(new DiameterListener(address, List.of(loop)));
    }
  }

  Target target() {
    List<Target.Site> sites =
        listeners.stream()
            .map(l -> new Target.Site("s" + listeners.indexOf(l), List.of(l.address())))
            .toList();
    return new Target(REALM, sites, List.of(), "", seqs.length, 1, Duration.ZERO);
  }

  long registered() {
    return Arrays.stream(serving).filter(session -> session != null).count();
  }

  @Override
  public void close() {
    listeners.forEach(DiameterListener::close);
    reactor.close();
  }

  /** Gives each MME one of the site's first five INDs, least recently used first. */
  private int ind(int subscriber, int site, String mme) {
    List<String> order = fetchers.computeIfAbsent(subscriber * 3 + site, _ -> new ArrayList<>());
    String[] owners = slots.computeIfAbsent(subscriber * 3 + site, _ -> new String[5]);
    if (!order.remove(mme)) {
      boolean full = order.size() == owners.length;
      owners[full ? List.of(owners).indexOf(order.removeFirst()) : order.size()] = mme;
    }
    order.add(mme);
    return 10 * site + (bug == Bug.ONE_IND ? 0 : Arrays.asList(owners).indexOf(mme));
  }

  private final class Session implements Peer.Handler {
    final Peer peer;
    private final Connection connection;
    private final int site;

    /** The sender of the request in hand. */
    private String host = "";

    private int visited;

    Session(Connection connection, int site) {
      this.connection = connection;
      this.site = site;
      peer = new Peer(connection, LOCAL, this, reactor::nowNanos, random);
    }

    @Override
    public void onOpen(RemoteNode remote) {
      peers.add(remote.host());
    }

    @Override
    public void onMessage(Message request, long arrivedNanos) {
      if (!request.isRequest() || site == silentSite) {
        return;
      }
      retransmissions.addAndGet(request.isRetransmitted() ? 1 : 0);
      host = request.avps().require(Avp.ORIGIN_HOST).text();
      AvpReader avps = request.avps();
      withoutRouteRecord.addAndGet(avps.find(Avp.ROUTE_RECORD) && avps.text().equals(host) ? 0 : 1);
      visited = request.avps().find(Avp.VISITED_PLMN_ID) ? avps.int24() : 0;
      Envelope envelope = Envelope.of(request);
      int subscriber =
          Integer.parseInt(
              request.command() == Command.SEND_ROUTING_INFO_FOR_SM
                  ? request.avps().require(Avp.MSISDN).tbcd().substring(3)
                  : request.avps().require(Avp.USER_NAME).text().substring(5));
      switch (request.command()) {
        case AUTHENTICATION_INFORMATION -> authenticate(request, envelope, subscriber);
        case UPDATE_LOCATION -> register(envelope, subscriber);
        case PURGE_UE -> {
          serving[subscriber] = isSameMme(serving[subscriber]) ? null : serving[subscriber];
          envelope.beginAnswer(out, Result.SUCCESS);
        }
        default -> route(envelope, subscriber);
      }
      send();
    }

    @Override
    public void onClose() {}

    private void authenticate(Message request, Envelope envelope, int subscriber) {
      if (refusesAirs) {
        envelope.beginAnswer(out, busy);
        return;
      }
      centre.setKeys(rule.keys(subscriber));
      AvpReader asked = request.avps().require(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO).group();
      int count = asked.require(Avp.NUMBER_OF_REQUESTED_VECTORS).int32();
      if (asked.find(Avp.RE_SYNCHRONIZATION_INFO) && bug != Bug.IGNORED_AUTS) {
        seqs[subscriber] = Math.max(seqs[subscriber], Sqn.seq(centre.sqnOf(asked.octets())));
      }
      int ind = ind(subscriber, site, host);
      int plmn = visited + (bug == Bug.WRONG_KASME ? 1 : 0);
      byte[] vector = new byte[Vector.BYTES];
      envelope.beginAnswer(out, Result.SUCCESS).beginGroup(Avp.AUTHENTICATION_INFO);
      for (int i = 0; i < count; i++) {
        centre.eutranVector(Sqn.of(++seqs[subscriber], ind), 0, plmn, vector, 0);
        out.beginGroup(Avp.E_UTRAN_VECTOR)
            .putOctets(Avp.RAND, vector, 0, 16)
            .putOctets(Avp.XRES, vector, Vector.XRES, 8)
            .putOctets(Avp.AUTN, vector, Vector.AUTN, 16)
            .putOctets(Avp.KASME, vector, Vector.KEYS, 32)
            .endGroup();
      }
      out.endGroup();
      seqs[subscriber] -= bug == Bug.REPEATED_SQN ? 1 : 0;
    }

    private void register(Envelope envelope, int subscriber) {
      Mme old = serving[subscriber];
      if (old != null && !isSameMme(old)) {
        (cancelsByAnyRelay ? this : old.session).cancel(old.host, subscriber);
      }
      var mme = new Mme(host, this);
      serving[subscriber] = mme;
      if (bug == Bug.BUSY_TAKES_EFFECT) {
        envelope.beginAnswer(out, busy);
        return;
      }
      envelope
          .beginAnswer(out, Result.SUCCESS)
          .beginGroup(Avp.SUBSCRIPTION_DATA)
          .putTbcd(Avp.MSISDN, TestSubscribers.msisdn(bug == Bug.WRONG_NUMBER ? 0 : subscriber))
          .beginGroup(Avp.AMBR)
          .putInt32(
              Avp.MAX_REQUESTED_BANDWIDTH_DL,
              (int)
                  TestTariffs.downlink(
                      subscriber, bug == Bug.ROAMER_IS_NOT_CAPPED ? TestSubscribers.PLMN : visited))
          .endGroup()
          .beginGroup(Avp.APN_CONFIGURATION_PROFILE)
          .endGroup()
          .endGroup();
      if (bug == Bug.CANCELS_THE_WINNER) {
        reactor.execute(() -> cancel(mme.host, subscriber));
      }
    }

    private void route(Envelope envelope, int subscriber) {
      if (bug == Bug.SRR_FAILS_INSIDE) {
        Reason.INTERNAL_ERROR.put(envelope.beginAnswer(out, Result.UNABLE_TO_COMPLY));
        return;
      }
      Mme mme = serving[subscriber];
      if (mme == null || bug == Bug.STALE_QUERY && mme.session.site != site) {
        envelope.beginAnswer(out, Result.ABSENT_USER);
        return;
      }
      envelope
          .beginAnswer(out, Result.SUCCESS)
          .putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber))
          .beginGroup(Avp.SERVING_NODE)
          .putText(Avp.MME_NAME, mme.host)
          .endGroup();
    }

    private void cancel(String mme, int subscriber) {
      out.beginRequest(Command.CANCEL_LOCATION, peer.nextHopByHopId(), random.nextInt())
          .putText(Avp.DESTINATION_HOST, mme)
          .putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
      send();
    }

    private boolean isSameMme(Mme other) {
      return other != null && other.host.equals(host);
    }

    private void send() {
      connection.send(out.end());
    }
  }
}
