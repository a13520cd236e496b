package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.Image;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A checkpoint of one partition: the replica's ledger and the lane, then the replicated state. */
final class PartitionImage implements StateMachine.Source {
  private final Image laneRows;
  private final StateMachine.Source state;
  private byte @Nullable [] head;

  PartitionImage(Partition partition) {
    Encoder out = new Encoder();
    partition.replica.save(out);
    laneRows = partition.lane.save(out);
    head = out.putInt(laneRows.chunks()).toBytes();
    state = partition.machine.snapshot();
  }

  /** Fills a new partition from the chunks of a checkpoint. */
  static void load(Partition partition, Iterator<Decoder> chunks) {
    Decoder in = chunks.next();
    partition.replica.load(in);
    partition.lane.load(in);
    for (int left = in.getInt(); left > 0; left--) {
      partition.lane.loadRows(bytesOf(chunks.next()));
    }
    StateMachine.Sink sink = partition.machine.restore();
    chunks.forEachRemaining(chunk -> sink.accept(bytesOf(chunk)));
    sink.install();
  }

  @Override
  public boolean hasNext() {
    return state.hasNext();
  }

  @Override
  public byte[] next() {
    byte[] first = head;
    head = null;
    return first != null ? first : laneRows.hasNext() ? laneRows.next() : state.next();
  }

  @Override
  public void close() {
    laneRows.close();
    state.close();
  }

  private static byte[] bytesOf(Decoder chunk) {
    return chunk.getRaw(chunk.remaining());
  }
}
