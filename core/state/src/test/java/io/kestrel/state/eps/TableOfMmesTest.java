package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.table.ShardTables;
import org.junit.jupiter.api.Test;

class TableOfMmesTest {
  private final Phones phones = new Phones();

  private void oneMmeGivesAnotherNumberInEachUlr() {
    phones.add(0);
    for (int phone = 1; phone <= ShardTables.MAX_MMES; phone++) {
      phones.add(phone);
      var mme = new ServingNode(Phones.FIRST, Digits.pack("4477" + phone));
      phones.call(
          new Request.UpdateLocation(Phones.imsi(phone), mme, Hashes.mix(phone), 2, false, 0, 0));
    }
  }

  @Test
  void anotherMmeStillRegistersAPhone() {
    oneMmeGivesAnotherNumberInEachUlr();
    phones.register(0, Phones.SECOND, 0);
  }

  @Test
  void alsoIfTheTableWasFilledBeforeLevel8() {
    phones.level = Level.V7;
    oneMmeGivesAnotherNumberInEachUlr();
    phones.level = Level.V8;
    assertThatCode(() -> phones.register(0, Phones.SECOND, 0))
        .as("the other MME's ULR")
        .doesNotThrowAnyException();
    phones.reload();
    assertThat(phones.state().eps.records.mmes().hosts()).contains(Phones.SECOND);
  }
}
