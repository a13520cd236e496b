package io.kestrel.load.peer;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;

/** A request through all its transmissions. It ends with one call of an {@code on} method. */
public abstract class Transaction {
  /** In place of a result: no answer came in time. */
  public static final Result TIMED_OUT = Result.base(1);

  /** In place of a result: the connection closed before the answer. */
  public static final Result CONNECTION_LOST = Result.base(2);

  /** In place of a result: no connection could take the request. */
  public static final Result NO_CONNECTION = Result.base(3);

  /** In place of a result: the answer cannot be read, or is not this request's. */
  public static final Result MALFORMED = Result.base(4);

  /** In place of a result: it was not sent, on an overload report. */
  public static final Result WITHHELD = Result.base(5);

  int endToEndId;
  int attempts;
  int site;
  long sentNanos;
  boolean inDoubt;
  boolean pinned;
  boolean barred;

  /** Makes one that has ended as good as new. */
  protected void renew() {
    attempts = 0;
    inDoubt = false;
    pinned = false;
    barred = false;
  }

  protected abstract Command command();

  /** Writes the AVPs that follow Destination-Realm. */
  protected abstract void write(MessageWriter out);

  /** A transmission is about to leave for this site. */
  protected abstract void transmitting(int site);

  /** A transmission was refused, or came to nothing. */
  protected abstract void transmissionFailed(Result result);

  /** A conclusive answer came. The message is valid during this call alone. */
  protected abstract void onAnswer(Message answer, Result result);

  /** Every transmission failed, or none could be made. */
  protected abstract void onGivenUp();

  /** When its last transmission left. */
  protected final long sentNanos() {
    return sentNanos;
  }

  /** Where that went. */
  public final int site() {
    return site;
  }

  /** Whether a transmission that failed may still take effect. */
  protected final boolean isInDoubt() {
    return inDoubt;
  }

  /** Whether it failed in a way for which its MME sends the phone away for hours. */
  public final boolean isBarred() {
    return barred;
  }

  /** Whether it is one of those that take a result's place. */
  protected static boolean isStandIn(Result result) {
    return result.code() <= WITHHELD.code();
  }

  /** The name of a result, or of what took its place. */
  public static String name(Result result) {
    // Those that come by the million need no new string.
    return switch (result.experimental() ? -result.code() : result.code()) {
      case 1 -> "timeout";
      case 2 -> "connection lost";
      case 3 -> "no connection";
      case 4 -> "malformed";
      case 5 -> "withheld";
      case 2001 -> "2001";
      case 3004 -> "3004";
      case 5012 -> "5012";
      case -4181 -> "e4181";
      case -5550 -> "e5550";
      default -> result.toString();
    };
  }
}
