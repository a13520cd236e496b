package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** Which of a turn's gathered messages must be written by when. */
final class Deadlines {
  /** Pairs of a message's offset and its deadline, by offset. */
  private final LongArrayList pairs = new LongArrayList();

  void add(int offset, long deadlineNanos) {
    pairs.addLong(offset);
    pairs.addLong(deadlineNanos);
  }

  /** Takes the late messages out, and forgets all deadlines. Returns how many bytes are left. */
  int cutLate(byte[] gathered, int bytes, long nowNanos, Consumer<Message> late) {
    int kept = 0;
    int next = 0;
    for (int i = 0; i < pairs.size(); i += 2) {
      if (nowNanos - pairs.getLong(i + 1) >= 0) {
        int start = (int) pairs.getLong(i);
        int end = start + Message.lengthAt(gathered, start);
        late.accept(new Message().wrap(Arrays.copyOfRange(gathered, start, end), 0));
        System.arraycopy(gathered, next, gathered, kept, start - next);
        kept += start - next;
        next = end;
      }
    }
    pairs.clear();
    if (next > 0) {
      System.arraycopy(gathered, next, gathered, kept, bytes - next);
    }
    return kept + bytes - next;
  }
}
