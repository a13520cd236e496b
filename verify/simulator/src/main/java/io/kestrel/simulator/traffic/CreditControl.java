package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway and two servers, each connected at one site, which speak Gx through the agents. They
 * check what a relay owes them (RFC 6733 5.5.4 and 6.1) through every fault.
 */
public final class CreditControl {
  public static final String GATEWAY = "pgw." + AgentHost.GX_DOMAIN;

  private static final int REQUEST_AND_PROXIABLE = 0xc0;
  private static final int CREDIT_CONTROL = 272;
  private static final int MOST_COPIES = 3;

  /** Longer than any run, so a request ends only by its answer or with its connection. */
  private static final long FOR_EVER_NANOS = 10_000 * SECOND;

  /** One request, and what became of it. */
  public static final class Call {
    private final String from;
    private final String to;
    private final List<String> receivers = new ArrayList<>();
    private int originals;
    private boolean ended;
    private Result result = Result.NONE;
    private String answeredBy = "";

    private Call(String from, String to) {
      this.from = from;
      this.to = to;
    }

    public boolean hasEnded() {
      return ended;
    }

    public Result result() {
      return result;
    }

    public String answeredBy() {
      return answeredBy;
    }
  }

  private final World world;
  private final Cluster cluster;
  private final Map<String, Port> ports = new LinkedHashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private boolean playing;

  /** The gateway is at this site, and the servers are at the next two. */
  public CreditControl(World world, Cluster cluster, int gatewaySite) {
    this.world = world;
    this.cluster = cluster;
    for (String host : Stream.concat(Stream.of(GATEWAY), AgentHost.GX_SERVERS.stream()).toList()) {
      AgentHost agent = cluster.firstAgent((gatewaySite + ports.size()) % Endpoint.SITES);
      Port port = new Port(world, host, AgentHost.GX, List.of(agent));
      port.serve(host, request -> onRequest(host, request));
      ports.put(host, port);
    }
  }

  public Port port(String host) {
    return Objects.requireNonNull(ports.get(host));
  }

  public boolean isConnected() {
    return ports.values().stream().allMatch(Port::isConnected);
  }

  public boolean isIdle() {
    return calls.stream().allMatch(Call::hasEnded);
  }

  /** Begins sessions, goes on with them and asks back, while servers come and go. */
  public void play() {
    playing = true;
    step();
  }

  public void stop() {
    playing = false;
  }

  /** With an empty {@code to}, the route chooses. */
  public Call send(String from, String to) {
    var call = new Call(from, to);
    Leg leg = port(from).legTo(port(from).sites().getFirst());
    call.ended = leg == null;
    if (leg != null) {
      int number = calls.size();
      calls.add(call);
      leg.request(request(call, number), FOR_EVER_NANOS, answer -> onAnswer(call, number, answer));
    }
    return call;
  }

  private void step() {
    if (!playing) {
      return;
    }
    String server = world.pick(AgentHost.GX_SERVERS);
    switch (world.between(0, 3)) {
      case 0 -> send(GATEWAY, server);
      case 1 -> send(server, GATEWAY);
      default -> send(GATEWAY, "");
    }
    if (world.chance(0.01)) {
      port(server).setAway(true);
      world.after(world.roughly(MS, SECOND), () -> port(server).setAway(false));
    }
    world.after(world.roughly(MS, 100 * MS), this::step);
  }

  private Result onRequest(String host, Message request) {
    Call call = calls.get(request.endToEndId());
    call.receivers.add(host);
    call.originals += request.isRetransmitted() ? 0 : 1;
    require(call.originals <= 1, "a second copy lacks the T flag", call);
    require(call.receivers.size() <= MOST_COPIES, "there are too many copies", call);
    require(
        call.to.isEmpty() ? !host.equals(GATEWAY) : host.equals(call.to), "it went astray", call);
    AvpReader records = request.avps();
    require(
        records.find(Avp.ROUTE_RECORD)
            && records.text().equals(call.from)
            && !records.find(Avp.ROUTE_RECORD),
        "the agents do not record themselves as one hop",
        call);
    cluster.tally().add(request.isRetransmitted() ? "relayed: failovers" : "relayed: requests", 1);
    return Result.SUCCESS;
  }

  private static void onAnswer(Call call, int number, @Nullable Message answer) {
    call.ended = true;
    if (answer != null) {
      call.result = Result.of(answer);
      call.answeredBy = answer.avps().require(Avp.ORIGIN_HOST).text();
      require(answer.endToEndId() == number, "it got another's answer", call);
      require(
          call.result.isSuccess()
              ? call.receivers.contains(call.answeredBy)
              : call.result.equals(Result.UNABLE_TO_DELIVER),
          "it got " + call.result + " from " + call.answeredBy,
          call);
    }
  }

  private static byte[] request(Call call, int number) {
    byte[] header =
        ByteBuffer.allocate(Message.HEADER_BYTES)
            .putInt(0)
            .putInt(REQUEST_AND_PROXIABLE << 24 | CREDIT_CONTROL)
            .putInt(AgentHost.GX)
            .putInt(0)
            .putInt(number)
            .array();
    MessageWriter out =
        new MessageWriter()
            .beginLike(new Message().wrap(header, 0), 0)
            .putText(Avp.SESSION_ID, "gx;" + number);
    Messages.putOrigin(out, call.from).putText(Avp.DESTINATION_REALM, AgentHost.GX_DOMAIN);
    return (call.to.isEmpty() ? out : out.putText(Avp.DESTINATION_HOST, call.to)).end().toBytes();
  }

  private static void require(boolean holds, String otherwise, Call call) {
    if (!holds) {
      throw new Violation(
          "RELAY %s: a request from %s for '%s' reached %s"
              .formatted(otherwise, call.from, call.to, call.receivers));
    }
  }
}
