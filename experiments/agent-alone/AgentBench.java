import io.kestrel.agent.*;
import io.kestrel.agent.settings.*;
import io.kestrel.codec.*;
import io.kestrel.diameter.*;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.protocol.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * Times one agent thread alone, between scripted peers and a scripted shard. Each step of 0.5 ms
 * has 96 requests from three sockets, and the caches are swept between its phases as a shard would.
 *
 * <p>Arguments: direct, relay (1,000 MMEs behind four, with Proxy-Info and DOIC) or partner (the
 * same, screened); the percentages of AIRs and of ULRs; the load as a multiple of what the shard takes.
 */
public class AgentBench implements Link {
  static final String REALM = "epc.mnc001.mcc001.3gppnetwork.org";
  static final long STEP = 500_000;
  static final int FAR = 128;
  static final int HITCH = Integer.getInteger("hitch", 0); // The shard stands still for so many of each 500 steps.
  static final int SWEPT_LINES = Integer.getInteger("swept", 64) * 16; // The property is in KiB.
  final SplittableRandom random = new SplittableRandom(1);
  final Encoder calls = new Encoder();
  final Encoder[] replies = new Encoder[256];
  final List<Socket> sockets = new ArrayList<>();
  final Host[] hosts;
  final long[] swept = new long[1 << 22];
  final byte[] profile = Encoder.bytesOf(Profile.DEFAULT);
  final byte[] vectors = new byte[5 * 72];
  final byte[] input = new byte[1 << 20];
  final Message view = new Message();
  final Agent agent;
  final boolean relay;
  final String realm;
  final int airs, ulrs, load;
  final long[] nanos = new long[4];
  final com.sun.management.ThreadMXBean threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  final ArrayDeque<ToNode.Call> queue = new ArrayDeque<>();
  long now, step, requests, served, refused, allocated, began, sweep;
  int ids;

  class Socket implements Connection {
    final Listener listener = agent.accept(this);
    final Encoder sent = new Encoder(), answers = new Encoder();
    long id;
    public byte[] localAddress() { return new byte[4]; }
    public void send(MessageWriter message) { sent.putRaw(message.array(), 0, message.length()); }
    public boolean isWritable() { return true; }
    public void close() { throw new Error(); }
    public void reset() { throw new Error(); }
  }

  AgentBench(String[] args) {
    relay = !args[0].equals("direct");
    boolean partner = args[0].equals("partner");
    realm = partner ? "epc.mnc002.mcc262.3gppnetwork.org" : REALM;
    airs = Integer.parseInt(args[1]); ulrs = Integer.parseInt(args[2]); load = Integer.parseInt(args[3]);
    Arrays.setAll(replies, _ -> new Encoder());
    hosts = new Host[relay ? 1000 : 50];
    Arrays.setAll(hosts, i -> new Host("mme" + (1000 + i) + "." + realm, realm));
    var rule = new PeerRule("*." + realm, Set.of(Role.MME, Role.SMS_CENTRE, Role.RELAY), 0, 0, false, false, 0, List.of(), false, false, List.of(), List.of(), partner ? Screening.ENFORCE : null);
    agent = new Agent(new Endpoint(Endpoint.Role.AGENT, 0, 1, 0), new Topology(1, List.of(new Topology.Node(0, 1, 1, false))),
        Timings.DEFAULT, AgentSettings.of("hss." + REALM, REALM, List.of(rule)), random, System::currentTimeMillis, _ -> {});
    agent.onOpen(this);
    agent.onMessage(this, new Decoder(new byte[] {-1, 9}));
    tell(new ToAgent.Heartbeat(0, true));
    tell(new ToAgent.Hosting(0, 1, Boolean.getBoolean("isolated") ? Readiness.ISOLATED : Readiness.SERVING));
    for (int i = 0; i < (relay ? 4 : 50); i++) {
      var socket = new Socket();
      sockets.add(socket);
      var cer = new MessageWriter().beginRequest(Command.CAPABILITIES_EXCHANGE, 0, 0)
          .putText(Avp.ORIGIN_HOST, relay ? "dra" + i + "." + realm : hosts[i].name()).putText(Avp.ORIGIN_REALM, realm)
          .putAddress(Avp.HOST_IP_ADDRESS, new byte[4]).putInt32(Avp.VENDOR_ID, 0).putText(Avp.PRODUCT_NAME, "bench")
          .putApplication(Application.S6A).putApplication(Application.S6C).end();
      calls.clear();
      socket.listener.onMessage(view.wrap(cer.array(), 0), 0);
      socket.id = ((ToNode.Reaches) ToNode.decode(new Decoder(calls.array(), 0, calls.size()).getSized())).connection();
    }
  }

