package io.kestrel.agent;

import io.kestrel.agent.messages.NoticeResults;
import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's round of RSRs. They go out one at a time, since each MME answers with a ULR for
 * every subscriber that it has.
 */
public final class Reset {
  /**
   * What a round covers.
   *
   * @param imsiPrefixes the subscribers; none means all
   * @param throughRelays MMEs to try at every relay; with none, it is those seen on a connection
   * @param confirmed the host keys of MMEs that need no further RSR
   * @param formerHsses in whose names each MME gets further RSRs, for the phones that they served
   */
  public record Order(
      List<String> imsiPrefixes,
      Duration gap,
      List<Host> throughRelays,
      Set<Long> confirmed,
      List<Host> formerHsses) {
    public Order(
        List<String> imsiPrefixes, Duration gap, List<Host> throughRelays, Set<Long> confirmed) {
      this(imsiPrefixes, gap, throughRelays, confirmed, List.of());
    }
  }

  /**
   * The worst result of one MME's RSRs: its own, or a relay's word that it has no way.
   *
   * @param mayBeProxy whether the host may be no MME at all, and so must not be listed as one
   */
  public record Outcome(Host mme, Optional<Result> result, boolean mayBeProxy) {
    public boolean isConfirmed() {
      return result.filter(Result::isSuccess).isPresent();
    }
  }

  private record Target(PeerLink link, Host mme) {
    Outcome outcome(Optional<Result> result) {
      return new Outcome(mme, result, link.mayBeProxy(mme));
    }
  }

  private final ArrayDeque<Target> targets = new ArrayDeque<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final Set<Long> confirmed;
  private final RequestEncoder requests;
  private final Order order;
  private final List<Host> formerHsses;
  private final Consumer<List<Outcome>> done;
  private long nextNanos;
  private int open;

  Reset(Peers peers, RequestEncoder requests, Order order, Consumer<List<Outcome>> done) {
    this.requests = requests;
    this.order = order;
    this.done = done;
    confirmed = new HashSet<>(order.confirmed);
    nextNanos = peers.nowNanos();
    formerHsses =
        order.formerHsses.stream()
            .filter(hss -> !hss.name().equalsIgnoreCase(peers.settings().hssHost()))
            .toList();
    for (PeerLink link : peers.open()) {
      if (order.throughRelays.isEmpty() || link.isRelay()) {
        (order.throughRelays.isEmpty() ? link.mmes() : order.throughRelays)
            .stream()
                .filter(mme -> link.mayDeliver(mme.name(), Application.S6A))
                .forEach(mme -> targets.add(new Target(link, mme)));
      }
    }
  }

  static List<Host> connectedMmes(Peers peers) {
    List<Host> mmes = new ArrayList<>();
    for (PeerLink link : peers.open()) {
      link.mmes().stream()
          .filter(mme -> link.mayDeliver(mme.name(), Application.S6A) && !link.mayBeProxy(mme))
          .forEach(mmes::add);
    }
    return mmes;
  }

  /** Sends what is due. True once the round is over and reported. */
  boolean poll(long nowNanos) {
    while (!targets.isEmpty() && nowNanos - nextNanos >= 0) {
      Target target = targets.remove();
      if (!confirmed.contains(target.mme.key())) {
        nextNanos = nowNanos + order.gap.toNanos();
        send(target);
      }
    }
    if (!targets.isEmpty() || open > 0) {
      return false;
    }
    done.accept(outcomes);
    return true;
  }

  private void send(Target target) {
    PeerLink link = target.link;
    if (!link.takes(Application.S6A) || !link.mayDeliver(target.mme.name(), Application.S6A)) {
      note(target.outcome(Optional.empty()));
      return;
    }
    open++;
    List<Outcome> parts = new ArrayList<>();
    Consumer<@Nullable Message> collect =
        answer -> {
          Optional<Result> result = resultOf(target, answer);
          // A proxy has no phones to reset, and can only answer with a protocol error.
          if (link.mayBeProxy(target.mme) && result.filter(Reset::isOfApplication).isPresent()) {
            link.notePeerIsMme();
          }
          parts.add(target.outcome(result));
          if (parts.size() > formerHsses.size()) {
            open--;
            note(
                parts.stream()
                    .filter(part -> !part.isConfirmed())
                    .findFirst()
                    .orElse(parts.getFirst()));
          }
        };
    send(target, null, collect);
    formerHsses.forEach(hss -> send(target, hss, collect));
  }

  private void send(Target target, @Nullable Host hss, Consumer<@Nullable Message> answered) {
    PeerLink link = target.link;
    MessageWriter request =
        hss == null
            ? requests.begin(Command.RESET, link.nextHopByHopId(), target.mme)
            : requests.begin(Command.RESET, link.nextHopByHopId(), hss, target.mme);
    // With no prefixes, it covers all subscribers whose ULA came from that HSS.
    order.imsiPrefixes.forEach(prefix -> request.putText(Avp.USER_ID, prefix));
    link.connection().send(request.end());
    link.await(new Message().wrap(request.array(), 0), Digits.NONE, answered::accept);
  }

  private static Optional<Result> resultOf(Target target, @Nullable Message answer) {
    return answer == null
        ? Optional.empty()
        : Optional.of(Result.orNone(answer))
            .filter(result ->
                NoticeResults.isUndelivered(result) || target.link.isWordOf(target.mme, answer));
  }

  private static boolean isOfApplication(Result result) {
    return !result.isProtocolError() && !result.equals(Result.NONE);
  }

  private void note(Outcome outcome) {
    if (outcome.mayBeProxy && outcome.result.filter(NoticeResults::isUndelivered).isPresent()) {
      return; // It has said that it is not the host of its own name.
    }
    outcomes.add(outcome);
    if (outcome.isConfirmed()) {
      confirmed.add(outcome.mme.key());
    }
  }
}
