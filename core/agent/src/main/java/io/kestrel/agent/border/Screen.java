package io.kestrel.agent.border;

import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.Heading;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Digits;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds an external peer to what is its own: its names, its network and its IMSIs. The same holds
 * for a host whose own entry is external, behind any relay.
 */
public final class Screen {
  private final String peer;
  private final PeerRule rule;
  private final AgentSettings settings;
  private final Consumer<String> onBreach;

  /** {@code onBreach} gets a line for the log. */
  public Screen(String peer, PeerRule rule, AgentSettings settings, Consumer<String> onBreach) {
    this.peer = peer;
    this.rule = rule;
    this.settings = settings;
    this.onBreach = onBreach;
  }

  /** Whether any request on this connection can be an external host's. */
  public boolean isNeeded() {
    return rule.screening() != null
        || (rule.has(Role.RELAY)
            && settings.peers().stream().anyMatch(each -> each.screening() != null));
  }

  public boolean passes(Message request, Heading heading) {
    PeerRule own = entryOr(heading.originHost(), rule);
    Screening screening = screeningOf(rule, own);
    if (screening == null) {
      return true;
    }
    String objection = objection(request, heading, own);
    return objection == null
        || tolerates(
            screening,
            "a request from %s, as %s of %s: %s"
                .formatted(peer, heading.originHost(), heading.originRealm(), objection));
  }

  /** Whether it passes, and not only because screening merely logs. */
  public boolean hasNoObjection(Message request, Heading heading) {
    PeerRule own = entryOr(heading.originHost(), rule);
    return screeningOf(rule, own) == null || objection(request, heading, own) == null;
  }

  /** Whether a request for this host may leave by the connection. */
  public boolean letsOut(String host) {
    Screening screening = rule.screening();
    return screening == null
        || !isOurHost(host)
        || tolerates(screening, "to give " + peer + " a request for our host " + host);
  }

  /**
   * Whether a host on this connection may use a route to another HSS. We are no hub, so nothing
   * from outside leaves for outside, where it would pass as ours.
   */
  public boolean letsThrough(String host, PeerRule own, Route route) {
    Screening screening = screeningOf(rule, own);
    return screening == null
        || route.isByImsi()
        || route.via().stream()
            .map(settings::ruleFor)
            .noneMatch(next -> next != null && next.screening() != null)
        || toleratesTransit(screening, host);
  }

  /**
   * The same for an HSS's request that is to leave by this connection, for that host. Its last
   * Route-Record names the peer that gave it to us. The HSS that we replace may reach any host.
   */
  public boolean letsOutFromHss(Message request, String host) {
    String peerBefore = "";
    for (AvpReader avps = request.avps(); avps.find(Avp.ROUTE_RECORD); ) {
      peerBefore = avps.text();
    }
    PeerRule before = peerBefore.isEmpty() ? null : settings.ruleFor(peerBefore);
    if (before == null || screeningOf(rule, entryOr(host, rule)) == null) {
      return true;
    }
    String origin = request.avps().require(Avp.ORIGIN_HOST).text();
    Screening screening = screeningOf(before, entryOr(origin, before));
    return screening == null
        || isOfOurImsis(request, peerBefore)
        || toleratesTransit(screening, origin);
  }

  private boolean isOfOurImsis(Message request, String sender) {
    AvpReader user = request.avps();
    long imsi = user.find(Avp.USER_NAME) ? DigitAvps.text(user) : Digits.NONE;
    return settings.routes().stream()
        .filter(route -> route.isByImsi() && route.leadsTo(sender))
        .map(Route::imsis)
        .anyMatch(range -> imsi == Digits.NONE || range == null || range.has(imsi));
  }

  private boolean toleratesTransit(Screening screening, String host) {
    return tolerates(screening, "to relay a request of " + host + " to another external peer");
  }

  private PeerRule entryOr(String host, PeerRule other) {
    return Objects.requireNonNullElse(settings.ruleFor(host), other);
  }

  /**
   * Notes that the peer, whose screening only logs, uses a name that a relay of ours has carried.
   */
  public void onBorrowedName(String host) {
    tolerates(Screening.LOG, host + " behind " + peer + ": a relay of ours has carried it");
  }

  private static @Nullable Screening screeningOf(PeerRule rule, PeerRule own) {
    return rule.screening() == null || own.screening() == Screening.ENFORCE
        ? own.screening()
        : rule.screening();
  }

  private boolean tolerates(Screening screening, String what) {
    onBreach.accept(
        (screening == Screening.LOG ? "Screening would have refused " : "Screening refused ")
            + what);
    return screening == Screening.LOG;
  }

  private @Nullable String objection(Message request, Heading heading, PeerRule own) {
    List<String> plmns = own.plmns().isEmpty() ? rule.plmns() : own.plmns();
    String realm = heading.originRealm();
    if (isOurHost(heading.originHost()) || HomeNetworks.haveName(realm, settings)) {
      return "an external peer may not use our names";
    }
    int network = Plmn.networkIn(realm);
    int hostNetwork = Plmn.networkIn(heading.originHost());
    if (hostNetwork != Plmn.NO_NETWORK && hostNetwork != network) {
      return "its host is not of its realm";
    }
    // A hub lists many partners, so a list adds only the further networks of the realm's country.
    List<String> networks =
        Stream.concat(
                network == Plmn.NO_NETWORK ? Stream.empty() : Plmn.spellings(network).stream(),
                plmns.stream()
                    .filter(plmn -> !plmn.equals(PeerRule.ANY_PLMN))
                    .filter(plmn ->
                        network == Plmn.NO_NETWORK || Plmn.network(plmn) / 1000 == network / 1000))
            .toList();
    for (AvpReader avps = request.avps(); avps.find(Avp.VISITED_PLMN_ID); ) {
      if (!Plmn.isAmong(avps.int24(), networks)) {
        return "its realm does not fit the visited network "
            + Digits.unpack(Plmn.digits(avps.int24()));
      }
    }
    if (request.command().isFromHss()) {
      if (!heading.readSubscriber(request)) {
        return "its subscriber cannot be read";
      }
      if (heading.imsi() != Digits.NONE
          && !Plmn.isOfAny(heading.imsi(), networks)
          && !isListedFor(realm, request.applicationId(), heading.imsi())) {
        return "its realm does not fit the IMSI";
      }
    }
    return null;
  }

  private boolean isListedFor(String realm, int application, long imsi) {
    return settings.routes().stream()
        .filter(route -> route.carries(application) && route.matches(realm, imsi, Digits.NONE))
        .limit(1)
        .flatMap(route -> route.partner().plmns().stream())
        .anyMatch(plmn -> plmn.equals(Route.Partner.ANY) || Plmn.isOf(imsi, plmn));
  }

  /** A listed host is ours unless its entry or its name says that it is another network's. */
  private boolean isOurHost(String host) {
    PeerRule entry = settings.ruleFor(host);
    return HomeNetworks.haveName(host, settings)
        || (entry != null
            && entry.screening() == null
            && HomeNetworks.haveHost(Plmn.networkIn(host), entry, settings));
  }
}
