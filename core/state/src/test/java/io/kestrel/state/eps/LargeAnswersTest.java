package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.state.Logged;
import io.kestrel.state.Snapshots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, each phone that is barred or deleted owes a cancel to every MME. */
class LargeAnswersTest {
  private static final int PHONES = 400;
  private static final List<Host> MMES =
      IntStream.range(0, 200).mapToObj(n -> new Host("mme" + n, Phones.FIRST.realm())).toList();

  private final Phones phones = new Phones();

  @BeforeEach
  void cutAllOff() {
    IntStream.range(0, PHONES).forEach(phones::add);
    phones.call(new Maintenance.Suspect(0, MMES));
    IntStream.range(0, PHONES / 2).forEach(phones::bar);
    IntStream.range(PHONES / 2, PHONES).forEach(phones::delete);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesAreShortAndHaveEachRowAndDebtOnce(boolean withKeys) {
    List<Long> listed = new ArrayList<>();
    Map<Host, List<Long>> debts = new HashMap<>();
    for (int row = 0; row >= 0; ) {
      var scan = new Provision.Scan(0, row, Provision.Scan.MAX_ROWS, false, withKeys);
      Answer.Page page = phones.state().eps.records.scan(scan, _ -> 0);
      assertThat(Encoder.bytesOf(page).length).isLessThan(300_000);
      assertThat(page.uncancelled().stream().mapToInt(at -> at.imsis().size()).sum())
          .isLessThan(5000);
      page.subscribers()
          .forEach(each -> {
            assertThat(each.noticesOwed()).hasSize(withKeys ? 0 : MMES.size());
            listed.add(each.subscriber().imsi());
          });
      page.uncancelled()
          .forEach(
              at -> debts.computeIfAbsent(at.mme(), _ -> new ArrayList<>()).addAll(at.imsis()));
      row = page.nextRow();
    }
    List<Long> all = IntStream.range(0, PHONES).mapToObj(Phones::imsi).toList();
    assertThat(listed).isEqualTo(all.subList(0, PHONES / 2));
    assertThat(debts.values()).hasSize(MMES.size()).containsOnly(all);
  }

  @Test
  void aLargeCatalogueIsCopiedInSmallChunks() {
    for (int n = 0; n < 100; n++) {
      var service =
          new ImsService(
              "s" + n,
              new ImsService.Domains("ims", "ims"),
              ImsService.Capabilities.ANY,
              List.of(),
              List.of(),
              List.of(),
              Collections.nCopies(16, "x".repeat(2000)),
              false);
      phones.call(new Provision.PutProfile(0, service));
    }
    var copy = Logged.newMachine();

    assertThat(Snapshots.copy(phones.machine, copy)).isLessThan(200_000);
    assertThat(copy.state().eps.items.all())
        .hasSizeGreaterThan(100)
        .hasSameSizeAs(phones.state().eps.items.all());
  }

  @Test
  void theReadBeforeAWriteNamesNoMme() {
    Records records = phones.state().eps.records;
    assertThat(Encoder.bytesOf(records.get(Provision.Get.beforeWrite(imsi(1)), _ -> 0)))
        .hasSizeLessThan(200);
    var shown = (Answer.Found) records.get(new Provision.Get(imsi(1), true), _ -> 0);
    assertThat(shown.state().noticesOwed()).hasSameSizeAs(MMES);
  }

  @Test
  void aRenewalIsAnsweredWithItsOwnMmeAlone() {
    List<Host> one = MMES.subList(7, 8);
    assertThat(phones.call(new Maintenance.Cancel(imsi(1), one))).isEqualTo(new Answer.Mmes(one));
  }
}
