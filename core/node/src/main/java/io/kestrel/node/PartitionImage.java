package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.Image;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A checkpoint of one partition: the replica's ledger and the lane, then the replicated state. */
final class PartitionImage implements StateMachine.Source {
  private final Image laneRows;
  private final StateMachine.Source state;
  private byte @Nullable [] head;

  PartitionImage(Partition partition) {
    Encoder out = new Encoder();
    state = partition.replica.save(out);
    laneRows = partition.lane.save(out);
    head = out.putInt(laneRows.chunks()).toBytes();
  }

  /** Fills a new partition from the chunks of a checkpoint. */
  static void load(Partition partition, Iterator<Decoder> chunks) {
    Decoder in = chunks.next();
    partition.replica.load(in);
    Consumer<Decoder> laneRows = partition.lane.load(in);
    for (int left = in.getInt(); left > 0; left--) {
      laneRows.accept(chunks.next());
    }
    StateMachine.Sink sink = partition.machine.restore();
    chunks.forEachRemaining(sink::accept);
    sink.install();
  }

  @Override
  public boolean hasNext() {
    return state.hasNext();
  }

  @Override
  public void next(Encoder out) {
    if (head != null) {
      out.putRaw(head, 0, head.length);
      head = null;
    } else if (laneRows.hasNext()) {
      laneRows.next(out);
    } else {
      state.next(out);
    }
  }

  @Override
  public void close() {
    laneRows.close();
    state.close();
  }
}
