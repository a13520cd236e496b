package io.kestrel.node.link;

import io.kestrel.codec.Link;
import io.kestrel.state.KeyHistory;
import org.jspecify.annotations.Nullable;

/** What each end of a link has told the other of each partition's {@link KeyHistory}. */
public final class KeyNews {
  /**
   * One partition's news.
   *
   * @param waiver the last that the copy behind it knew of
   */
  public record Told(long waiver, KeyHistory history) {}

  private final Link link;
  private final @Nullable Told[] heard;
  private final long[] sentIndexes;

  KeyNews(Link link, int partitions) {
    this.link = link;
    heard = new Told[partitions];
    sentIndexes = new long[partitions];
  }

  public @Nullable Told heard(int partition) {
    return heard[partition];
  }

  public Told onHeard(ToShard.KeysEnded news) {
    Told told = heard[news.partition()];
    if (told != null
        && told.waiver == news.waiver()
        && told.history.lastIndex() == news.span().afterIndex()) {
      told.history.append(news.span());
    } else {
      told = new Told(news.waiver(), new KeyHistory(news.span()));
      heard[news.partition()] = told;
    }
    return told;
  }

  /** Sends what came after this entry, less what has been sent. Null takes earlier news back. */
  public void tell(int partition, @Nullable Told news, long afterIndex) {
    long sentIndex = sentIndexes[partition];
    long lastIndex = news == null ? 0 : news.history.lastIndex();
    if (lastIndex != sentIndex && link.isWritable()) {
      sentIndexes[partition] = lastIndex;
      long sinceIndex = sentIndex < lastIndex ? Math.max(sentIndex, afterIndex) : afterIndex;
      link.send(
          news == null
              ? new ToShard.KeysEnded(partition, 0, KeyHistory.Span.unknownUpTo(0))
              : new ToShard.KeysEnded(partition, news.waiver, news.history.since(sinceIndex)));
    }
  }
}
