package io.kestrel.agent.migration;

import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.agent.roster.Roster;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Request.RoutedUlr.Timing;
import io.kestrel.protocol.ServiceCentre;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one thread has seen of the registrations at the HSS that we replace. The Reset of a range
 * that has moved must reach their MMEs, in that HSS's name (TS 29.272 5.2.4.1.2).
 */
public final class Migration implements RelayListener {
  private static final int MAX_MMES = 4096;
  private static final int MAX_NAMES = 64;

  /**
   * A copy for another thread.
   *
   * @param answered the names in which ULRs were answered
   * @param configured the peers that may have answered before this process started
   * @param routed the ranges that another HSS has now
   */
  public record Seen(
      List<Host> mmes, List<Host> answered, List<Host> configured, List<ImsiRange> routed) {}

  private record Ulr(long imsi, Host mme, long arrivedNanos, long wallMillis) {}

  private final Set<Host> mmes = new LinkedHashSet<>();
  private final Set<Host> answered = new LinkedHashSet<>();

  /** How many of those the cluster has, or is being sent. It keeps them for every agent. */
  private int shared;

  private final FormerNumbers formerNumbers;
  private final Reports ulrs;
  private final RoutedTexts texts;
  private final Supplier<Roster> roster;
  private final LongSupplier wallMillis;
  private final Peers peers;
  private final NodeClient client;

  public Migration(
      Peers peers, NodeClient client, Supplier<Roster> roster, LongSupplier wallMillis) {
    this.roster = roster;
    this.wallMillis = wallMillis;
    this.client = client;
    this.peers = peers;
    formerNumbers = new FormerNumbers(peers, client);
    texts = new RoutedTexts(peers, client);
    ulrs = new Reports(client);
  }

  /** The first thread of a process speaks for its routes. */
  public void poll(long nowNanos, boolean isFirst) {
    if (isFirst) {
      roster.get().onRoutes(routed(), nowNanos);
    }
    ulrs.poll(nowNanos);
    texts.poll(nowNanos);
  }

  @Override
  public @Nullable Watcher onRouted(PeerLink link, Origin origin, Route route) {
    if (!route.isByImsi()) {
      return null;
    }
    if (!link.handler().registersSender()) {
      long address = link.handler().waitingAddress();
      return address == Digits.NONE
          ? null
          : watchText(link.fields().imsi(), new ServiceCentre(origin.host(), address));
    }
    if (mmes.size() < MAX_MMES) {
      mmes.add(origin.host());
    }
    var ulr =
        new Ulr(link.fields().imsi(), origin.host(), client.nowNanos(), wallMillis.getAsLong());
    return (ula, exit) -> onUla(ulr, ula, exit);
  }

  @Override
  public Watcher onRoutedByNumber(long msisdn, long holder, @Nullable ServiceCentre waiting) {
    return (answer, exit) -> {
      if (waiting != null) {
        texts.onAnswer(holder, msisdn, waiting, answer);
      }
      formerNumbers.vet(msisdn, holder, answer, exit);
    };
  }

  private Watcher watchText(long imsi, ServiceCentre waiting) {
    return (answer, exit) -> {
      texts.onAnswer(imsi, Digits.NONE, waiting, answer);
      exit.pass(answer);
    };
  }

  public void forget(long hostKey) {
    mmes.removeIf(mme -> mme.key() == hostKey);
    peers.open().forEach(link -> link.forgetMme(hostKey));
  }

  private void onUla(Ulr ulr, Message ula, Exit exit) {
    if (!Result.orNone(ula).isSuccess()) {
      exit.pass(ula);
    } else if (peers.settings().routesAway(ulr.imsi)) {
      ulrs.add(repeated -> reportOf(ulr, repeated), ulr.arrivedNanos);
      noteName(ula);
      exit.pass(ula);
    } else {
      // The range has moved here. This ULA would leave its MME unknown to us, perhaps after the
      // range's Reset.
      exit.refuse(new DiameterException(Result.UNABLE_TO_DELIVER));
    }
  }

  private Request reportOf(Ulr ulr, boolean repeated) {
    if (!client.level().atLeast(Level.V8)) {
      return new Request.RegisteredElsewhere(ulr.imsi, ulr.mme.key(), repeated);
    }
    return new Request.RoutedUlr(
        ulr.imsi, ulr.mme, ulr.wallMillis, repeated ? ageOf(ulr) : Timing.PROMPT);
  }

  private Timing ageOf(Ulr ulr) {
    return roster.get().isRoutedSince(ulr.imsi, ulr.arrivedNanos)
        ? Timing.REPEATED
        : Timing.UNDATED;
  }

  private void noteName(Message ula) {
    if (answered.size() < MAX_NAMES) {
      try {
        answered.add(
            new Host(
                ula.avps().require(Avp.ORIGIN_HOST).identity(),
                ula.avps().require(Avp.ORIGIN_REALM).identity()));
      } catch (DiameterException nameless) {
        // The MME has then stored no name either.
      }
    }
    if (shared < answered.size()) {
      shared = answered.size();
      client.call(
          new Maintenance.ShareHsses(List.copyOf(answered)),
          client.nowNanos(),
          answer -> shared = answer instanceof Answer.Mmes ? shared : 0);
    }
  }

  public Seen seen() {
    AgentSettings settings = peers.settings();
    Stream<Host> listed =
        settings.peers().stream()
            .filter(rule -> !rule.isWildcard())
            .map(rule -> new Host(rule.host(), settings.realm()));
    return new Seen(
        List.copyOf(mmes),
        List.copyOf(answered),
        Stream.concat(peers.open().stream().map(PeerLink::peerHost), listed)
            .filter(host -> isFormerHss(host.name(), settings))
            .toList(),
        routed());
  }

  private List<ImsiRange> routed() {
    return peers.settings().routes().stream().filter(Route::isByImsi).map(Route::range).toList();
  }

  private static boolean isFormerHss(String host, AgentSettings settings) {
    PeerRule rule = settings.ruleFor(host);
    return rule != null
        && rule.roles().equals(Set.of(Role.HSS))
        && settings.routes().stream().noneMatch(route -> !route.isByImsi() && route.leadsTo(host));
  }
}
