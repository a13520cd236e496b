package io.kestrel.state.notice;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.state.part.Batches;
import io.kestrel.store.Image;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link NoticeTable} as it was at one moment, a page at a time. */
final class FrozenNotices<T extends Encodable> implements Batches<T> {
  interface Reader<T> {
    /** Null if the row gives no item. */
    @Nullable T read(NoticeTable table, int row);
  }

  private final NoticeTable copy;
  private final Image image;
  private final Reader<T> reader;
  private final List<T> last;
  private boolean closed;

  /** {@code last} follows the rows' items. */
  FrozenNotices(NoticeTable table, Reader<T> reader, List<T> last) {
    copy = table.withoutRows();
    image = table.rows.image();
    this.reader = reader;
    this.last = last;
  }

  @Override
  public boolean hasNext() {
    return !closed;
  }

  @Override
  public List<T> next() {
    List<T> items = new ArrayList<>();
    int first = Math.max(1, copy.rows.size());
    if (image.hasNext()) {
      copy.rows.load(new Decoder(Encoder.bytesOf(image::next)));
    }
    for (int row = first; row < copy.rows.size(); row++) {
      T item = reader.read(copy, row);
      if (item != null) {
        items.add(item);
      }
    }
    if (!image.hasNext()) {
      items.addAll(last);
      close();
    }
    return items;
  }

  @Override
  public void close() {
    closed = true;
    image.close();
    copy.rows.close();
  }
}
