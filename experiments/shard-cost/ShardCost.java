import io.kestrel.codec.*;
import io.kestrel.node.*;
import io.kestrel.protocol.*;
import io.kestrel.store.*;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * Times the logic of two shards beside a dead site, with no socket, disk or agent. Time is virtual,
 * so each turn has the same work however fast the code is. Between turns the cache is swept, as an
 * agent and its sockets would. See journal/log-unit.md.
 */
public final class ShardCost {
  static final int PARTITIONS = Integer.getInteger("partitions", 64);
  static final int SUBSCRIBERS = Integer.getInteger("subscribers", 1_000_000);
  static final long TURN_NANOS = Integer.getInteger("turnMicros", 2000) * 1000L;

  // What one of eight threads gets in a millisecond, at ten times the peak.
  static final double AIRS = Double.parseDouble(System.getProperty("air", "75"));
  static final double ULRS = Double.parseDouble(System.getProperty("ulr", "31.25"));
  static final double SRRS = Double.parseDouble(System.getProperty("srr", "12.5"));

  /** A connection that leads to a second host keeps no order. */
  static final boolean RELAYED = Boolean.getBoolean("relayed");

  static final int MMES_A_SITE = 100;
  static final long WAN_NANOS = 30_000_000;
  static final long SECOND = 1_000_000_000;
  static final long FIRST_IMSI = 1_001_010_000_000_000L;
  static final long FIRST_MSISDN = 1_999_000_000_000L;
  static final byte[] NO_AUTS = {};
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final List<ServiceCentre> CENTRE = List.of(new Host("smsc.test", "test").asCentre(1999));

  static final SplittableRandom random = new SplittableRandom(1);
  static final List<Site> sites = new ArrayList<>();
  static final long[] sweep = new long[Integer.getInteger("sweepKiB", 512) * 128];
  static long now = SECOND;
  static long spentNanos;
  static long allocated;
  static long refused;
  static long cancels;
  static long sentBytes;

  record Batch(long dueNanos, Encoder bytes) {}

  /** A shard's end of a link. */
  static final class End implements Link {
    final Endpoint peer;
    final ArrayDeque<Batch> arriving = new ArrayDeque<>();
    final ArrayDeque<Encoder> spare = new ArrayDeque<>();
    final Encoder sent = new Encoder();
    final Encoder received = new Encoder();
    End far;
    int begunAt;

    End(Endpoint peer) {
      this.peer = peer;
    }

    public Endpoint peer() {
      return peer;
    }

    public void send(Encodable message) {
      sent.putSized(message);
    }

    public Encoder begin() {
      begunAt = sent.beginSized();
      return sent;
    }

    public void end(Encoder out) {
      sent.endSized(begunAt);
    }

    public boolean isWritable() {
      return true;
    }

    public void close() {}

    void post() {
      Encoder copy = spare.isEmpty() ? new Encoder() : spare.pop();
      copy.clear();
      far.arriving.add(new Batch(now + WAN_NANOS, copy.putRaw(sent.array(), 0, sent.size())));
      sentBytes += sent.size();
      sent.clear();
    }

    void fetch() {
      while (!arriving.isEmpty() && arriving.peek().dueNanos <= now) {
        Encoder bytes = arriving.remove().bytes;
        received.putRaw(bytes.array(), 0, bytes.size());
        far.spare.push(bytes);
      }
    }

    void deliver(Shard shard) {
      var message = new Decoder();
      for (var all = new Decoder(received.array(), 0, received.size()); all.remaining() > 0; ) {
        shard.onMessage(this, all.getSized(message));
      }
      received.clear();
    }
  }

  static final class Site {
    final int number;
    final Endpoint self;
    final Shard shard;
    final End agent;
    final List<End> neighbours = new ArrayList<>();
    final ArrayDeque<Runnable> diskJobs = new ArrayDeque<>();
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    final ServingNode[] mmes = new ServingNode[MMES_A_SITE];
    long calls;
    long heartbeatNanos;

