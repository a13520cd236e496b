package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import org.jspecify.annotations.Nullable;

/** Sends the whole state to a follower, at the pace that {@link Transfers} sets. */
final class SnapshotSender {
  static final int MAX_UNCONFIRMED = 320;

  final Position position;
  final @Nullable Endpoint receiver;
  private final Base base;
  private final int site;
  private final Environment env;
  private final Pace pace;
  private final Peers peers;
  private final StateMachine.Source source;
  private final long id;
  private final long[] sentNanos = new long[MAX_UNCONFIRMED];
  private int sent;
  private long sentBytes;
  private int confirmed;
  private long progressNanos;

  SnapshotSender(
      int site, Environment env, Pace pace, Peers peers, Base base, StateMachine.Source source) {
    this.site = site;
    this.env = env;
    this.pace = pace;
    this.peers = peers;
    this.base = base;
    position = base.position();
    this.source = source;
    receiver = env.host(site);
    id = env.random().nextLong();
    progressNanos = env.nowNanos();
  }

  /** How long either end waits for the other. */
  static long patienceNanos(Pace pace) {
    return 5 * pace.electionNanos();
  }

  boolean isAbandoned() {
    return env.nowNanos() - progressNanos >= patienceNanos(pace);
  }

  boolean hasSentAll() {
    return !source.hasNext();
  }

  boolean canSend() {
    return source.hasNext() && !source.hasFailed() && env.canStreamTo(site);
  }

  long sentBytes() {
    return sentBytes;
  }

  int unconfirmed() {
    return sent - confirmed;
  }

  void sendNext(Encoder scratch) {
    scratch.clear();
    source.next(scratch);
    if (source.hasFailed()) {
      return; // It is abandoned in time, and begun again.
    }
    var bytes = new Decoder(scratch.array(), 0, scratch.size());
    sentBytes += scratch.size();
    sentNanos[sent % MAX_UNCONFIRMED] = env.nowNanos();
    peers.send(site, new Message.Chunk(id, sent++, hasSentAll(), base, bytes));
  }

  /** A follower confirms the last chunk again and again while it waits for its disk. */
  void onTaken(Message.ChunkTaken chunk) {
    if (chunk.transfer() == id) {
      progressNanos = env.nowNanos();
      for (; confirmed <= chunk.number(); confirmed++) {
        env.transfers().onConfirmed(site, progressNanos - sentNanos[confirmed % MAX_UNCONFIRMED]);
      }
    }
  }

  void close() {
    source.close();
  }
}
