package io.kestrel.diameter.peer;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The base protocol on one connection (RFC 6733 section 5). It handles CER, DWR and DPR, and passes
 * application messages on.
 *
 * <pre>
 * WAIT_CER (accepted) or WAIT_CEA (dialled) -> OPEN -> CLOSING (we sent a DPR)
 *     -> DRAINING (a DPR was answered) -> CLOSED
 * </pre>
 *
 * Any state can go straight to CLOSED. There is no election: every connection counts as an instance
 * of its own (RFC 6733 2.1).
 */
public final class Peer implements Connection.Listener {
  /** The Disconnect-Cause that lets the peer connect again. */
  private static final int REBOOTING = 0;

  private static final long EXCHANGE_NANOS = 10_000_000_000L;
  private static final long DISCONNECT_NANOS = 3_000_000_000L;

  /** The application above a peer. */
  public interface Handler {
    /** Whether the peer may connect. If not, its CER gets 3010. */
    default boolean admits(RemoteNode remote) {
      return true;
    }

    /**
     * The applications that we relay for a peer, beside those that we serve. The host is empty in a
     * CER of ours.
     */
    default List<Integer> relayedFor(String host) {
      return List.of();
    }

    /** Whether the open peer may send requests of such an application. */
    default boolean relays(int applicationId) {
      return false;
    }

    void onOpen(RemoteNode remote);

    /**
     * A request of a common application, or any application's answer. A {@link DiameterException}
     * thrown for a request becomes its error answer; one thrown for an answer resets the
     * connection.
     */
    void onMessage(Message message, long arrivedNanos);

    /** The connection has gone, whether or not it had opened. */
    void onClose();

    /** After a DPR, the connection stays for a few seconds while this is false. */
    default boolean isIdle() {
      return true;
    }

    /** A request was refused here, or a fault ended the connection. */
    default void onFault(Command command, Result result) {}
  }

  private enum State {
    WAIT_CER,
    WAIT_CEA,
    OPEN,
    CLOSING,
    DRAINING,
    CLOSED
  }

  private final MessageWriter out = new MessageWriter();
  private final Connection connection;
  private final LocalNode local;
  private final byte[] origin;
  private final Handler handler;
  private final LongSupplier clock;
  private final RandomGenerator random;
  private final Watchdog watchdog;
  private final Echo echo;
  private int applications;
  private List<Integer> relayed = List.of();
  private State state = State.WAIT_CER;
  private long deadlineNanos;
  private int hopByHopId;

  /** The watchdog counts on a DWR that the gap for a strict peer has held back so far. */
  private boolean owesProbe;

  private String dprReason = "it sent a DPR";
  private @Nullable String closeReason;

  /**
   * Waits for a CER, unless {@link #initiate} is called.
   *
   * @param clock the owner's time, in nanoseconds
   */
  public Peer(
      Connection connection,
      LocalNode local,
      Handler handler,
      LongSupplier clock,
      RandomGenerator random) {
    this.connection = connection;
    this.local = local;
    this.origin = local.origin();
    this.handler = handler;
    this.clock = clock;
    this.random = random;
    watchdog = new Watchdog(local.watchdogNanos(), random, clock.getAsLong());
    echo = new Echo(clock.getAsLong());
    deadlineNanos = clock.getAsLong() + EXCHANGE_NANOS;
    hopByHopId = random.nextInt();
  }

  /** Sends the CER, on a connection that we dialled. */
  public void initiate() {
    state = State.WAIT_CEA;
    local.putCapabilities(
        beginRequest(Command.CAPABILITIES_EXCHANGE),
        connection.localAddresses(),
        handler.relayedFor(""));
    send();
  }

  /** Whether new requests may be sent. */
  public boolean isOpen() {
    return state == State.OPEN && !watchdog.isSuspect();
  }

  /** Whether a DPR has been sent or received, and the connection ends within this time. */
  public boolean endsWithin(long nanos) {
    return (state == State.CLOSING || state == State.DRAINING)
        && deadlineNanos - clock.getAsLong() < nanos;
  }

  public boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Why the connection ended, if that was decided here. */
  public Optional<String> closeReason() {
    return Optional.ofNullable(closeReason);
  }

  /** Also takes the applications that the open peer had offered, and that we serve by now. */
  public RemoteNode widen(RemoteNode remote, LocalNode now) {
    RemoteNode widened = remote.facing(now);
    applications = Application.bits(widened.applications());
    return widened;
  }

  public int nextHopByHopId() {
    return ++hopByHopId;
  }

