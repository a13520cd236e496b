package io.kestrel.agent;

import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One round of RSRs to the MMEs that were connected when it began. They go out one at a time, since
 * each MME answers with a ULR for every subscriber that it has.
 */
public final class Reset {
  /** The MMEs that answered with success, and the others. */
  public record Report(List<String> confirmed, List<String> failed) {}

  private record Target(PeerLink link, Host mme) {}

  private final ArrayDeque<Target> targets = new ArrayDeque<>();
  private final Report report = new Report(new ArrayList<>(), new ArrayList<>());
  private final RequestEncoder requests;
  private final List<String> imsiPrefixes;
  private final long gapNanos;
  private final Consumer<Report> done;
  private long nextNanos;
  private int open;

  Reset(
      Peers peers,
      RequestEncoder requests,
      List<String> imsiPrefixes,
      long gapNanos,
      Consumer<Report> done) {
    this.requests = requests;
    this.imsiPrefixes = imsiPrefixes;
    this.gapNanos = gapNanos;
    this.done = done;
    nextNanos = peers.nowNanos();
    for (PeerLink link : peers.open()) {
      link.mmes().forEach(mme -> targets.add(new Target(link, mme)));
    }
  }

  /** Sends what is due. True once the round is over and reported. */
  boolean poll(long nowNanos) {
    while (!targets.isEmpty() && nowNanos - nextNanos >= 0) {
      nextNanos = nowNanos + gapNanos;
      send(targets.remove());
    }
    if (!targets.isEmpty() || open > 0) {
      return false;
    }
    done.accept(report);
    return true;
  }

  private void send(Target target) {
    PeerLink link = target.link;
    if (!link.takes(Application.S6A)) {
      report.failed.add(target.mme.name());
      return;
    }
    open++;
    MessageWriter request = requests.reset(link.nextHopByHopId(), target.mme, imsiPrefixes);
    link.connection().send(request);
    link.await(
        new Message().wrap(request.array(), 0),
        Digits.NONE,
        answer -> {
          open--;
          boolean confirmed = answer != null && Result.of(answer).isSuccess();
          (confirmed ? report.confirmed : report.failed).add(target.mme.name());
        });
  }
}
