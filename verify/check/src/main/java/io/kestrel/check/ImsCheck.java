package io.kestrel.check;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event.Sent;
import java.util.HashMap;
import java.util.Map;

/** Checks the promises of Cx. */
final class ImsCheck {
  private static final int IND = 31;

  private static final class User extends Users.User {
    /** The SQNs that an open MAR may overlap, with the times at which they came. */
    final Map<Long, Long> recentSqns = new HashMap<>();

    long highestEarlierSqn;
    int openMars;

    User(long word) {
      highestEarlierSqn = word == 0 ? -1 : word >> 1;
    }

    @Override
    long pack(long nowNanos) {
      return openMars > 0 ? 0 : highestEarlierSqn << 1 | 1;
    }
  }

  final HolderCheck scscfs;
  private final Findings findings;
  private final Users<User> users;

  ImsCheck(Range subscribers, Findings findings) {
    users = new Users<>(subscribers, User::new);
    this.findings = findings;
    scscfs =
        new HolderCheck(
            subscribers, findings, Promise.LATEST_SCSCF, Promise.REPLACED_SCSCF_IS_TOLD);
  }

  void onSent(Sent sent) {
    if (sent.procedure() == Procedure.CHALLENGE_IN_IMS) {
      users.get(sent.subject(), sent.nanos()).openMars++;
    }
    scscfs.onSent(sent);
  }

  void onVector(Sent mar, Event.Vectors answer) {
    User user = users.get(mar.subject(), answer.nanos());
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
    if (sent.procedure() == Procedure.CHALLENGE_IN_IMS) {
      closeMar(users.get(sent.subject(), ended.nanos()));
    }
    scscfs.onEnded(sent, ended);
  }

  private static void closeMar(User user) {
    if (--user.openMars == 0) {
      user.recentSqns
          .keySet()
          .forEach(sqn -> user.highestEarlierSqn = Math.max(user.highestEarlierSqn, sqn));
      user.recentSqns.clear();
    }
  }
}