  public static void main(String[] args) {
    var bench = new AgentBench(args);
    var rounds = new TreeMap<Long, String>();
    for (int round = 0; round < Integer.getInteger("rounds", 60); round++) {
      Arrays.fill(bench.nanos, 0);
      bench.requests = bench.allocated = bench.served = bench.refused = 0;
      for (int i = 0; i < 1000; i++) bench.step();
      long n = bench.requests, all = Arrays.stream(bench.nanos).sum();
      long[] t = bench.nanos;
      if (round >= 30) rounds.put(all, "%d ns a request: requests %d, replies and notices %d, CLAs %d, timers %d; %d bytes; %d%% served, %d%% refused".formatted(
          all / n, t[0] / n, t[1] / n, t[2] / n, t[3] / n, bench.allocated / n, 100 * bench.served / n, 100 * bench.refused / n));
    }
    System.out.println("median " + List.copyOf(rounds.keySet()).get(rounds.size() / 2) / bench.requests + ", best " + rounds.firstEntry().getValue());
  }

  void step() {
    agent.setTime(now += STEP);
    step++;
    for (int i = 0; i < 3; i++) {
      int number = (int) ((3 * step + i) % sockets.size());
      Socket socket = sockets.get(number);
      readAnswers(socket);
      feed(socket, socket.answers, 2);
      var batch = new Encoder();
      for (int j = 0; j < 32 * load; j++, requests++) {
        MessageWriter request = request(hosts[relay ? random.nextInt(250) * 4 + number : number]);
        batch.putRaw(request.array(), 0, request.length());
      }
      feed(socket, batch, 0);
    }
    serve();
    Encoder due = replies[(int) step & 255];
    if (step % 20 == 0) due.putSized(new ToAgent.Heartbeat(now, true));
    sweep();
    System.arraycopy(due.array(), 0, input, 0, due.size());
    Decoder frames = new Decoder(input, 0, due.size()), one = new Decoder();
    due.clear();
    start();
    while (frames.remaining() > 0) {
      int from = frames.position();
      for (int left = 32; left > 0 && frames.remaining() > 0; left--) frames.skip(frames.getInt());
      int to = frames.position();
      agent.expect(one.wrap(input, from, to - from));
      for (frames.rewind(from); frames.position() < to; ) agent.onMessage(this, frames.getSized(one));
    }
    stop(1);
    start();
    agent.endTurn();
    stop(3);
    sweep();
  }

  void feed(Socket socket, Encoder bytes, int phase) {
    int size = bytes.size();
    System.arraycopy(bytes.array(), 0, input, 0, size);
    bytes.clear();
    start();
    for (int at = 0; at < size; at = view.offset() + view.length()) socket.listener.onMessage(view.wrap(input, at, size), now);
    stop(phase);
  }

  void start() { allocated -= threads.getCurrentThreadAllocatedBytes(); began = System.nanoTime(); }
  void stop(int phase) { nanos[phase] += System.nanoTime() - began; allocated += threads.getCurrentThreadAllocatedBytes(); }
  void sweep() { for (int i = 0; i < SWEPT_LINES; i++) swept[(int) (sweep += 8) & swept.length - 1]++; }

