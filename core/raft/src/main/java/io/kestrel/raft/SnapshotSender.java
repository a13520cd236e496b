package io.kestrel.raft;

/** Sends the whole state to a follower, a few chunks ahead of its disk. */
final class SnapshotSender {
  private static final int WINDOW_CHUNKS = 8;

  /** Few at a time, so that no turn of the shard is long. */
  private static final int CHUNKS_PER_TICK = 2;

  final Position position;
  private final int suspendedSite;
  private final int site;
  private final Environment env;
  private final Pace pace;
  private final Peers peers;
  private final StateMachine.Source source;
  private final long id;
  private int sent;
  private int stored;
  private long progressNanos;

  SnapshotSender(
      int site,
      Environment env,
      Pace pace,
      Peers peers,
      Position position,
      int suspendedSite,
      StateMachine.Source source) {
    this.site = site;
    this.env = env;
    this.pace = pace;
    this.peers = peers;
    this.position = position;
    this.suspendedSite = suspendedSite;
    this.source = source;
    id = env.random().nextLong();
    progressNanos = env.nowNanos();
  }

  /** How long either end waits for the other. */
  static long patienceNanos(Pace pace) {
    return 5 * pace.electionNanos();
  }

  /** Sends more chunks if there is room. Returns false once the follower has stopped answering. */
  boolean proceed() {
    int limit = Math.min(stored + WINDOW_CHUNKS, sent + CHUNKS_PER_TICK);
    while (source.hasNext() && sent < limit && env.canStreamTo(site)) {
      byte[] bytes = source.next();
      peers.send(
          site, new Message.Chunk(id, sent++, !source.hasNext(), position, suspendedSite, bytes));
    }
    return env.nowNanos() - progressNanos < patienceNanos(pace);
  }

  void onStored(Message.ChunkStored chunk) {
    if (chunk.transfer() == id && chunk.number() >= stored) {
      stored = chunk.number() + 1;
      progressNanos = env.nowNanos();
    }
  }

  void close() {
    source.close();
  }
}
