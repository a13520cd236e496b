package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.GivenInds;
import org.junit.jupiter.api.Test;

class GivenIndsTest {
  private final Phones phones = new Phones();

  private void report(int site, int row, int inds) {
    phones.apply(
        new Command.ReportInds(site, Encoder.bytesOf(out -> GivenInds.encode(row, inds, out))));
  }

  @Test
  void eachSitesReportOutlivesASnapshotAndOneForNoSubscriberIsIgnored() {
    phones.add(1);
    int row = phones.state().subscribers.find(Phones.imsi(1));
    report(0, row, 0xffffff);
    report(2, row, 0x808182);
    report(1, row + 1000, 7);
    phones.reload();

    GivenInds inds = phones.state().givenInds;
    assertThat(inds.get(row, 0)).isEqualTo(0xffffff);
    assertThat(inds.get(row, 1)).isZero();
    assertThat(inds.get(row, 2)).isEqualTo(0x808182);
    assertThat(inds.get(row + 1000, 1)).isZero();
  }
}
