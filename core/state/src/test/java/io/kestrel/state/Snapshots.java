package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.raft.StateMachine;

/** Passes a state through its snapshot. */
public final class Snapshots {
  private Snapshots() {}

  /** Returns the size of the largest chunk. The two machines may be one. */
  public static int copy(PartitionMachine from, PartitionMachine to) {
    StateMachine.Source source = from.snapshot();
    StateMachine.Sink sink = to.restore();
    int largest = 0;
    while (source.hasNext()) {
      byte[] chunk = Encoder.bytesOf(source::next);
      largest = Math.max(largest, chunk.length);
      sink.accept(new Decoder(chunk));
    }
    source.close();
    sink.install();
    return largest;
  }
}
