package io.kestrel.state.ims;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.Blobs;
import io.kestrel.store.Memory;
import java.util.List;
import java.util.Objects;

/** Each subscriber's last deleted documents, as empty ones with the deletions' sequence numbers. */
final class Deletions {
  private static final int FIRST_CHUNK = 120;

  /** Stands for deletions of which nothing is known. No real one has the number 0. */
  private static final RepositoryData UNKNOWN = RepositoryData.empty("*", 0);

  final Blobs marks;

  Deletions(Memory memory) {
    marks = new Blobs(FIRST_CHUNK, memory);
  }

  void add(Applying entry, int row, RepositoryData deleted) {
    if (entry.since(Level.V8)) {
      mark(row, RepositoryData.empty(deleted.serviceIndication(), deleted.nextSequenceNumber()));
    }
  }

  /** The documents come from another SIM, and their marks have stayed behind. */
  void addUnknown(int row) {
    mark(row, UNKNOWN);
  }

  void mark(int row, RepositoryData deleted) {
    List<RepositoryData> all = Repository.read(marks, row);
    all.removeIf(each -> each.serviceIndication().equals(deleted.serviceIndication()));
    all.add(deleted);
    if (all.size() > RepositoryData.MAX_DOCUMENTS) {
      all.removeFirst();
    }
    marks.put(row, Encoder.bytesOf(out -> all.forEach(out::put)));
  }

  /** Its number is 0 if no deletion is remembered. */
  RepositoryData last(int row, String serviceIndication) {
    return Objects.requireNonNullElse(
        Repository.find(Repository.read(marks, row), serviceIndication),
        RepositoryData.empty(serviceIndication, 0));
  }

  /** A full list may have forgotten it. */
  boolean mayHave(int row, String serviceIndication) {
    List<RepositoryData> all = Repository.read(marks, row);
    return all.size() == RepositoryData.MAX_DOCUMENTS
        || all.contains(UNKNOWN)
        || Repository.find(all, serviceIndication) != null;
  }
}
