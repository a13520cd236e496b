package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenSwapsTest extends WrittenFolder {
  /** Each SIM, from 1 on, is its status, its number and its successor. 0 is none. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          swapping 7 2, stock 0 0                  | swapped 0 2, active 7 0
          swapping 0 2, stock 0 0                  | swapped 0 2, active 0 0
          swapping 7 2, active 7 0                 | swapped 0 2, active 7 0
          swapping 7 2, swapping 7 3, stock 0 0    | swapped 0 2, swapped 0 3, active 7 0
          stock 0 0, swapping 7 1, swapping 7 2    | active 7 0, swapped 0 1, swapped 0 2
          swapping 7 2, swapped 0 3, active 7 0    | swapped 0 2, swapped 0 3, active 7 0
          swapping 7 2, swapped 0 1                | swapping 7 2, swapped 0 1
          swapping 7 2, swapped 0 3, active 8 0    | swapping 7 2, swapped 0 3, active 8 0
          swapping 7 2, swapping 8 3, stock 0 0    | swapping 7 2, swapped 0 3, active 8 0
          swapping 7 2, swapping 7 1               | swapped 0 2, swapping 7 1
          swapping 7 3, swapping 8 3, stock 0 0    | swapped 0 3, swapping 8 3, active 7 0
          swapping 7 2, active 8 0                 | swapping 7 2, active 8 0
          swapping 0 2, swapped 0 3, active 0 0    | swapping 0 2, swapped 0 3, active 0 0
          swapping 7 9                             | swapping 7 9
          """)
  void eachCustomerEndsWithOneSimAndNoRetiredCardServes(String held, String restored)
      throws IOException {
    piece(full(FIRST, 0, sims(held).toArray(Subscriber[]::new)), 1, true, 0);
    BackupFile backup = read(null);
    var swaps = new OpenSwaps(backup);

    List<String> rows = new ArrayList<>();
    backup.forEach(
        "Test",
        entry -> {
          Subscriber row = swaps.ended(entry.subscriber());
          assertThat(row.keys()).isEqualTo(entry.subscriber().keys());
          assertThat(row.seq()).isEqualTo(entry.subscriber().seq());
          rows.add(describe(row));
        });
    assertThat(rows).isEqualTo(sims(restored).stream().map(OpenSwapsTest::describe).toList());
  }

  /** Release 0.9.0 confirmed such swaps. */
  @Test
  void aSwapThatWasDecidedEndsThoughItsNewSimWasBarred() throws IOException {
    Subscriber old = sims("swapping 7 2").getFirst();
    piece(full(FIRST, 0, old, row(old.successor(), 0, true)), 1, true, 0);

    Subscriber next = new OpenSwaps(read(null)).ended(row(old.successor(), 0, true));

    assertThat(next.msisdn()).isEqualTo(old.msisdn());
    assertThat(next.barred()).isFalse();
  }

  private static List<Subscriber> sims(String text) {
    List<Subscriber> sims = new ArrayList<>();
    for (String each : text.split(", ", -1)) {
      String[] words = each.split(" ", -1);
      int id = sims.size() + 1;
      byte[] keys = new byte[Subscriber.KEYS_BYTES];
      keys[0] = (byte) id;
      long imsi = packed("00101000000000", "" + id);
      sims.add(
          new Subscriber(imsi, packed("4477", words[1]), keys, 0, 0, "default", false, List.of())
              .becoming(
                  SimStatus.valueOf(words[0].toUpperCase(Locale.ROOT)),
                  packed("00101000000000", words[2]))
              .withKeys(keys)
              .withSeq(100L * id));
    }
    return sims;
  }

  private static long packed(String prefix, String digit) {
    return digit.equals("0") ? Digits.NONE : Digits.pack(prefix + digit);
  }

  private static String describe(Subscriber sim) {
    return sim.status() + " " + Digits.unpack(sim.msisdn()) + " " + Digits.unpack(sim.successor());
  }
}
