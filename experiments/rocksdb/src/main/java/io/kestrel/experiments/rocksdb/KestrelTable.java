package io.kestrel.experiments.rocksdb;

import io.kestrel.store.Column;
import io.kestrel.codec.Encoder;

import io.kestrel.store.Image;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/** The product's {@link Rows} and {@link KeyIndex}. */
final class KestrelTable implements Table {
  private final Memory memory = new Memory();
  private final Rows rows = new Rows(Long.BYTES + Values.BYTES, memory);
  private final KeyIndex index = new KeyIndex(rows, Column.FIRST_LONG, memory);
  private final Path folder;

  KestrelTable(Path folder) {
    this.folder = folder;
  }

  @Override
  public void load(long first, int count) {
    byte[] value = new byte[Values.BYTES];
    for (long imsi = first; imsi < first + count; imsi++) {
      Values.fill(imsi, value);
      rows.putBytes(index.add(imsi), Long.BYTES, value);
    }
  }

  /** Writes what a snapshot holds, unencrypted like RocksDB's files. */
  @Override
  public void settle() throws IOException {
    Image image = rows.image();
    try (var out = new FileOutputStream(folder.resolve("snapshot").toFile())) {
      for (var page = new Encoder(); image.hasNext(); page.clear()) {
        image.next(page);
        out.write(page.array(), 0, page.size());
      }
      out.getFD().sync();
    }
    image.close();
  }

  @Override
  public void read(long imsi, byte[] value) {
    rows.getBytes(index.find(imsi), Long.BYTES, value, value.length);
  }

  @Override
  public void update(long imsi, byte[] value) {
    int row = index.find(imsi);
    rows.getBytes(row, Long.BYTES, value, value.length);
    Values.advance(value);
    rows.putBytes(row, Long.BYTES, value);
  }

  @Override
  public void close() {
    index.close();
    rows.close();
  }
}
