package io.kestrel.agent.overload;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.peer.Connection;
import java.util.function.BooleanSupplier;

/**
 * Paces one connection's requests whose answers can fill a message. The window counts calls, and a
 * window of such answers would overflow the queues of the nodes' links and of the socket.
 */
public final class LargeAnswers {
  /** Below the queues that end a connection or a link. Much less would idle for round trips. */
  private static final int MAX_BYTES = Connection.MAX_QUEUED_BYTES / 4 * 3;

  /** So many fit whatever their size. */
  private static final int LEAST = MAX_BYTES / Message.MAX_BYTES;

  private static final int GROWTH = 3;
  private static final int FADING_ANSWERS = 64;

  /** A connection with less open than this waits for no other. */
  private static final int FREE_BYTES = 1 << 20;

  /** What all of a thread's connections expect. Other peers' answers wait behind it. */
  public static final class Total {
    private long bytes;
  }

  private final Total total;
  private final BooleanSupplier writable;
  private long expectedBytes;
  private int open;
  private int most = LEAST;
  private int largestBytes;

  /** What has been written since the socket last kept up. */
  private long behindBytes;

  public LargeAnswers(Total total, BooleanSupplier writable) {
    this.total = total;
    this.writable = writable;
  }

  /** These return a service profile or repository data. */
  public static boolean mayFollow(Command request) {
    return request == Command.SERVER_ASSIGNMENT
        || request == Command.USER_DATA
        || request == Command.SUBSCRIBE_NOTIFICATIONS;
  }

  /** Counts a call until its {@link #end}, and paces its sender from now on. Returns the count. */
  public int begin(Sender sender) {
    sender.pacer = this;
    open++;
    recount();
    return open;
  }

  public void end() {
    open--;
    recount();
  }

  /**
   * An answer vouches only for a few times the calls that were open as its own began. So a burst
   * shows the size of its answers before most of it starts.
   */
  public void onAnswer(int bytes, int countAtBegin) {
    largestBytes = Math.max(bytes, largestBytes - largestBytes / FADING_ANSWERS);
    behindBytes = isBehind() ? behindBytes + bytes : 0;
    most = Math.min(MAX_BYTES / largestBytes, LEAST + GROWTH * countAtBegin);
    recount();
  }

  private void recount() {
    total.bytes -= expectedBytes;
    expectedBytes = (long) open * largestBytes;
    total.bytes += expectedBytes;
  }

  boolean isBehind() {
    return !writable.getAsBoolean();
  }

  boolean hasRoom() {
    return open < most
        && (expectedBytes < FREE_BYTES || total.bytes < MAX_BYTES)
        && (!isBehind() || behindBytes + expectedBytes < MAX_BYTES);
  }
}
