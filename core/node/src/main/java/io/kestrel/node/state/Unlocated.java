package io.kestrel.node.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The subscribers whose registration was lost, as in a restore, and the MMEs that may still serve
 * them. A Reset does not mend that: an MME may refuse it, and otherwise waits for the phone's next
 * radio contact (TS 29.272 5.2.4.1.2). So such a subscriber is cancelled at all these MMEs, which
 * answer with success if they do not know it (5.2.1.2.2).
 */
final class Unlocated {
  /** One change can owe a notice to every MME. Beyond this many, it waits for their answers. */
  static final int MAX_NOTICES = 100_000;

  private final PartitionState state;
  private final Map<Long, Host> mmes = new TreeMap<>();

  /** Later rows were added after the loss. */
  private int rows;

  Unlocated(PartitionState state) {
    this.state = state;
  }

  /** From now on, these MMEs may serve any present subscriber that has never registered here. */
  Answer suspect(List<Host> more) {
    if (mmes.size() + more.stream().filter(mme -> !mmes.containsKey(mme.key())).count()
        > PartitionState.MAX_MMES) {
      return Refusal.CONFLICT.answer();
    }
    more.forEach(mme -> mmes.put(mme.key(), mme));
    rows = state.subscribers.size();
    return Answer.DONE;
  }

  Answer end() {
    mmes.clear();
    rows = 0;
    return Answer.DONE;
  }

  void forget(long hostKey) {
    mmes.remove(hostKey);
  }

  Collection<Host> mmes() {
    return mmes.values();
  }

  Collection<Host> mmesOf(int row) {
    return row < rows && state.subscribers.registeredIndex(row) == 0 ? mmes() : List.of();
  }

  boolean hasRoomToCancel(int row) {
    return mmesOf(row).isEmpty() || state.notices.size() < MAX_NOTICES;
  }

  void save(Encoder out) {
    out.putInt(rows).putAll(mmes(), out::put);
  }

  void load(Decoder in) {
    rows = in.getInt();
    in.getAll(Host::decode).forEach(mme -> mmes.put(mme.key(), mme));
  }
}
