package io.kestrel.raft;

import org.jspecify.annotations.Nullable;

/** Receives the owner's state. The chunks go through the write-ahead log, like any other change. */
final class SnapshotReceiver {
  private final Environment env;
  private final Pace pace;
  private final Peers peers;
  private final Applier<?> applier;
  private StateMachine.@Nullable Sink sink;

  /** Set by the last chunk. From then on the state is installed whatever happens. */
  private LogRecord.@Nullable Received complete;

  private int ownerSite;
  private long transfer;
  private int received;
  private int sealed;
  private long progressNanos;

  SnapshotReceiver(Environment env, Pace pace, Peers peers, Applier<?> applier) {
    this.env = env;
    this.pace = pace;
    this.peers = peers;
    this.applier = applier;
  }

  boolean isReceiving() {
    return sink != null;
  }

  /** Whether the log is about to be replaced, and so must not change. */
  boolean isComplete() {
    return complete != null;
  }

  void onChunk(int site, Message.Chunk chunk) {
    boolean next = sink != null && chunk.transfer() == transfer && chunk.number() == received;
    if (complete == null && (next || chunk.number() == 0)) {
      ownerSite = site;
      transfer = chunk.transfer();
      progressNanos = env.nowNanos();
      var record =
          new LogRecord.Received(
              chunk.number(), chunk.last(), chunk.position(), chunk.suspendedSite(), chunk.bytes());
      env.write(record);
      accept(record);
    }
  }

  void replay(LogRecord.Received record) {
    accept(record);
    onSeal();
    installIfComplete();
  }

  void onSeal() {
    sealed = received;
  }

  void onFlushed() {
    if (sink != null && sealed > 0) {
      peers.send(ownerSite, new Message.ChunkStored(transfer, sealed - 1));
      installIfComplete();
    }
  }

  void tick() {
    if (sink != null && env.nowNanos() - progressNanos > SnapshotSender.patienceNanos(pace)) {
      abandon();
    }
  }

  /** Gives up a state that has not wholly arrived. */
  void abandon() {
    if (complete == null) {
      close();
    }
  }

  void close() {
    if (sink != null) {
      sink.abort();
      sink = null;
    }
  }

  private void accept(LogRecord.Received record) {
    if (record.number() == 0) {
      close();
      sink = applier.machine.restore();
      sealed = 0;
    }
    if (sink != null) {
      sink.accept(record.bytes());
      received = record.number() + 1;
      complete = record.last() ? record : null;
    }
  }

  private void installIfComplete() {
    if (sink != null && complete != null && sealed == received) {
      StateMachine.Sink whole = sink;
      LogRecord.Received last = complete;
      sink = null;
      complete = null;
      applier.install(whole, last.position(), last.suspendedSite());
    }
  }
}