  MessageWriter request(Host host) {
    int kind = random.nextInt(100);
    Command command = kind < airs ? Command.AUTHENTICATION_INFORMATION : kind < airs + ulrs ? Command.UPDATE_LOCATION : Command.SEND_ROUTING_INFO_FOR_SM;
    int subscriber = 100_000_000 + random.nextInt(40_000_000), plmn = realm.equals(REALM) ? 0x00f110 : 0x62f220;
    var out = new MessageWriter().beginRequest(command, ++ids, ids).putText(Avp.SESSION_ID, host.name() + ";1700000000;" + (1_000_000_000 + ids))
        .putApplication(command.application()).putNoStateMaintained().putOctets(Avp.ORIGIN_HOST, host.nameOctets())
        .putOctets(Avp.ORIGIN_REALM, host.realmOctets()).putText(Avp.DESTINATION_REALM, REALM);
    if (kind < airs) {
      out.putText(Avp.USER_NAME, "001010" + subscriber).beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
          .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, 1 + random.nextInt(3)).endGroup().putInt24(Avp.VISITED_PLMN_ID, plmn);
    } else if (kind < airs + ulrs) {
      out.putText(Avp.USER_NAME, "001010" + subscriber).beginGroup(Avp.TERMINAL_INFORMATION).putText(Avp.IMEI, "35000" + subscriber)
          .putText(Avp.SOFTWARE_VERSION, "01").endGroup().putInt32(Avp.RAT_TYPE, 1004).putInt32(Avp.ULR_FLAGS, 0x22)
          .putInt24(Avp.VISITED_PLMN_ID, plmn).putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "997000000002");
    } else {
      out.putTbcd(Avp.MSISDN, "999" + subscriber).putTbcd(Avp.SC_ADDRESS, "997000000001");
    }
    if (relay) {
      out.beginGroup(Avp.OC_SUPPORTED_FEATURES).putInt64(Avp.OC_FEATURE_VECTOR, 1).endGroup().putOctets(Avp.ROUTE_RECORD, host.nameOctets())
          .beginGroup(Avp.PROXY_INFO).putText(Avp.PROXY_HOST, "dra." + realm).putText(Avp.PROXY_STATE, "" + ids).endGroup();
    }
    return out.end();
  }

  void readAnswers(Socket socket) {
    var message = new Message();
    for (int at = 0; at < socket.sent.size(); at += message.length()) {
      if (message.wrap(socket.sent.array(), at).isRequest()) {
        AvpReader to = message.avps();
        String host = to.find(Avp.DESTINATION_HOST) ? to.text() : "any";
        var out = Envelope.of(message).beginAnswer(new MessageWriter(), Result.SUCCESS).putNoStateMaintained()
            .putText(Avp.ORIGIN_HOST, host).putText(Avp.ORIGIN_REALM, realm).end();
        socket.answers.putRaw(out.array(), 0, out.length());
      } else if (Result.of(message).isSuccess()) served++;
      else refused++;
    }
    socket.sent.clear();
  }

  /** The shard takes 128 calls a step. */
  void serve() {
    for (var in = new Decoder(calls.array(), 0, calls.size()); in.remaining() > 0; ) {
      Decoder one = in.getSized();
      if (one.array()[one.position()] != -1 && ToNode.decode(one) instanceof ToNode.Call call) queue.add(call);
    }
    calls.clear();
    Encoder soon = replies[(int) step + 1 & 255], later = replies[(int) step + FAR & 255];
    for (int left = step % 500 < HITCH ? 0 : 128; left > 0 && !queue.isEmpty(); left--) {
      ToNode.Call call = queue.remove();
      int other = random.nextInt(hosts.length);
      switch (call.request()) {
        case Request.Authenticate air -> soon.putSized(new ToAgent.Reply(call.id(), new Answer.Vectors(vectors, 0, 72 * air.eutranVectors(), 0, 0, 0, 1)));
        case Request.FindNumber find -> soon.putSized(new ToAgent.Reply(call.id(), new Answer.Claim(1001010100000000L + other, 1)));
        case Request.RouteSms srr -> later.putSized(new ToAgent.Reply(call.id(), new Answer.SmsRoute(srr.imsi(), srr.msisdn(), hosts[other].asMme(1997000000002L), Absence.UNEXPLAINED, 1)));
        case Request.UpdateLocation ulr -> {
          later.putSized(new ToAgent.Reply(call.id(), new Answer.Registered(new Subscription(1999100000000L + other, false, true, profile, List.of(), 0))));
          if (random.nextInt(4) > 0) later.putSized(new ToAgent.Deliver(0, step, sockets.get(other % sockets.size()).id, now + 4000 * STEP, ulr.imsi(), relay ? hosts[other] : null, new Notice.Cancel(false)));
        }
        default -> soon.putSized(new ToAgent.Reply(call.id(), Answer.DONE));
      }
    }
  }

  void tell(ToAgent message) { agent.onMessage(this, new Decoder(Encoder.bytesOf(message))); }
  public Endpoint peer() { return SHARD; }
  static final Endpoint SHARD = new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
  public void send(Encodable message) { calls.putSized(message); }
  public Encoder begin() { return calls.beginFrame(); }
  public void end(Encoder begun) { calls.endFrame(); }
  public boolean isWritable() { return true; }
  public void close() {}
}
