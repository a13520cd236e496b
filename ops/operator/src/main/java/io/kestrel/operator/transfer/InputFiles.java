package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an import's files, one file after another and each by its own header. A row's line
 * becomes a <i>place</i>, which has the file's index in its upper bits.
 */
final class InputFiles implements RowReader, Closeable {
  private static final int LINE_BITS = 36;

  interface Opener {
    RowReader open(int index, InputStream in, BiConsumer<Long, String> notes) throws IOException;
  }

  private final List<Path> files;
  private final Opener opener;
  private final BiConsumer<Long, String> notes;
  private int index = -1;
  private InputStream in = InputStream.nullInputStream();
  private RowReader rows = () -> null;

  InputFiles(List<Path> files, Opener opener, BiConsumer<Long, String> notes) {
    this.files = files;
    this.opener = opener;
    this.notes = notes;
  }

  static int fileOf(long place) {
    return (int) (place >> LINE_BITS);
  }

  static long lineOf(long place) {
    return place & ((1L << LINE_BITS) - 1);
  }

  @Override
  public @Nullable Row next() throws IOException {
    try {
      Row row = rows.next();
      if (row == null && index + 1 < files.size()) {
        row = openNext();
      }
      return row == null || index == 0 ? row : placed(row);
    } catch (ApiException e) {
      throw failure(e.reason(), e);
    } catch (IOException e) {
      throw failure(String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private Row openNext() throws IOException {
    in.close();
    in = Files.newInputStream(files.get(++index));
    rows = opener.open(index, in, (line, note) -> notes.accept(place(line), note));
    Row first = rows.next();
    if (first == null) {
      throw new IOException("the file has no subscribers in it");
    }
    return first;
  }

  private IOException failure(String why, Exception cause) {
    return new IOException(files.get(index) + ": " + why, cause);
  }

  private long place(long line) {
    return (long) index << LINE_BITS | line;
  }

  private Row placed(Row row) {
    long place = place(row.line());
    return switch (row) {
      case Row.Bad bad -> new Row.Bad(place, bad.error());
      case Row.Good(long _, SubscriberWrite w, var profile, var rowNotes) ->
          new Row.Good(
              place,
              new SubscriberWrite(
                      w.imsi(),
                      w.msisdn(),
                      w.k(),
                      w.op(),
                      w.opc(),
                      w.amf(),
                      w.sqn(),
                      w.profile(),
                      w.barred(),
                      w.staticAddresses(),
                      place)
                  .with(w.attributes()),
              profile,
              rowNotes);
    };
  }
}
