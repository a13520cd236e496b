package io.kestrel.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sealed data that is read as one: a full backup, some pieces of its changes, or both.
 *
 * @param backup null for the pieces alone
 * @param from where in the file of changes the first piece begins
 * @param to where the last one ends
 */
public record Source(@Nullable Path backup, Path changes, long from, long to) {
  public interface Pass<T> {
    T over(BackupReader reader) throws IOException;
  }

  public static Source ofFile(Path backup) {
    return new Source(backup, backup, 0, 0);
  }

  public long bytes() throws IOException {
    return (backup == null ? 0 : Files.size(backup)) + to - from;
  }

  /** What holds for the full backup's rows. Before format 5, one surcharge follows them all. */
  public Baselines firstBaselines(PrivateKeys keys) throws IOException {
    return ofFile(Objects.requireNonNull(backup))
        .read(
            keys,
            UnaryOperator.identity(),
            (_, _) -> {},
            reader -> {
              Baselines stated = reader.baselines();
              if (stated != null) {
                return stated;
              }
              reader.forEachRemaining(_ -> {});
              return Baselines.ofSurcharges(List.of(reader.surcharge()));
            });
  }

  /** Each part's bytes pass through {@code watch}. */
  public <T> T read(
      PrivateKeys keys,
      UnaryOperator<InputStream> watch,
      BackupReader.Registrations registrations,
      Pass<T> pass)
      throws IOException {
    try (InputStream full = backup == null ? null : Files.newInputStream(backup);
        var pieces = new ChangesFile.Pieces(changes, from, to)) {
      Iterator<InputStream> parts =
          new Iterator<>() {
            private @Nullable InputStream first = full;

            @Override
            public boolean hasNext() {
              return first != null || pieces.hasNext();
            }

            @Override
            public InputStream next() {
              InputStream part = first == null ? pieces.next() : first;
              first = null;
              return watch.apply(part);
            }
          };
      return pass.over(new BackupReader(parts, keys, registrations));
    }
  }
}
