package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;

/** Makes a new partition what a retiree would be after a restart, a few pages at a time. */
final class Revival {
  final Partition copy;
  private final Services shard;
  private final PartitionImage image;
  private final PartitionImage.Loader loader;

  Revival(Partition retiree, Services shard) {
    this.shard = shard;
    copy = new Partition(retiree.id(), shard, retiree.mark());
    image = new PartitionImage(retiree, retiree.tenure.stored());
    loader = new PartitionImage.Loader(copy);
  }

  boolean isComplete() {
    return !image.hasNext();
  }

  void step() {
    shard.health.onCopying();
    byte[] chunk = Encoder.bytesOf(image::next);
    Invariant.check(!image.hasFailed(), "a retiree can be copied, or else read from disk again");
    loader.accept(new Decoder(chunk));
  }

  /** Call it once it is complete. */
  void install() {
    image.close();
    loader.install();
  }

  void abort() {
    image.close();
    loader.abort();
    copy.close();
  }
}
