package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Attribute;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An ICCID that ends in zeros may be true, or a spreadsheet's work. */
class RoundedIccidsTest extends PlayedImports {
  private static final String PASSES_CHECK = "8944100123456740000";
  private static final String FAILS_CHECK = "8988211000000120000";
  private static final String WHOLE = "8944100123456780013";

  @Test
  void aBatchThatSharesOneIsRefusedThoughItsCheckDigitPasses() throws IOException {
    String file = cards(PASSES_CHECK, WHOLE, PASSES_CHECK);
    assertThat(load(file, "--dry-run")).isOne();
    assertThat(load(file)).isOne();
    assertThat(printed.toString()).contains("cards:2: iccid", "cards:4: iccid");
    assertThat(stored()).containsExactly(WHOLE);
  }

  @Test
  void soIsOneInAFileWithoutAWholeOne() throws IOException {
    assertThat(load(cards(PASSES_CHECK))).isOne();
    assertThat(stored()).isEmpty();
  }

  @Test
  void andOneWhoseCheckDigitFails() throws IOException {
    assertThat(load(cards(FAILS_CHECK, WHOLE))).isOne();
    assertThat(printed.toString()).contains("cards:2: iccid").doesNotContain("1".repeat(32));
    assertThat(stored()).containsExactly(WHOLE);
  }

  @Test
  void noneReplacesAStoredIccid() throws IOException {
    load(cards(WHOLE));
    assertThat(load(cards(PASSES_CHECK, "8944100123456780021"), "--update")).isOne();
    assertThat(stored()).contains(WHOLE);
  }

  @Test
  void aTrueOnePassesAmongWholeOnesOrWithItsFillingF() throws IOException {
    assertThat(load(cards(PASSES_CHECK, WHOLE, FAILS_CHECK + "F"))).as(printed::toString).isZero();
    assertThat(stored()).containsExactlyInAnyOrder(PASSES_CHECK, WHOLE, FAILS_CHECK);
  }

  private static String cards(String... iccids) {
    return IntStream.range(0, iccids.length)
        .mapToObj(i -> "0010172%08d,%s,%s,%3$s\n".formatted(i, iccids[i], "1".repeat(32)))
        .collect(Collectors.joining("", "imsi,iccid,ki,opc\n", ""));
  }

  private List<String> stored() {
    return cluster.subscribers.values().stream()
        .map(each -> each.subscriber().attributes().text(Attribute.ICCID))
        .toList();
  }
}
