package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the owner's state in memory, beside the present one. It goes to disk as a checkpoint, and
 * only then takes the place of the state and the log.
 */
final class SnapshotReceiver {
  private final Environment env;
  private final Pace pace;
  private final Peers peers;
  private final HardState hardState;
  private final Applier<?> applier;
  private StateMachine.@Nullable Sink sink;

  /** Set by the last chunk. */
  private @Nullable Base end;

  private boolean saving;
  private int ownerSite;
  private long transfer;
  private int received;
  private long confirmedNanos;

  SnapshotReceiver(
      Environment env, Pace pace, Peers peers, HardState hardState, Applier<?> applier) {
    this.env = env;
    this.pace = pace;
    this.peers = peers;
    this.hardState = hardState;
    this.applier = applier;
  }

  /** Whether the state is on its way to disk. The log is then replaced, and must not change. */
  boolean isComplete() {
    return saving;
  }

  /** Whether the next checkpoint would be of a state that has arrived. */
  boolean hasWholeState() {
    return sink != null && end != null;
  }

  void onChunk(int site, Message.Chunk chunk) {
    boolean next = sink != null && chunk.transfer() == transfer && chunk.number() == received;
    if (!saving && (next || chunk.number() == 0)) {
      ownerSite = site;
      transfer = chunk.transfer();
      accept(chunk.number(), chunk.bytes());
      confirm();
      if (chunk.last() && sink != null && !sink.isAdmitted()) {
        close();
      } else if (chunk.last()) {
        end = chunk.base();
        env.requestCheckpoint();
      }
    }
  }

  void replay(LogRecord.Received record) {
    accept(record.number(), new Decoder(record.bytes()));
    if (record.last()) {
      end = new Base(record.position(), record.suspendedSite(), List.of());
      install();
    }
  }

  /** Begins a checkpoint of the state that has arrived, or returns null if none has. */
  StateMachine.@Nullable Source save(Encoder out) {
    if (sink == null || end == null) {
      return null;
    }
    saving = true;
    hardState.saveReplaced(out, end);
    return sink.snapshot();
  }

  /** The checkpoint that was last begun is on disk. */
  void onSaved() {
    if (saving) {
      saving = false;
      install();
      env.write(new LogRecord.Continues(hardState.log.last()));
    }
  }

  void tick() {
    if (sink == null) {
      return;
    }
    long silentNanos = env.nowNanos() - confirmedNanos;
    if (end != null && silentNanos >= pace.heartbeatNanos()) {
      confirm();
    } else if (silentNanos > SnapshotSender.patienceNanos(pace)) {
      abandon();
    }
  }

  /** Gives up a state that is not yet on its way to disk. */
  void abandon() {
    if (!saving) {
      close();
    }
  }

  void close() {
    if (sink != null) {
      sink.abort();
      sink = null;
      end = null;
      saving = false;
    }
  }

  private void accept(int number, Decoder bytes) {
    if (number == 0) {
      close();
      sink = applier.machine.restore();
    }
    if (sink != null) {
      sink.accept(bytes);
      received = number + 1;
    }
  }

  private void confirm() {
    confirmedNanos = env.nowNanos();
    peers.send(ownerSite, new Message.ChunkTaken(transfer, received - 1));
  }

  private void install() {
    StateMachine.Sink whole = sink;
    Base last = end;
    sink = null;
    end = null;
    if (whole != null && last != null) {
      applier.install(whole, last);
    }
  }
}
