package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Checks which node of one kind has each subscriber, and that the one that it replaces is told. */
final class HolderCheck {
  /** A write in doubt may give the subscriber back to its sender for this long. */
  private static final long DOUBT_NANOS = 120_000_000_000L;

  /** What one node has of one subscriber. */
  private static final class Holding {
    /** Since when it has believed the subscriber registered. */
    long sinceNanos = Long.MAX_VALUE;

    long toldNanos = Long.MIN_VALUE;
    long doubtUntilNanos = Long.MIN_VALUE;
    int openWrites;
    boolean awaitsTermination;
  }

  /** Its word has the holder in the low half, {@link #PACKED}, and {@link #BELIEVES}. */
  private static final class User extends Users.User {
    static final long PACKED = 1L << 32;
    static final long BELIEVES = 1L << 33;

    final Register holder;
    final Int2ObjectHashMap<Holding> holdings = new Int2ObjectHashMap<>();

    User(long word) {
      holder = new Register(word == 0 ? Register.ANY : (int) word, Long.MAX_VALUE);
      if ((word & BELIEVES) != 0) {
        at((int) word).sinceNanos = Write.LONG_AGO;
      }
    }

    @Override
    long pack(long nowNanos) {
      if (!holder.isCertain()) {
        return 0;
      }
      int value = holder.writes().getFirst().value;
      long word = PACKED | Integer.toUnsignedLong(value);
      for (Holding holding : holdings.values()) {
        boolean believes = holding.sinceNanos != Long.MAX_VALUE;
        if (holding.awaitsTermination
            || holding.doubtUntilNanos >= Math.min(holding.sinceNanos, nowNanos)
            || (believes && !holding.equals(holdings.get(value)))) {
          return 0;
        }
        word |= believes ? BELIEVES : 0;
      }
      return word;
    }

    Holding at(int party) {
      return holdings.computeIfAbsent(party, _ -> new Holding());
    }
  }

  private enum Step {
    TAKE,
    REGISTER,
    LEAVE,
    QUERY,
    TERMINATE
  }

  private final Findings findings;
  private final Promise latest;
  private final @Nullable Promise told;
  private final Users<User> users;
  private int awaited;

  /** {@code told} is null for a kind that gets no notices. */
  HolderCheck(Range subscribers, Findings findings, Promise latest, @Nullable Promise told) {
    users = new Users<>(subscribers, User::new);
    this.findings = findings;
    this.latest = latest;
    this.told = told;
  }

  void onSent(Sent sent) {
    User user = users.get(sent.subject(), sent.nanos());
    switch (stepOf(sent)) {
      case QUERY -> user.holder.beginRead(sent);
      case TERMINATE -> {
        Holding holding = user.at(sent.party());
        if (told != null && holding.sinceNanos != Long.MAX_VALUE && !holding.awaitsTermination) {
          findings.checked(told); // It came before the write that it is for was seen to succeed.
        }
        user.at(sent.party()).toldNanos = sent.nanos();
        forget(user.at(sent.party()));
      }
      case TAKE, REGISTER, LEAVE -> {
        user.holder.beginWrite(sent, stepOf(sent) == Step.LEAVE ? Register.MISSING : sent.party());
        user.at(sent.party()).openWrites++;
        forget(user.at(sent.party()));
      }
    }
  }

  void onEnded(Sent sent, Event.Ended ended) {
    if (stepOf(sent) == Step.TERMINATE) {
      return;
    }
    User user = users.get(sent.subject(), ended.nanos());
    if (stepOf(sent) != Step.QUERY) {
      onWritten(user, sent, ended);
    } else if (ended.outcome() == Outcome.SUCCESS) {
      int value = ended.value() == Event.ABSENT ? Register.MISSING : ended.value();
      findings.checked(latest);
      if (!user.holder.saw(sent, value, ended.nanos())) {
        findings.violated(
            latest,
            ended.nanos(),
            sent.subject(),
            () -> "a query found " + Register.name(value) + " " + user.holder);
      }
    }
    user.holder.end(sent);
    user.holder.forgetReplaced(ended.nanos());
  }

  boolean awaitsTerminations() {
    return awaited > 0;
  }

  void onQuiet(long nanos) {
    users
        .awake()
        .forEach((subscriber, user) ->
            user.holdings.forEachInt((node, holding) -> {
              if (holding.awaitsTermination && told != null) {
                findings.violated(told, nanos, subscriber, () -> "server " + node + " got no RTR");
                forget(holding);
              }
            }));
  }

  private static Step stepOf(Sent sent) {
    return switch (sent.procedure()) {
      case CHALLENGE_IN_IMS, TAKE_OVER_AAA -> Step.TAKE;
      case REGISTER_IN_IMS, REGISTER_GATEWAY, REGISTER_AAA -> Step.REGISTER;
      case LEAVE_IMS, LEAVE_GATEWAY, LEAVE_AAA -> Step.LEAVE;
      case QUERY_SCSCF, QUERY_GATEWAY, QUERY_AAA -> Step.QUERY;
      case TERMINATE_IN_IMS, TERMINATE_AAA -> Step.TERMINATE;
      default -> throw new IllegalArgumentException(sent + " is of no serving node");
    };
  }

  private void onWritten(User user, Sent sent, Event.Ended ended) {
    Holding own = user.at(sent.party());
    own.openWrites--;
    switch (ended.outcome()) {
      case SUCCESS -> {
        if (sent.procedure() == Procedure.LEAVE_GATEWAY && sent.party() >= 0) {
          user.holder.acknowledgedIf(sent, sent.party(), ended.nanos()); // It ends only its own.
        } else {
          user.holder.acknowledged(sent, ended.nanos());
        }
        user.holdings.forEachInt((_, holding) -> replace(holding, sent));
        if (stepOf(sent) == Step.REGISTER && own.toldNanos < sent.nanos()) {
          own.sinceNanos = ended.nanos();
        }
      }
      case REFUSED, USER_UNKNOWN -> {
        findings.checked(Promise.BUSY_HAS_NO_EFFECT);
        if (!user.holder.refused(sent, ended.nanos())) {
          findings.violated(
              Promise.BUSY_HAS_NO_EFFECT,
              ended.nanos(),
              sent.subject(),
              () -> "a refused " + sent.procedure() + " was seen");
        }
      }
      case IN_DOUBT, WRONG -> {
        user.holder.inDoubt(sent, ended.nanos());
        own.doubtUntilNanos = ended.nanos() + DOUBT_NANOS;
      }
    }
    if (stepOf(sent) == Step.LEAVE) {
      own.toldNanos = ended.nanos();
      forget(own);
    }
  }

  /** A node is owed an RTR if it surely had the subscriber before another's write began. */
  private void replace(Holding holding, Sent write) {
    if (told != null
        && holding.sinceNanos < write.nanos()
        && holding.doubtUntilNanos < holding.sinceNanos
        && holding.openWrites == 0
        && !holding.awaitsTermination) {
      findings.checked(told);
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
