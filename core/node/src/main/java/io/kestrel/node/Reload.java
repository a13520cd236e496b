package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.store.Reread;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a halted replica's state again from its disk, as a start would, in a copy that stops short
 * of the faulty entry. Nobody hears of that copy, and it writes nothing.
 */
final class Reload implements Reread.Reader {
  private final Partition original;
  private final Services shard;
  private final long lastIndex;
  private final Consumer<@Nullable Partition> done;
  private final Reread reread;
  private final Decoder record = new Decoder();
  private @Nullable Partition copy;
  private PartitionImage.@Nullable Loader loader;

  /** {@code done} gets the copy, which is closed afterwards, or null if none got that far. */
  Reload(Partition original, Services shard, Consumer<@Nullable Partition> done) {
    this.original = original;
    this.shard = shard;
    this.done = done;
    lastIndex = original.replica.appliedIndex();
    int id = original.id();
    reread =
        shard.store.reread(id, original.mark().batch(), (in, out) -> filter(id, in, out), this);
  }

  void tick() {
    reread.tick();
  }

  void cancel() {
    reread.cancel();
    discardCopy();
  }

  @Override
  public void chunk(Decoder chunk) {
    if (loader == null) {
      loader = new PartitionImage.Loader(beginCopy());
    }
    loader.accept(chunk);
  }

  @Override
  public void records(Decoder records) {
    install();
    while (records.remaining() > 0) {
      records.getSized(record).skip(Short.BYTES);
      RecordKind kind = RecordKind.decode(record);
      if (kind == RecordKind.CREATE) {
        beginCopy();
      } else if (copy != null && !copy.replay(kind, record)) {
        discardCopy();
      }
    }
    shard.applies.run();
  }

  @Override
  public void end(boolean whole) {
    if (whole) {
      install();
      if (copy != null) {
        copy.halt.goOn(); // The original has passed any mark that has no verdict.
      }
      shard.applies.run();
    }
    boolean sound =
        whole
            && copy != null
            && !copy.replica.isStateInDoubt()
            && copy.replica.appliedIndex() == lastIndex;
    done.accept(sound ? copy : null);
    discardCopy();
  }

  private Partition beginCopy() {
    discardCopy();
    copy = new Partition(original.id(), shard, original.mark());
    copy.halt.goNoFurtherThan(lastIndex);
    return copy;
  }

  private void install() {
    if (loader != null) {
      loader.install();
      loader = null;
    }
  }

  private void discardCopy() {
    if (loader != null) {
      loader.abort();
      loader = null;
    }
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  /** The lane was never in doubt, and most records are its. */
  private static void filter(int id, Decoder batch, Encoder out) {
    var one = new Decoder();
    while (batch.remaining() > 0) {
      int start = batch.position();
      if (batch.getSized(one).getShort() == id && RecordKind.decode(one) != RecordKind.LANE) {
        out.putRaw(batch.array(), start, batch.position() - start);
      }
    }
  }
}
