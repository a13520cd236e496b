package io.kestrel.system;

import io.kestrel.admin.AdminServer;
import io.kestrel.admin.AdminSettings;
import io.kestrel.admin.access.AuditPlace;
import io.kestrel.admin.access.Token;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.ClusterLevel;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.operator.transfer.ImportCommand;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import picocli.CommandLine;

/** A real admin server before a played node, for moments that a lab cannot be made to hit. */
final class PlayedCluster implements AutoCloseable {
  static final String TOKEN = "writer";
  static final String READ_TOKEN = "reader";
  static final Topology TOPOLOGY =
      new Topology(
          2,
          IntStream.range(0, Endpoint.SITES)
              .mapToObj(site -> new Topology.Node(site, 1, 1, false))
              .toList());

  final Map<Long, SubscriberState> subscribers = new ConcurrentHashMap<>();
  final Map<String, Profile> profiles = new ConcurrentHashMap<>(Map.of("default", Profile.DEFAULT));

  /** The rest of the catalogue. */
  final List<Item> items = new CopyOnWriteArrayList<>();

  /** How many more reads are answered as busy. */
  final AtomicInteger refusedReads = new AtomicInteger();

  final AtomicInteger refusedProfileReads = new AtomicInteger();

  /** Runs on the client's thread, once a request has been answered. */
  volatile Consumer<Request> afterAnswer = _ -> {};

  private final Map<Integer, Surcharge> surcharges = new ConcurrentHashMap<>();
  private final Map<Long, Answer.Claim> claims = new ConcurrentHashMap<>();
  private final NodeClient client = new NodeClient(0, TOPOLOGY, Timings.DEFAULT);
  private final ScheduledExecutorService reactor = Executors.newSingleThreadScheduledExecutor();
  private final AdminServer server;
  private final String scheme;

  PlayedCluster(Path folder) throws IOException {
    this(folder, Optional.empty(), Optional.empty());
  }

  PlayedCluster(Path folder, Optional<SSLContext> tls, Optional<Path> backupKey)
      throws IOException {
    scheme = tls.isPresent() ? "https" : "http";
    var node = new Node();
    client.raiseLevel(Level.V7);
    client.onOpen(node);
    for (int partition = 0; partition < TOPOLOGY.partitions(); partition++) {
      node.say(new ToAgent.Hosting(partition, 1, Readiness.SERVING));
    }
    node.turn();
    var _ = reactor.scheduleWithFixedDelay(node::turn, 0, 1, TimeUnit.MILLISECONDS);
    var settings =
        new AdminSettings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            tls,
            List.of(new Token("crm", TOKEN, true), new Token("noc", READ_TOKEN, false)),
            List.of("a", "b", "c"),
            0,
            TOPOLOGY,
            new AuditPlace(folder.resolve("audit.log"), 1 << 30, 1),
            backupKey);
    server = new AdminServer(settings, reactor, client, List.of());
  }

  String admin() {
    return scheme + "://127.0.0.1:" + server.port();
  }

  /** Writes a record on whatever version it has. */
  Answer.Stored store(Subscriber subscriber) {
    int version = version(subscriber.imsi()) + 1;
    subscribers.put(
        subscriber.imsi(),
        new SubscriberState(
            subscriber, version, List.of(), 0, false, 1, List.of(), List.of(), Activity.NONE));
    return new Answer.Stored(version, version == 1);
  }

  /** A waiver that loses all of one partition's subscribers, and raises its surcharge alone. */
  void waive(int partition) {
    subscribers.keySet().removeIf(imsi -> TOPOLOGY.partitionOf(imsi) == partition);
    surcharges.put(partition, surcharges.getOrDefault(partition, Surcharge.NONE).plus(1 << 20));
  }

  /** A mark that is drawn at random fits one of a test's SQNs now and then. */
  void setSqnMark(long drawn) {
    claims.put(1L, new Answer.Claim(drawn, 1));
  }

  void finalizeUpgrade() {
    CompletableFuture.runAsync(() -> client.raiseLevel(Level.LATEST), reactor).join();
  }

  /** Another cluster, with the same master key. */
  void foundAnew() {
    subscribers.clear();
    claims.clear();
  }

  /** Runs {@code hss import} in this process, and returns its exit status. */
  int runImport(Path file, Writer printed, String... options) throws IOException {
    Path token = Files.writeString(file.resolveSibling("token"), TOKEN);
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-------"));
    List<String> words = new ArrayList<>(List.of(options));
    words.addAll(
        List.of("--admin=" + admin(), "--token-file=" + token, "--rate=0", file.toString()));
    var out = new PrintWriter(printed, true);
    return new CommandLine(new ImportCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(out)
        .setErr(out)
        .execute(words.toArray(String[]::new));
  }

  @Override
  public void close() throws IOException {
    server.close();
    reactor.close();
  }

  private int version(long imsi) {
    SubscriberState stored = subscribers.get(imsi);
    return stored == null ? 0 : stored.version();
  }

  private Answer serve(Request request) {
    return switch (request) {
      case Maintenance.GetStatus _ ->
          new Answer.Status(List.of(), List.of(new Counter("master_key_id", 1)), List.of());
      case Maintenance.GetSurcharge(int partition, _) ->
          new Answer.Surcharged(surcharges.getOrDefault(partition, Surcharge.NONE));
      case Provision.GetItems _ when refusedProfileReads.getAndDecrement() > 0 ->
          Refusal.BUSY.answer();
      case Provision.GetItems _ ->
          new Answer.Items(Stream.concat(profiles.values().stream(), items.stream()).toList());
      case Request.FindNumber find ->
          claims.getOrDefault(find.msisdn(), new Answer.Claim(Digits.NONE, 0));
      case Provision.ClaimNumber(long key, long claimant, _, _) ->
          claims.computeIfAbsent(key, _ -> new Answer.Claim(claimant, 1));
      case Provision.Get _ when refusedReads.getAndDecrement() > 0 -> Refusal.BUSY.answer();
      case Provision.Get get -> {
        SubscriberState stored = subscribers.get(get.imsi());
        yield stored == null ? new Answer.Missing(0) : new Answer.Found(stored);
      }
      case Provision.Put put ->
          put.expectedVersion() == version(put.subscriber().imsi())
              ? store(put.subscriber())
              : Refusal.CONFLICT.answer();
      case Provision.Announce _ -> Answer.DONE;
      case Provision.DateWrite _ -> new Answer.Dated(1);
      default -> Refusal.NOT_HERE.answer();
    };
  }

  private final class Node implements Link {
    private final Queue<ToNode.Call> calls = new ArrayDeque<>();
    private final ClusterLevel level = new ClusterLevel(_ -> {});

    void turn() {
      client.setTime(client.nowNanos() + 10_000_000);
      say(new ToAgent.Heartbeat(client.nowNanos(), true));
      for (ToNode.Call call; (call = calls.poll()) != null; ) {
        say(new ToAgent.Reply(call.id(), serve(call.request())));
        afterAnswer.accept(call.request());
      }
      client.endTurn();
    }

    void say(ToAgent message) {
      client.onMessage(this, new Decoder(Encoder.bytesOf(message)));
    }

    @Override
    public Endpoint peer() {
      return new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
    }

    @Override
    public void send(Encodable message) {
      var in = new Decoder(Encoder.bytesOf(message));
      if (!level.onMessage(in) && ToNode.decode(in) instanceof ToNode.Call call) {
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
}