    Site(int number, Topology topology) {
      this.number = number;
      self = topology.endpoints().get(number);
      var keys = new Keyring(new byte[Keyring.KEY_BYTES], List.of());
      var disk = new NoDisk();
      var store =
          new Store(disk, disk, keys, random.split(), diskJobs::add, diskJobs::add, tasks::add);
      Tuning tuning = Tuning.DEFAULT.suspendingAfter(2 * SECOND);
      var settings = new ShardSettings(self, topology, Timings.DEFAULT, () -> true, tuning, Release.CURRENT);
      shard = new Shard(settings, store, random.split(), _ -> {});
      shard.setTime(now);
      agent = new End(new Endpoint(Endpoint.Role.AGENT, number, 1, 0));
      shard.onOpen(agent);
      agent.received.putSized(new ToNode.Heartbeat(now));
      for (int i = 0; i < mmes.length; i++) {
        String realm = "epc.mnc001.mcc001.3gppnetwork.org";
        mmes[i] = new Host("mme" + connection(i) + "." + realm, realm).asMme(19_000 + i);
        agent.received.putSized(new ToNode.Reaches(connection(i), mmes[i].host().key()));
        if (RELAYED) {
          agent.received.putSized(new ToNode.Reaches(connection(i), 1000 + connection(i)));
        }
      }
    }

    long connection(int mme) {
      return 1 + number * MMES_A_SITE + mme;
    }

    void call(Request request) {
      agent.received.putSized(new ToNode.Call(++calls, now, request));
    }

    void register(int subscriber) {
      int mme = random.nextInt(mmes.length);
      call(
          new Request.UpdateLocation(
              FIRST_IMSI + subscriber, mmes[mme], random.nextLong(), connection(mme), false, 0, 0));
    }

    /** Returns how many requests it has made. */
    int offer() {
      double all = AIRS + ULRS + SRRS;
      int count = (int) (all * TURN_NANOS / 1e6 + random.nextDouble());
      for (int i = 0; i < count; i++) {
        int who = random.nextInt(SUBSCRIBERS);
        double kind = random.nextDouble(all);
        if (kind < AIRS) {
          long host = mmes[random.nextInt(mmes.length)].host().key();
          call(new Request.Authenticate(FIRST_IMSI + who, host, 0xf110, 2, 0, NO_AUTS));
        } else if (kind < AIRS + ULRS) {
          register(who);
        } else {
          call(new Request.FindNumber(FIRST_MSISDN + random.nextInt(SUBSCRIBERS), false));
          call(new Request.RouteSms(FIRST_IMSI + who, FIRST_MSISDN + who, CENTRE, false));
        }
      }
      return count;
    }

    void turn() {
      if (now - heartbeatNanos >= Timings.DEFAULT.heartbeatNanos()) {
        heartbeatNanos = now;
        agent.received.putSized(new ToNode.Heartbeat(now));
      }
      neighbours.forEach(End::fetch);
      allocated -= THREADS.getCurrentThreadAllocatedBytes();
      spentNanos -= System.nanoTime();
      timed();
      spentNanos += System.nanoTime();
      allocated += THREADS.getCurrentThreadAllocatedBytes();
      neighbours.forEach(End::post);
      run(diskJobs);
      readAnswers();
    }

    void timed() {
      shard.setTime(now);
      for (int i = 0; i < neighbours.size(); i++) {
        neighbours.get(i).deliver(shard);
      }
      run(tasks);
      agent.deliver(shard);
      shard.endTurn();
    }

    void readAnswers() {
      var one = new Decoder();
      for (var all = new Decoder(agent.sent.array(), 0, agent.sent.size()); all.remaining() > 0; ) {
        all.getSized(one);
        int tag = one.array()[one.position()];
        switch (tag == 3 || tag == 4 ? ToAgent.decode(one) : null) {
          case ToAgent.Reply reply -> refused += reply.answer() instanceof Answer.Refused ? 1 : 0;
          case ToAgent.Deliver copy -> {
            cancels++;
            agent.received.putSized(copy.ended(CopyOutcome.ACCEPTED));
          }
          case null, default -> {}
        }
      }
      agent.sent.clear();
    }
  }

