package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.Image;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A checkpoint of one partition: the replica's ledger and the lane, then the replicated state. */
final class PartitionImage implements StateMachine.Source {
  private static final int DORMANT = 1;
  private static final int HALTED = 2;
  private static final int UNSENT = 3;

  private final Image laneRows;
  private final StateMachine.Source state;
  private byte @Nullable [] head;

  PartitionImage(Partition partition, Dormancy dormancy) {
    Invariant.check(partition.replica.canBeSaved(), "no state that is in doubt is copied");
    Encoder out = new Encoder();
    state = partition.replica.save(out);
    laneRows = partition.lane.save(out);
    out.putInt(laneRows.chunks()).putAdded(DORMANT, dormancy.ordinal(), 0);
    Halt.Mark halt = partition.halt.mark();
    head = out.putAdded(HALTED, halt.index(), 0).putAdded(UNSENT, halt.unsentSites(), 0).toBytes();
  }

  /** Fills a new partition from the chunks of a checkpoint. */
  static final class Loader {
    private final Partition partition;
    private final StateMachine.Sink state;
    private @Nullable Consumer<Decoder> laneRows;
    private int laneChunks;
    private Halt.Mark halt = Halt.Mark.NONE;

    Loader(Partition partition) {
      this.partition = partition;
      state = partition.machine.restore();
    }

    void accept(Decoder chunk) {
      if (laneRows == null) {
        partition.replica.load(chunk);
        laneRows = partition.lane.load(chunk);
        laneChunks = chunk.getInt();
        partition.tenure.onRead(Dormancy.values()[(int) chunk.getAdded(DORMANT, 0)]);
        halt = new Halt.Mark(chunk.getAdded(HALTED, 0), (int) chunk.getAdded(UNSENT, 0));
      } else if (laneChunks > 0) {
        laneChunks--;
        laneRows.accept(chunk);
      } else {
        state.accept(chunk);
      }
    }

    void install() {
      state.install();
      partition.halt.onLoaded(halt);
    }

    void abort() {
      state.abort();
    }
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
  public boolean hasFailed() {
    return state.hasFailed();
  }

  @Override
  public void close() {
    laneRows.close();
    state.close();
  }
}
