package io.kestrel.client;

import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One reader's way through the changes of all partitions. Its caller makes the calls. */
public final class FeedReader {
  /** Hears what the reader learns, in order. */
  public interface Listener {
    /** All that it has heard is void, and the whole state follows. */
    void onReset();

    /** States follow in the place of some events. */
    void onBehind();

    void onEvent(FeedEvent.Dated event);
  }

  private final Feed.Scope scope;
  private final List<FeedPosition> positions;
  private final Listener listener;

  /** {@code from} has a position for each partition. */
  public FeedReader(Feed.Scope scope, List<FeedPosition> from, Listener listener) {
    this.scope = scope;
    positions = new ArrayList<>(from);
    this.listener = listener;
  }

  /** The calls of one round. They may be made at once, and any of them may fail. */
  public List<Feed.Read> reads() {
    boolean begun = cursor().isPresent();
    return IntStream.range(0, positions.size())
        .mapToObj(partition -> new Feed.Read(partition, scope, positions.get(partition)))
        .filter(read -> begun || !hasBegun(read.from()))
        .toList();
  }

  /** Returns whether that partition has nothing more from before the call. */
  public boolean accept(Feed.Read read, Feed.Changes changes) {
    if (!read.from().equals(positions.get(read.partition()))) {
      return false; // It was asked before a reset.
    }
    if (changes.reset()) {
      // Readers know no partitions, so they could not tell whom to forget.
      Collections.fill(positions, FeedPosition.START);
      listener.onReset();
      return false;
    }
    if (changes.missed()) {
      listener.onBehind();
    }
    changes.events().forEach(listener::onEvent);
    positions.set(read.partition(), changes.next());
    return !changes.more();
  }

  /**
   * Where another reader can go on, even if this one has heard more by then. There is no such place
   * until each partition has answered.
   */
  public Optional<List<FeedPosition>> cursor() {
    return positions.stream().allMatch(FeedReader::hasBegun)
        ? Optional.of(List.copyOf(positions))
        : Optional.empty();
  }

  private static boolean hasBegun(FeedPosition position) {
    return position.history() != FeedPosition.NO_HISTORY;
  }
}
