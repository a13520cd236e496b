package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.function.Supplier;

/** Checks the promises of Sh on one document for each subscriber, which is never deleted. */
final class RepositoryCheck {
  private static final int NONE = -1;

  /** From its low end, a word has 1, whether it is subscribed, written + 1, told + 1, the value. */
  private static final class User extends Users.User {
    static final int SUBSCRIBED = 1 << 1;
    static final int WRITTEN_SHIFT = 2;
    static final int TOLD_SHIFT = 17;
    static final int NUMBER_MASK = 0x7fff;

    final Register document;
    long subscribedNanos;

    // The highest sequence numbers: acknowledged; the same since the subscription; in a PNR.
    int written;
    int due = NONE;
    int told;

    User(long word) {
      document = new Register(word == 0 ? Register.ANY : (int) (word >> 32), Long.MAX_VALUE);
      subscribedNanos = (word & SUBSCRIBED) == 0 ? Long.MAX_VALUE : Write.LONG_AGO;
      written = ((int) word >>> WRITTEN_SHIFT & NUMBER_MASK) - 1;
      told = ((int) word >>> TOLD_SHIFT) - 1;
    }

    @Override
    long pack(long nowNanos) {
      if (!document.isCertain() || due > told || Math.max(written, told) >= NUMBER_MASK) {
        return 0;
      }
      return (long) document.writes().getFirst().value << 32
          | (told + 1L) << TOLD_SHIFT
          | (written + 1L) << WRITTEN_SHIFT
          | (subscribedNanos == Long.MAX_VALUE ? 0 : SUBSCRIBED)
          | 1;
    }
  }

  private final Findings findings;
  private final Users<User> users;

  RepositoryCheck(Range subscribers, Findings findings) {
    users = new Users<>(subscribers, User::new);
    this.findings = findings;
  }

  void onSent(Sent sent) {
    User user = users.get(sent.subject(), sent.nanos());
    switch (sent.procedure()) {
      case READ_REPOSITORY -> user.document.beginRead(sent);
      case WRITE_REPOSITORY -> user.document.beginWrite(sent, sent.party());
      case NOTIFY -> user.told = Math.max(user.told, ShMessages.sequenceNumber(sent.party()));
      default -> {}
    }
  }

  void onEnded(Sent sent, Event.Ended ended) {
    User user = users.get(sent.subject(), ended.nanos());
    boolean success = ended.outcome() == Outcome.SUCCESS;
    if (sent.procedure() == Procedure.WRITE_REPOSITORY) {
      onWritten(user, sent, ended);
    } else if (sent.procedure() != Procedure.READ_REPOSITORY) {
      if (sent.procedure() == Procedure.SUBSCRIBE && success) {
        user.subscribedNanos = Math.min(user.subscribedNanos, ended.nanos());
      }
      return;
    } else if (success) {
      int value = ended.value() == Event.ABSENT ? Register.MISSING : ended.value();
      require(
          user.document.saw(sent, value, ended.nanos()),
          sent,
          ended,
          () -> "a UDR found " + Register.name(value) + " " + user.document);
    }
    user.document.end(sent);
    user.document.forgetReplaced(ended.nanos());
  }

  boolean awaitsNotifications() {
    return users.awake().values().stream().anyMatch(user -> user.due > user.told);
  }

  void onQuiet(long nanos) {
    users
        .awake()
        .forEach((subscriber, user) -> {
          if (user.due > user.told) {
            findings.violated(
                Promise.SUBSCRIBER_IS_NOTIFIED,
                nanos,
                subscriber,
                () -> "no PNR had the sequence number " + user.due);
            user.due = NONE;
          }
        });
  }

  private void onWritten(User user, Sent sent, Event.Ended ended) {
    int number = ShMessages.sequenceNumber(sent.party());
    switch (ended.outcome()) {
      case SUCCESS -> {
        user.document.acknowledged(sent, ended.nanos());
        require(number != user.written, sent, ended, () -> "two PURs took the number " + number);
        user.written = Math.max(user.written, number);
        if (user.subscribedNanos < sent.nanos()) {
          findings.checked(Promise.SUBSCRIBER_IS_NOTIFIED);
          user.due = Math.max(user.due, number);
        }
      }
      case REFUSED, USER_UNKNOWN ->
          require(
              user.document.refused(sent, ended.nanos()),
              sent,
              ended,
              () -> "a refused PUR was seen");
      case IN_DOUBT, WRONG -> user.document.inDoubt(sent, ended.nanos());
    }
  }

  private void require(boolean holds, Sent sent, Event.Ended ended, Supplier<String> otherwise) {
    findings.checked(Promise.LATEST_REPOSITORY_DATA);
    if (!holds) {
      findings.violated(Promise.LATEST_REPOSITORY_DATA, ended.nanos(), sent.subject(), otherwise);
    }
  }
}
