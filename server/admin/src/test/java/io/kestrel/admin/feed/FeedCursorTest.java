package io.kestrel.admin.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.ApiException;
import io.kestrel.protocol.Feed.Scope;
import io.kestrel.protocol.FeedPosition;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theLongestFitsARequestsHeaderAndIsReadBack() {
    FeedCursor cursor = longest(4096);
    assertThat(cursor.text()).hasSizeLessThan(120 << 10);
    assertThat(FeedCursor.parse(cursor.text())).isEqualTo(cursor);
  }

  @Test
  void aDamagedOneIsNeverTakenForAnother() {
    FeedCursor cursor = longest(8);
    String text = cursor.text();
    for (int tries = 0; tries < 5000; tries++) {
      int at = random.nextInt(text.length());
      String rest =
          random.nextBoolean() ? "" : (char) random.nextInt(32, 127) + text.substring(at + 1);
      try {
        assertThat(FeedCursor.parse(text.substring(0, at) + rest)).isEqualTo(cursor);
      } catch (ApiException e) {
        assertThat(e.status()).isEqualTo(ApiException.INVALID);
      }
    }
  }

  @Test
  void aForgedOneGetsNoKeysAndReachesNoNode() {
    var impossible = new FeedPosition(1, 5, 9, -1, false);
    for (FeedCursor forged :
        List.of(
            new FeedCursor(Scope.BACKUP, List.of(FeedPosition.START)),
            new FeedCursor(Scope.PROVISIONING, List.of(impossible)))) {
      assertThatThrownBy(() -> FeedCursor.parse(forged.text())).isInstanceOf(ApiException.class);
    }
  }

  private FeedCursor longest(int partitions) {
    Stream<FeedPosition> positions =
        Stream.generate(() ->
            new FeedPosition(
                random.nextInt() | 1,
                random.nextLong(1L << 43),
                random.nextLong(1L << 43, 1L << 44),
                random.nextInt(Integer.MAX_VALUE),
                random.nextBoolean()));
    return new FeedCursor(Scope.REGISTRATIONS, positions.limit(partitions).toList());
  }
}