  /** Asks whether the peer's messages still get through, unless that was shown or asked lately. */
  public void probe(long gapNanos) {
    if (state == State.OPEN && echo.isDue(gapNanos, clock.getAsLong())) {
      owesProbe = false;
      beginRequest(Command.DEVICE_WATCHDOG);
      echo.onWatchdogRequest(hopByHopId, clock.getAsLong());
      send();
    }
  }

  /** A late DWA counts against a peer that has once been prompt, or from this call on. */
  public void watch() {
    echo.watch();
  }

  /** Keeps DWRs as far apart as RFC 3539 3.4.1 asks. */
  public void setStrictWatchdog(boolean strict) {
    echo.setStrict(strict);
  }

  /** Changes Tw. */
  public void setWatchdogNanos(long nanos) {
    watchdog.setInterval(nanos, clock.getAsLong());
  }

  /** The message in hand answers a request that the handler sent at this time. */
  public void onAnswered(long requestNanos) {
    echo.onAnswer(requestNanos, clock.getAsLong());
  }

  /** The peer has all that was sent before this time, and sent what arrives now after it. */
  public long echoNanos() {
    return echo.echoNanos();
  }

  /** Whether the peer's messages have shown a sign of delay. */
  public boolean isHeldUp() {
    return echo.isLate();
  }

  /** Whether the message in hand may have been sent long before it arrived. */
  public boolean isInDoubt() {
    return echo.isInDoubt(clock.getAsLong());
  }

  /** Runs the timers. Call it several times a second. */
  public void poll() {
    long nowNanos = clock.getAsLong();
    echo.onPoll(nowNanos);
    probe(Echo.ONLY_IN_DOUBT);
    if (state == State.OPEN) {
      switch (watchdog.poll(nowNanos)) {
        case NONE -> {}
        case PROBE -> owesProbe = true;
        case CLOSE -> reset("it was silent for three watchdog periods");
      }
      if (owesProbe) {
        probe(0);
      }
    } else if (state == State.DRAINING && handler.isIdle()) {
      close(dprReason);
    } else if (state != State.CLOSED && nowNanos - deadlineNanos >= 0) {
      reset(whatIsOverdue());
    }
  }

  /** Sends a DPR, and closes when it is answered or after a short wait. */
  public void disconnect() {
    disconnect("we are stopping");
  }

  /** The same, with another reason for the log. */
  public void disconnect(String reason) {
    if (state == State.OPEN) {
      state = State.CLOSING;
      dprReason = reason;
      deadlineNanos = clock.getAsLong() + DISCONNECT_NANOS;
      beginRequest(Command.DISCONNECT_PEER).putInt32(Avp.DISCONNECT_CAUSE, REBOOTING);
      send();
    } else if (state == State.WAIT_CER || state == State.WAIT_CEA) {
      close(reason);
    }
  }

  /** Closes with no DPR, once what was sent has been delivered. */
  public void close(String reason) {
    end(reason);
    connection.close();
  }

  /** Drops the connection at once, with all that is unread or undelivered. */
  public void reset(String reason) {
    end(reason);
    connection.reset();
  }

  @Override
  public void onMessage(Message message, long arrivedNanos) {
    if (state == State.CLOSED) {
      return;
    }
    boolean exchanging = state == State.WAIT_CER || state == State.WAIT_CEA;
    boolean outOfTurn =
        exchanging
            && (message.command() != Command.CAPABILITIES_EXCHANGE
                || message.isRequest() != (state == State.WAIT_CER));
    if (outOfTurn) {
      reset("its first message was not a " + (state == State.WAIT_CER ? "CER" : "CEA"));
      return;
    }
    long nowNanos = clock.getAsLong();
    if (echo.isLost(nowNanos)) {
      reset("it left a DWR unanswered for 30 s, so its messages may be of any age");
      return;
    }
    watchdog.onMessage(nowNanos);
    echo.onMessage(arrivedNanos, nowNanos);
    boolean framed = message.version() == Message.VERSION && message.length() % 4 == 0;
    try {
      if (!framed) {
        throw new DiameterException(
            message.version() == Message.VERSION
                ? Result.INVALID_MESSAGE_LENGTH
                : Result.UNSUPPORTED_VERSION);
      }
      if (message.isRequest()) {
        onRequest(message, arrivedNanos);
      } else {
        onAnswer(message, arrivedNanos);
      }
    } catch (DiameterException fault) {
      handler.onFault(message.command(), fault.result());
      if (!message.isRequest()) {
        reset(describe(fault, exchanging));
        return;
      }
      answer(message, fault.result(), fault);
      // After a bad header, nothing says where the next message starts.
      if (exchanging || !framed) {
        close(describe(fault, exchanging));
      }
    }
    probe(Echo.ONLY_IN_DOUBT);
  }

