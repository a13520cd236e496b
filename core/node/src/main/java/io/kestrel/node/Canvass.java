package io.kestrel.node;

import io.kestrel.codec.Endpoint;

/** What is left of the vote that was undone. It goes with its last call, in {@link Partition}. */
final class Canvass {
  void onReplica(Endpoint holder, int partition) {}
}
