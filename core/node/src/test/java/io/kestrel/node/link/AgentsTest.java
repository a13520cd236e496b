package io.kestrel.node.link;

import static io.kestrel.protocol.ToNode.Reaches.ANY_HOST;
import static io.kestrel.protocol.ToNode.Reaches.MAY_RELAY;
import static io.kestrel.protocol.ToNode.Reaches.NO_S6A;
import static io.kestrel.protocol.ToNode.Reaches.NO_S6C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.ToNode.Tried.Fate;
import io.kestrel.state.notice.Owed.Kind;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AgentsTest implements Link {
  private static final long MME = 100;
  private static final long DRA1 = 101;
  private static final long DRA2 = 102;
  private static final long WINNER = 103;

  private final Context context =
      new Context(
          new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, new SplittableRandom(1));
  private final Agents agents = new Agents(context);

  @BeforeEach
  void open() {
    agents.onOpen(this);
    agents.onHeartbeat(this, new ToNode.Heartbeat(0));
  }

  @Test
  void aRelayThatHasLostAHostGivesWayWithAllItsConnections() {
    connect(1, DRA1, ANY_HOST, MME);
    connect(2, DRA1, ANY_HOST, MME);
    connect(3, DRA2, ANY_HOST);
    assertThat(toward(0)).isIn(route(1), route(2));
    agents.onTried(new ToNode.Tried(1, MME, Fate.MISSED));
    assertThat(toward(0)).isEqualTo(route(3));
    agents.onTried(new ToNode.Tried(3, MME, Fate.MISSED));
    assertThat(toward(0)).as("the oldest failure").isEqualTo(route(2));
    connect(4, MME);
    assertThat(toward(1)).isEqualTo(route(4));
  }

  @Test
  void firstCopiesLeaveARelayOnlyForOneBehindWhichTheHostWasHeard() {
    connect(1, DRA1, ANY_HOST, MME);
    connect(2, DRA2, ANY_HOST);
    agents.onTried(new ToNode.Tried(1, MME, Fate.MISSED));
    assertThat(agents.hasMovedFrom(route(1), MME, Kind.CANCEL)).isFalse();
    connect(2, MME);
    assertThat(agents.hasMovedFrom(route(1), MME, Kind.CANCEL)).isTrue();
    agents.onTried(new ToNode.Tried(1, MME, Fate.REACHED));
    assertThat(agents.hasMovedFrom(route(1), MME, Kind.CANCEL)).isFalse();
  }

  @Test
  void aPeerThatHasCarriedAHostIsStillARelayAfterItReconnectsUnlessItLostTheRole() {
    connect(1, DRA2, MAY_RELAY);
    connect(2, DRA1, MAY_RELAY, MME);
    agents.onDisconnected(2);
    connect(3, DRA1);
    assertThat(toward(0)).isNull();
    connect(4, DRA1, MAY_RELAY);
    assertThat(toward(0)).isEqualTo(route(4));
  }

  @Test
  void aHostThatHasJustLeftMayReturnBeforeAStrangeRelayIsTried() {
    connect(1, MME);
    connect(2, DRA2, ANY_HOST);
    agents.onDisconnected(1);
    assertThat(toward(0)).isNull();
    context.setTime(5_000_000_000L);
    assertThat(toward(0)).isEqualTo(route(2));
  }

  @Test
  void theRelayThatLastCarriedAHostComesBeforeAStrangeOne() {
    connect(1, DRA1, ANY_HOST);
    connect(2, DRA2, ANY_HOST);
    connect(3, DRA1, ANY_HOST, MME);
    agents.onDisconnected(3);
    assertThat(toward(0)).isEqualTo(route(1));
    assertThat(toward(1)).isEqualTo(route(1));
    agents.onTried(new ToNode.Tried(1, MME, Fate.MISSED));
    assertThat(toward(0)).isEqualTo(route(2));
  }

  @Test
  void aRelayThatMisdeliversIsNoWayUntilItHasCarriedTheHost() {
    connect(1, DRA1, ANY_HOST);
    connect(2, DRA1, ANY_HOST);
    agents.onTried(new ToNode.Tried(1, MME, Fate.UNFIT));
    assertThat(toward(0)).isNull();
    connect(2, MME);
    assertThat(toward(0)).isEqualTo(route(2));
  }

  @Test
  void aRelayIsKnownToStrayToAHostUntilItReachesTheRightOne() {
    connect(1, DRA1, ANY_HOST, MME);
    connect(2, DRA1, ANY_HOST);
    agents.onTried(new ToNode.Tried(1, MME, Fate.UNFIT, WINNER));
    assertThat(route(2).straysTo(WINNER, MME)).isTrue();
    assertThat(route(2).straysTo(DRA2, MME)).isFalse();
    agents.onTried(new ToNode.Tried(1, MME, Fate.REACHED));
    assertThat(route(2).straysTo(WINNER, MME)).isFalse();
  }

  @Test
  void anAlertTakesARelayOnlyIfNoOwnConnectionOffersS6c() {
    connect(1, MME, NO_S6C);
    connect(2, DRA1, ANY_HOST);
    assertThat(attempts(Kind.ALERT)).containsOnly(route(2));
    connect(3, MME);
    assertThat(attempts(Kind.ALERT)).containsOnly(route(3));
  }

  @Test
  void aConnectionWithoutS6aCarriesOnlyAlerts() {
    connect(1, MME, NO_S6A);
    assertThat(toward(0)).isNull();
    connect(2, DRA1, ANY_HOST, MME);
    assertThat(attempts(Kind.CANCEL)).containsOnly(route(2));
    assertThat(agents.toward(MME, Kind.ALERT, 0)).isEqualTo(route(1));
  }

  private Agents.@Nullable Route toward(int attempt) {
    return agents.toward(MME, Kind.CANCEL, attempt);
  }

  private List<Agents.Route> attempts(Kind kind) {
    return IntStream.range(0, 8)
        .mapToObj(i -> Objects.requireNonNull(agents.toward(MME, kind, i)))
        .toList();
  }

  private void connect(long connection, long... hostKeys) {
    for (long hostKey : hostKeys) {
      agents.onReaches(this, new ToNode.Reaches(connection, hostKey));
    }
  }

  private Agents.Route route(long connection) {
    return Objects.requireNonNull(agents.route(agents.routeOf(connection)));
  }

  @Override
  public Endpoint peer() {
    return new Endpoint(Endpoint.Role.AGENT, 0, 1, 0);
  }

  @Override
  public void send(Encodable message) {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}
}