  @Override
  public void onClose() {
    state = State.CLOSED;
    handler.onClose();
  }

  private void onRequest(Message request, long arrivedNanos) {
    if (request.isError()) {
      throw new DiameterException(Result.INVALID_HDR_BITS);
    }
    switch (request.command()) {
      case CAPABILITIES_EXCHANGE -> {
        RemoteNode remote = RemoteNode.read(request, local, connection.isTls());
        // RFC 6733 5.6: a second CER is answered, and changes nothing.
        if (state == State.WAIT_CER) {
          admit(remote);
          answer(request, Result.SUCCESS, null);
          open(remote);
        } else {
          answer(request, Result.SUCCESS, null);
        }
      }
      case DEVICE_WATCHDOG -> answer(request, Result.SUCCESS, null);
      case DISCONNECT_PEER -> {
        answer(request, Result.SUCCESS, null);
        drain();
      }
      default -> {
        Application application = Application.find(request.applicationId());
        if (application == Application.BASE) {
          throw new DiameterException(Result.COMMAND_UNSUPPORTED);
        }
        if ((application == null || (applications & application.bit()) == 0)
            && !handler.relays(request.applicationId())) {
          throw new DiameterException(Result.APPLICATION_UNSUPPORTED);
        }
        handler.onMessage(request, arrivedNanos);
      }
    }
  }

  private void onAnswer(Message answer, long arrivedNanos) {
    switch (answer.command()) {
      case CAPABILITIES_EXCHANGE -> {
        if (state == State.WAIT_CEA) {
          Result result = Result.of(answer);
          if (!result.isSuccess()) {
            throw new DiameterException(result);
          }
          RemoteNode remote = RemoteNode.read(answer, local, connection.isTls());
          admit(remote);
          open(remote);
        }
      }
      case DEVICE_WATCHDOG -> {
        owesProbe = false;
        watchdog.onWatchdogAnswer();
        echo.onWatchdogAnswer(answer.hopByHopId(), clock.getAsLong());
      }
      case DISCONNECT_PEER -> {
        if (state == State.CLOSING) {
          drain();
        }
      }
      default -> handler.onMessage(answer, arrivedNanos);
    }
  }

  private void admit(RemoteNode remote) {
    if (!handler.admits(remote)) {
      throw new DiameterException(Result.UNKNOWN_PEER);
    }
    relayed = handler.relayedFor(remote.host());
    if (remote.applications().isEmpty() && relayed.stream().noneMatch(remote::offers)) {
      throw new DiameterException(Result.NO_COMMON_APPLICATION);
    }
  }

  private void open(RemoteNode remote) {
    state = State.OPEN;
    applications = Application.bits(remote.applications());
    handler.onOpen(remote);
  }

  private void answer(Message request, Result result, @Nullable DiameterException fault) {
    Envelope envelope = Envelope.of(request);
    envelope.beginAnswer(out, result).putEncoded(origin);
    if (!result.isProtocolError()) {
      if (request.command() == Command.CAPABILITIES_EXCHANGE) {
        local.putCapabilities(out, connection.localAddresses(), relayed);
      } else if (request.applicationId() != Application.BASE.id()) {
        out.putNoStateMaintained();
      }
    }
    if (fault != null) {
      fault.putDetails(out);
    }
    envelope.endAnswer(out);
    send();
  }

  private MessageWriter beginRequest(Command command) {
    return out.beginRequest(command, nextHopByHopId(), random.nextInt()).putEncoded(origin);
  }

  private void send() {
    connection.send(out.end());
  }

  private void drain() {
    if (state == State.OPEN) {
      deadlineNanos = clock.getAsLong() + DISCONNECT_NANOS;
    }
    state = State.DRAINING;
    poll();
  }

  private String whatIsOverdue() {
    return switch (state) {
      case WAIT_CER -> "it sent no CER within 10 s";
      case WAIT_CEA -> "it did not answer our CER within 10 s";
      case CLOSING -> "it did not answer our DPR within 3 s";
      case DRAINING -> "requests were still under way 3 s after a DPR";
      case OPEN, CLOSED -> throw new IllegalStateException(state + " has no deadline");
    };
  }

  private static String describe(DiameterException fault, boolean exchanging) {
    return exchanging
        ? "the capabilities exchange failed with result " + fault.result()
        : "it sent a malformed message (" + fault.result() + ")";
  }

  private void end(String reason) {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      closeReason = reason;
    }
  }
}
