package io.kestrel.agent.migration;

import io.kestrel.agent.ballot.Common;
import io.kestrel.agent.ballot.Returns;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Request.RoutedUlr.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One thread's ULRs that take an IMSI's route. From its arrival until the nodes have acted on its
 * report, each keeps parting cancels from its MME.
 */
final class RoutedUlrs {
  private record Objection(long subject, long untilNanos) {}

  private record Waiting(Ulr ulr, Runnable send, RelayListener.Exit exit, Result busy) {}

  private final PriorityQueue<Objection> lingering =
      new PriorityQueue<>((one, other) -> Long.signum(one.untilNanos - other.untilNanos));
  private final NodeClient client;
  private final Reports reports;
  private final Supplier<Common> common;
  private final LongSupplier wallMillis;
  private List<Waiting> waiting = new ArrayList<>();

  RoutedUlrs(NodeClient client, Supplier<Common> common, LongSupplier wallMillis) {
    this.client = client;
    reports = new Reports(client);
    this.common = common;
    this.wallMillis = wallMillis;
  }

  Ulr open(long imsi, Host mme) {
    var ulr = new Ulr(imsi, mme);
    returns().object(ulr.subject);
    return ulr;
  }

  void poll(long nowNanos) {
    reports.poll(nowNanos);
    while (!lingering.isEmpty() && nowNanos - lingering.element().untilNanos >= 0) {
      returns().withdraw(lingering.remove().subject);
    }
    if (!waiting.isEmpty()) {
      List<Waiting> due = waiting;
      waiting = new ArrayList<>();
      due.forEach(each -> each.ulr.sendOnceClear(each.send, each.exit, each.busy));
    }
  }

  private Returns returns() {
    return common.get().returns();
  }

  final class Ulr implements Reports.Report {
    final long imsi;
    private final Host mme;
    private final long subject;
    private final long arrivedNanos = client.nowNanos();
    private final long millis = wallMillis.getAsLong();
    private final int mark = common.get().roster().mark();

    private Ulr(long imsi, Host mme) {
      this.imsi = imsi;
      this.mme = mme;
      subject = Returns.subject(imsi, mme.key());
    }

    /** It waits for a CLR to its MME as long as a ULR that we serve would. */
    void sendOnceClear(Runnable send, RelayListener.Exit exit, Result busy) {
      if (!returns().isFenced(subject)) {
        send.run();
      } else if (client.nowNanos() - arrivedNanos < client.timings().blockedNanos()) {
        waiting.add(new Waiting(this, send, exit, busy));
      } else {
        // The phone's next tries come before the next copy, which would refuse them again.
        objectFor(2 * client.timings().quietNanos());
        exit.refuse(new DiameterException(busy, Reason.NOTICE_IN_FLIGHT));
      }
    }

    void onAccepted() {
      returns().object(subject);
      reports.add(this, arrivedNanos);
    }

    /** Its MME has been answered. */
    void close() {
      returns().withdraw(subject);
    }

    @Override
    public Request request(boolean repeated) {
      if (!client.level().atLeast(Level.V8)) {
        return new Request.RegisteredElsewhere(imsi, mme.key(), repeated);
      }
      return new Request.RoutedUlr(imsi, mme, mark, millis, repeated ? age() : Timing.PROMPT);
    }

    @Override
    public void onEnd(boolean stored) {
      if (stored) {
        // A copy from before the report's entry may still be written for so long.
        objectFor(client.timings().answerNanos());
      } else {
        common.get().roster().beginAnotherRun();
      }
      returns().withdraw(subject);
    }

    private Timing age() {
      return common.get().roster().isRoutedSince(imsi, arrivedNanos)
          ? Timing.REPEATED
          : Timing.UNDATED;
    }

    private void objectFor(long nanos) {
      returns().object(subject);
      lingering.add(new Objection(subject, client.nowNanos() + nanos));
    }
  }
}
