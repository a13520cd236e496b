package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Baselines;
import io.kestrel.backup.Span;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The SEQs in the export of a folder whose partitions have surcharges. */
class ExportedSeqsTest extends WrittenFolder {
  private static final long WAIVER = 1 << 24;
  private static final long REBOOT = 17 << 14;

  @Test
  void anExportAcrossTheUpgradeTakesNoOtherPartitionsSurchargeOff() throws IOException {
    Span span = archive.begin(FIRST, NOON);
    try (var out = Files.newOutputStream(span.backup())) {
      var backup = new BackupWriter(out, keys.getPublic(), NOON, Level.V7);
      backup.writeSubscribers(List.of(row(1, 7, false)), List.of());
      backup.writeSurcharge(Surcharge.NONE.plus(WAIVER));
      backup.finish();
    }
    Surcharge[] surcharges = {Surcharge.NONE, Surcharge.NONE};
    surcharges[1 - new Topology(2, List.of()).partitionOf(1)] = Surcharge.NONE.plus(WAIVER);
    baselines = Baselines.ofSurcharges(List.of(surcharges));
    piece(span, 1, true, 0);

    assertThat(exportedSeq()).isEqualTo(7);
  }

  @Test
  void anExportCountsTheStepOfTwoRebootsOnce() throws IOException {
    baselines = new Baselines(List.of(new Baselines.Baseline(Surcharge.NONE, REBOOT)));
    Span span = full(FIRST, 0, row(1, 7, false));
    baselines =
        new Baselines(List.of(new Baselines.Baseline(Surcharge.NONE.plus(4 * REBOOT), 5 * REBOOT)));
    piece(span, 1, true, 4 * REBOOT);

    assertThat(exportedSeq()).isEqualTo(7 + 4 * REBOOT);
  }

  private long exportedSeq() throws IOException {
    return BackupFile.of(folder, keyFiles)
        .<Long>read("Export", all -> all.toList().getFirst().subscriber().seq());
  }
}
