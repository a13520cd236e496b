package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.api.BulkResult;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.BackupReader;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Puts a backup's contents into a cluster, through the ordinary provisioning API. */
final class Restorer {
  private static final int DELETES_AT_ONCE = 512;

  private final AdminClient api;
  private final BackupFile backup;
  private final long jump;
  private final Consumer<String> warnings;
  private final SecureRandom random = new SecureRandom();
  private final LongStream.Builder deleted = LongStream.builder();

  Restorer(AdminClient api, BackupFile backup, long jump, Consumer<String> warnings) {
    this.api = api;
    this.backup = backup;
    this.jump = jump;
    this.warnings = warnings;
  }

  /** Whether all went back as it was. */
  boolean run() throws IOException {
    backup.profiles().forEach(api::restoreProfile);
    BulkResult result =
        backup.read("Restore", reader -> api.restore(stream(reader).map(this::toWrite).iterator()));
    deleted
        .build()
        .mapToObj(Digits::unpack)
        .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, this::delete))
        .forEach(_ -> {});
    if (result.failed() == 0) {
      return true;
    }
    // Partitions are read at different times, so a number that moved meanwhile can appear twice.
    Set<Long> refused =
        result.errors().stream().map(BulkResult.LineError::line).collect(Collectors.toSet());
    BulkResult again =
        backup.read(
            "Retry",
            reader ->
                api.restore(
                    stream(reader)
                        .map(BackupReader.Entry::subscriber)
                        .filter(each -> refused.contains(each.imsi()))
                        .map(each -> raised(each, Digits.NONE))
                        .iterator()));
    result
        .errors()
        .forEach(error ->
            warnings.accept(
                Digits.unpack(error.line()) + " is restored without its number: " + error.error()));
    long lost = again.failed() + result.failed() - refused.size();
    if (lost > 0) {
      throw new IOException(
          "%,d subscribers were refused, and are not restored: restore into an empty cluster"
              .formatted(lost));
    }
    return false;
  }

  /**
   * A tombstone is made as any other is: by deleting a subscriber, here one that no card matches.
   */
  private SubscriberWrite toWrite(BackupReader.Entry entry) {
    Subscriber stored = entry.subscriber();
    if (!entry.deleted()) {
      return raised(stored, stored.msisdn());
    }
    deleted.add(stored.imsi());
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    random.nextBytes(keys);
    return raised(
        new Subscriber(
            stored.imsi(),
            Digits.NONE,
            keys,
            stored.amf(),
            stored.seq(),
            Profile.DEFAULT.name(),
            true,
            List.of()),
        Digits.NONE);
  }

  /** The packed IMSI stands in for a line number, so that an error names its subscriber. */
  private SubscriberWrite raised(Subscriber s, long msisdn) {
    return SubscriberWrite.of(
        new Subscriber(
            s.imsi(),
            msisdn,
            s.keys(),
            s.amf(),
            s.seq() + jump,
            s.profile(),
            s.barred(),
            s.staticAddresses()),
        s.imsi());
  }

  private String delete(String imsi) {
    api.delete(imsi);
    return imsi;
  }

  private static Stream<BackupReader.Entry> stream(BackupReader reader) {
    return Stream.generate(() -> reader).takeWhile(BackupReader::hasNext).map(BackupReader::next);
  }
}
