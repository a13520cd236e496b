package io.kestrel.admin.feed;

import io.kestrel.api.ApiException;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** A reader's place in every partition. Its text is deflated, which also gives it a checksum. */
record FeedCursor(Feed.Scope scope, List<FeedPosition> positions) {
  private static final int FORMAT = 1;
  private static final int MAX_BYTES = 256 << 10;

  static FeedCursor parse(String text) {
    try (var bytes =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getUrlDecoder().decode(text)))) {
      var in = new Decoder(bytes.readNBytes(MAX_BYTES));
      boolean known = in.getByte() == FORMAT;
      var cursor = new FeedCursor(in.getEnum(Feed.Scope.values()), in.getAll(FeedPosition::decode));
      // Anybody can make a cursor, and a backup's scope has the keys.
      if (known
          && in.remaining() == 0
          && cursor.scope != Feed.Scope.BACKUP
          && cursor.positions.stream().allMatch(FeedPosition::isSound)) {
        return cursor;
      }
      throw unreadable();
    } catch (IOException | IllegalArgumentException | MalformedException _) {
      throw unreadable();
    }
  }

  String text() {
    var out = new Encoder().putByte(FORMAT).putEnum(scope);
    out.putAll(positions, out::put);
    try (var bytes = new DeflaterInputStream(new ByteArrayInputStream(out.toBytes()))) {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ApiException unreadable() {
    return ApiException.invalid(
        "the cursor is damaged or cut short: give a whole one from the feed, or 'now', or none");
  }
}