  static final class NoDisk implements Folder, Folder.Output, Witness {
    public List<String> list() {
      return List.of();
    }

    public Output create(String name, int reserveBytes) {
      return this;
    }

    public Editor edit(String name) {
      throw new UnsupportedOperationException("there is no spool");
    }

    public InputStream read(String name) {
      return InputStream.nullInputStream();
    }

    public boolean isFull() {
      return false;
    }

    public long freeBytes() {
      return 1L << 40;
    }

    public long get(Slot slot) {
      return 0;
    }

    public long note(int index) {
      return 0;
    }

    public void sync(String name) {}

    public void rename(String from, String to) {}

    public void link(String name, String second) {}

    public void delete(String name) {}

    public void syncNames() {}

    public void append(byte[] bytes, int length) {}

    public void sync() {}

    public void overwrite(byte[] bytes) {}

    public void close() {}

    public void set(Slot slot, long value) {}

    public void setNote(int index, long value) {}
  }

  static void run(ArrayDeque<Runnable> queue) {
    while (!queue.isEmpty()) {
      queue.remove().run();
    }
  }

  static void idle(long nanos) {
    for (long end = now + nanos; now < end; now += TURN_NANOS) {
      sites.forEach(Site::turn);
    }
  }

  static void found() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int site = 0; site < 3; site++) {
      nodes.add(new Topology.Node(site, 1, 1, false));
    }
    for (int number = 0; number < 3; number++) {
      var site = new Site(number, new Topology(PARTITIONS, nodes));
      for (Site other : sites) {
        var near = new End(other.self);
        near.far = new End(site.self);
        near.far.far = near;
        site.neighbours.add(near);
        other.neighbours.add(near.far);
        site.shard.onOpen(near);
        other.shard.onOpen(near.far);
      }
      sites.add(site);
    }
    idle(5 * SECOND);
    sites.removeFirst();
    sites.forEach(site -> site.shard.onClose(site.neighbours.removeFirst()));
    idle(5 * SECOND);
  }

  static void provision() {
    for (int pass = 0; pass < 2; pass++) {
      for (int i = 0; i < SUBSCRIBERS; i++) {
        Site site = sites.get(i % 2);
        if (pass == 0) {
          byte[] keys = new byte[Subscriber.KEYS_BYTES];
          random.nextBytes(keys);
          long imsi = FIRST_IMSI + i;
          String profile = Profile.DEFAULT.name();
          var one =
              new Subscriber(imsi, FIRST_MSISDN + i, keys, 0x8000, 0, profile, false, List.of());
          site.call(new Provision.ClaimNumber(FIRST_MSISDN + i, imsi, 0));
          site.call(new Provision.Put(one, 0));
        } else {
          site.register(i);
        }
        if (i % Math.min(TURN_NANOS / 2000, TURN_NANOS * PARTITIONS / 80_000) == 0) {
          idle(TURN_NANOS);
        }
      }
      idle(SECOND);
    }
  }

  /** Plays a tenth of a second, and returns the requests. */
  static long play() {
    long requests = 0;
    for (long end = now + SECOND / 10; now < end; now += TURN_NANOS) {
      for (Site site : sites) {
        for (int i = 0; i < sweep.length; i += 8) {
          sweep[i]++;
        }
        requests += site.offer();
        site.turn();
      }
    }
    return requests;
  }

  public static void prepare() {
    found();
    provision();
    for (int i = 0; i < 40; i++) {
      play();
    }
  }

  /** Nanoseconds, requests, garbage, bytes between sites, cancels, and refusals since the start. */
  public static long[] measure() {
    spentNanos = allocated = cancels = sentBytes = 0;
    long requests = play();
    return new long[] {spentNanos, requests, allocated, sentBytes, cancels, refused};
  }
}
