package io.kestrel.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Digits;
import io.kestrel.state.table.SubscriberTable.Flag;
import io.kestrel.store.Memory;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SubscriberTableTest {
  private static final long HIGHEST_IMSI = Digits.pack("999999999999999");
  private static final long HIGHEST_MSISDN = HIGHEST_IMSI - 1;

  private final SubscriberTable table =
      new SubscriberTable(new Memory(), (_, _, _) -> {}, new GivenInds(new Memory()));

  @Test
  void aRowOfAnEarlierFormatKeepsEveryFieldAtItsLimit() {
    byte[] keys = new byte[32];
    Arrays.fill(keys, (byte) -1);
    var page = new Encoder().putLong(HIGHEST_IMSI).putRaw(keys, 0, 32).putLong(-1L << 43);
    page.putShort(0xffff)
        .putShort(0b100001)
        .putShort(6299)
        .putShort(0xffff)
        .putLong(HIGHEST_MSISDN);
    page.putInt(Integer.MAX_VALUE).putShort(8192).putShort(0).putLong(-2).putLong((1L << 44) - 1);
    page.putLong(1L << 40)
        .putLong(2L << 40)
        .putLong(-1)
        .putShort(8192)
        .putShort(0)
        .putShort(3)
        .putShort(8191);
    table.loadEarlier(new Decoder(page.toBytes()));

    int row = table.find(HIGHEST_IMSI);
    byte[] read = new byte[32];
    table.readKeys(row, read);
    assertThat(read).isEqualTo(keys);
    assertThat(table.offset(row)).isEqualTo(-1L << 43);
    assertThat(List.of(table.amf(row), table.profile(row), table.walks(row), table.mme(row)))
        .containsExactly(0xffff, 6299, 0xffff, 8192);
    assertThat(Arrays.stream(Flag.values()).filter(flag -> table.has(row, flag)))
        .containsExactly(Flag.PROVISIONED, Flag.STATIC_ADDRESSES, Flag.EXTRAS);
    assertThat(table.msisdn(row)).isEqualTo(HIGHEST_MSISDN);
    assertThat(table.version(row)).isEqualTo(Integer.MAX_VALUE);
    assertThat(table.absence(row)).isEqualTo(Absence.UNEXPLAINED);
    assertThat(table.carrier(row)).isEqualTo(-2);
    assertThat(table.registeredIndex(row)).isEqualTo((1L << 44) - 1);
    assertThat(LongStream.of(1L << 40, 2L << 40, -1).mapToInt(key -> table.requestAge(row, key)))
        .containsExactly(0, 1, 2);
    assertThat(IntStream.range(0, 4).map(place -> table.waiting(row, place)))
        .containsExactly(8192, 0, 3, 8191);
  }

  @Test
  void anOffsetStartsAsNoneAndNeverFalls() {
    int row = table.findOrAdd(HIGHEST_IMSI);
    table.raiseOffset(row, Long.MIN_VALUE);
    assertThat(table.hasOffset(row)).isFalse();
    table.raiseOffset(row, 1L << 43);
    table.raiseOffset(row, 5);
    assertThat(table.offset(row)).isEqualTo(1L << 43);
  }

  @Test
  void aSubscriberWithOneWaitingCentreTakes102Bytes() {
    for (int i = 1; i <= 512; i++) {
      table.setWaiting(table.findOrAdd(i), 0, 7);
    }
    assertThat(table.rows.bytes() + table.extras.rows.bytes()).isEqualTo(512 * 102);
  }
}
