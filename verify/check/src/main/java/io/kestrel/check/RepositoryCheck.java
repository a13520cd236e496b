package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;

/** Checks the promises of Sh on one document for each subscriber, which is never deleted. */
final class RepositoryCheck {
  private static final int NONE = -1;

  private static final class User {
    final Register document = new Register(Register.ANY, Long.MAX_VALUE);
    long subscribedNanos = Long.MAX_VALUE;

    // The highest sequence numbers: acknowledged; the same since the subscription; in a PNR.
    int written = NONE;
    int due = NONE;
    int told = NONE;
  }

  private final Findings findings;
  private final Int2ObjectHashMap<User> users = new Int2ObjectHashMap<>();

  RepositoryCheck(Findings findings) {
    this.findings = findings;
  }

  void onSent(Sent sent) {
    User user = users.computeIfAbsent(sent.subject(), _ -> new User());
    switch (sent.procedure()) {
      case READ_REPOSITORY -> user.document.beginRead(sent);
      case WRITE_REPOSITORY -> user.document.beginWrite(sent, sent.party());
      case NOTIFY -> user.told = Math.max(user.told, ShMessages.sequenceNumber(sent.party()));
      default -> {}
    }
  }

  void onEnded(Sent sent, Event.Ended ended) {
    User user = users.get(sent.subject());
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
    return users.values().stream().anyMatch(user -> user.due > user.told);
  }

  void onQuiet(long nanos) {
    users.forEachInt((subscriber, user) -> {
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
