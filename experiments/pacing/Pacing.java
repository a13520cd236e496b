import io.kestrel.transport.Reactor;
import io.kestrel.transport.link.Complaints;
import io.kestrel.transport.link.LinkSettings;
import io.kestrel.transport.link.LinkTls;
import io.kestrel.transport.link.Links;
import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import java.lang.management.ManagementFactory;
import org.HdrHistogram.Recorder;

// What a reactor's pace costs and saves. Four callers send 100-byte messages to four echoes over
// real links, at random moments. Run it in a host folder that `hss init` made for a-node1:
//   java -cp 'LIB/*' Pacing.java PACE_MICROS CALLS_PER_SECOND
// LIB is release 0.6.0's: later reactors have no pace.

static final int THREADS = 4;
static final long SECOND_NANOS = 1_000_000_000;
static final byte[] PADDING = new byte[88];
static final Recorder WAITS = new Recorder(2);

void main(String[] args) throws Exception {
  Duration pace = Duration.ofNanos(1000 * Long.parseLong(args[0]));
  int rate = Integer.parseInt(args[1]);
  LinkTls tls =
      LinkTls.load(endpoint(0), Path.of("ca.pem"), Path.of("a-node1.pem"), Path.of("a-node1-key.pem"));
  var settings = new LinkSettings(1, SECOND_NANOS, () -> tls, _ -> true, new Complaints(IO::println));
  Map<Endpoint, InetSocketAddress> echoes = new HashMap<>();
  List<End> callers = new ArrayList<>();
  for (int i = 0; i < 2 * THREADS; i++) {
    End end = new End(new Reactor("reactor", pace), i < THREADS, new CopyOnWriteArrayList<>());
    Links links = Links.start(end.reactor, end, endpoint(i), settings);
    if (end.echoes) {
      echoes.put(endpoint(i), links.listen(new InetSocketAddress("127.0.0.1", 0)));
    } else {
      links.dial(echoes);
      callers.add(end);
    }
  }
  while (callers.stream().anyMatch(caller -> caller.links.size() < THREADS)) {
    Thread.sleep(10);
  }
  offer(callers, rate, 4);
  WAITS.reset();
  long before = reactorCpuNanos();
  offer(callers, rate, 4);
  var waits = WAITS.getIntervalHistogram();
  System.out.printf(
      "pace %s us, %d calls/s: %.2f us of CPU a call, p50 %d us, p99 %d us%n",
      args[0],
      rate,
      (reactorCpuNanos() - before) / 1000.0 / waits.getTotalCount(),
      waits.getValueAtPercentile(50) / 1000,
      waits.getValueAtPercentile(99) / 1000);
  System.exit(0);
}

void offer(List<End> callers, int rate, int seconds) {
  var random = new SplittableRandom(1);
  long dueNanos = System.nanoTime();
  for (int i = 0; i < rate * seconds; i++) {
    dueNanos += (long) (random.nextExponential() * SECOND_NANOS / rate);
    while (System.nanoTime() < dueNanos) {
      Thread.onSpinWait();
    }
    End caller = callers.get(random.nextInt(THREADS));
    Link link = caller.links.get(random.nextInt(THREADS));
    long sentNanos = dueNanos;
    caller.reactor.execute(() -> send(link, sentNanos));
  }
}

static void send(Link link, long sentNanos) {
  link.send(out -> out.putLong(sentNanos).putBytes(PADDING));
}

static Endpoint endpoint(int thread) {
  return new Endpoint(Endpoint.Role.NODE, 0, 1, thread);
}

long reactorCpuNanos() {
  return Thread.getAllStackTraces().keySet().stream()
      .filter(thread -> thread.getName().equals("reactor"))
      .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
      .sum();
}

record End(Reactor reactor, boolean echoes, List<Link> links) implements Core {
  public void onOpen(Link link) {
    links.add(link);
  }

  public void onMessage(Link link, Decoder message) {
    if (echoes) {
      send(link, message.getLong());
    } else {
      WAITS.recordValue(System.nanoTime() - message.getLong());
    }
  }

  public void setTime(long nowNanos) {}

  public void onClose(Link link) {}

  public void endTurn() {}
}
