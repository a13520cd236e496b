package io.kestrel.check;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event.Sent;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** Checks the promises of Cx. */
final class ImsCheck {
  private static final int IND = 31;

  /** A write in doubt may give the subscriber back to its sender for this long. */
  private static final long DOUBT_NANOS = 120_000_000_000L;

  /** What one S-CSCF has of one subscriber. */
  private static final class Holding {
    /** Since when it has believed the subscriber registered. */
    long sinceNanos = Long.MAX_VALUE;

    long toldNanos = Long.MIN_VALUE;
    long doubtUntilNanos = Long.MIN_VALUE;
    int openWrites;
    boolean awaitsTermination;
  }

  private static final class User {
    final Register scscf = new Register(Register.ANY, Long.MAX_VALUE);
    final Int2ObjectHashMap<Holding> holdings = new Int2ObjectHashMap<>();

    /** The SQNs that an open MAR may overlap, with the times at which they came. */
    final Map<Long, Long> recentSqns = new HashMap<>();

    long highestEarlierSqn = -1;
    int openMars;

    Holding at(int party) {
      return holdings.computeIfAbsent(party, _ -> new Holding());
    }
  }

  private final Findings findings;
  private final Int2ObjectHashMap<User> users = new Int2ObjectHashMap<>();
  private int awaited;

  ImsCheck(Findings findings) {
    this.findings = findings;
  }

  void onSent(Sent sent) {
    User user = users.computeIfAbsent(sent.subject(), _ -> new User());
    switch (sent.procedure()) {
      case QUERY_SCSCF -> user.scscf.beginRead(sent);
      case TERMINATE_IN_IMS -> {
        user.at(sent.party()).toldNanos = sent.nanos();
        forget(user.at(sent.party()));
      }
      default -> {
        user.scscf.beginWrite(
            sent, sent.procedure() == Procedure.LEAVE_IMS ? Register.MISSING : sent.party());
        user.openMars += sent.procedure() == Procedure.CHALLENGE_IN_IMS ? 1 : 0;
        user.at(sent.party()).openWrites++;
        forget(user.at(sent.party()));
      }
    }
  }

  void onVector(Sent mar, Event.Vectors answer) {
    User user = users.get(mar.subject());
    long sqn = answer.sqns()[0];
    findings.checked(Promise.IMS_SQN);
    if (sqn == Sims.FORGED) {
      findings.violated(
          Promise.RIGHT_ANSWER, answer.nanos(), mar.subject(), () -> "an IMS vector is forged");
    } else if (Sqn.ind(sqn) != IND
        || sqn <= user.highestEarlierSqn
        || user.recentSqns.containsKey(sqn)
        || user.recentSqns.entrySet().stream()
            .anyMatch(other -> other.getKey() > sqn && other.getValue() < mar.nanos())) {
      findings.violated(
          Promise.IMS_SQN,
          answer.nanos(),
          mar.subject(),
          () -> "a MAR got SEQ " + Sqn.seq(sqn) + " on IND " + Sqn.ind(sqn));
    }
    user.recentSqns.put(sqn, answer.nanos());
    onEnded(mar, new Event.Ended(answer.nanos(), mar.call(), Outcome.SUCCESS, 0));
  }

  void onEnded(Sent sent, Event.Ended ended) {
    if (sent.procedure() == Procedure.TERMINATE_IN_IMS) {
      return;
    }
    User user = users.get(sent.subject());
    if (sent.procedure() != Procedure.QUERY_SCSCF) {
      onWritten(user, sent, ended);
    } else if (ended.outcome() == Outcome.SUCCESS) {
      int value = ended.value() == Event.ABSENT ? Register.MISSING : ended.value();
      findings.checked(Promise.LATEST_SCSCF);
      if (!user.scscf.saw(sent, value, ended.nanos())) {
        findings.violated(
            Promise.LATEST_SCSCF,
            ended.nanos(),
            sent.subject(),
            () -> "a query found " + Register.name(value) + " " + user.scscf);
      }
    }
    user.scscf.end(sent);
    user.scscf.forgetReplaced(ended.nanos());
  }

  boolean awaitsTerminations() {
    return awaited > 0;
  }

  void onQuiet(long nanos) {
    users.forEachInt((subscriber, user) ->
        user.holdings.forEachInt((scscf, holding) -> {
          if (holding.awaitsTermination) {
            findings.violated(
                Promise.REPLACED_SCSCF_IS_TOLD,
                nanos,
                subscriber,
                () -> "S-CSCF " + scscf + " got no RTR");
            forget(holding);
          }
        }));
  }

  private void onWritten(User user, Sent sent, Event.Ended ended) {
    Holding own = user.at(sent.party());
    own.openWrites--;
    if (sent.procedure() == Procedure.CHALLENGE_IN_IMS && --user.openMars == 0) {
      user.recentSqns
          .keySet()
          .forEach(sqn -> user.highestEarlierSqn = Math.max(user.highestEarlierSqn, sqn));
      user.recentSqns.clear();
    }
    switch (ended.outcome()) {
      case SUCCESS -> {
        user.scscf.acknowledged(sent, ended.nanos());
        user.holdings.forEachInt((_, holding) -> replace(holding, sent));
        if (sent.procedure() == Procedure.REGISTER_IN_IMS && own.toldNanos < sent.nanos()) {
          own.sinceNanos = ended.nanos();
        }
      }
      case REFUSED, USER_UNKNOWN -> {
        findings.checked(Promise.BUSY_HAS_NO_EFFECT);
        if (!user.scscf.refused(sent, ended.nanos())) {
          findings.violated(
              Promise.BUSY_HAS_NO_EFFECT,
              ended.nanos(),
              sent.subject(),
              () -> "a refused " + sent.procedure() + " was seen");
        }
      }
      case IN_DOUBT, WRONG -> {
        user.scscf.inDoubt(sent, ended.nanos());
        own.doubtUntilNanos = ended.nanos() + DOUBT_NANOS;
      }
    }
    if (sent.procedure() == Procedure.LEAVE_IMS) {
      own.toldNanos = ended.nanos();
      forget(own);
    }
  }

  /** An S-CSCF is owed an RTR if it surely had the subscriber before another's write began. */
  private void replace(Holding holding, Sent write) {
    if (holding.sinceNanos < write.nanos()
        && holding.doubtUntilNanos < holding.sinceNanos
        && holding.openWrites == 0
        && !holding.awaitsTermination) {
      findings.checked(Promise.REPLACED_SCSCF_IS_TOLD);
      holding.awaitsTermination = true;
      awaited++;
    }
  }

  private void forget(Holding holding) {
    awaited -= holding.awaitsTermination ? 1 : 0;
    holding.awaitsTermination = false;
    holding.sinceNanos = Long.MAX_VALUE;
  }
}
