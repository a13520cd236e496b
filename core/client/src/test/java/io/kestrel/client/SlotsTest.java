package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotsTest {
  private final Slots<Integer> slots = new Slots<>();

  @Test
  void anOldIdDoesNotReachTheSlotsNextValue() {
    long old = slots.add(1);
    assertThat(slots.remove(old)).isEqualTo(1);
    assertThat(slots.remove(old)).isNull();
    long next = slots.add(2);
    assertThat(slots.remove(old)).isNull();
    assertThat(slots.get(-1)).isNull();
    assertThat(slots.get(next)).isEqualTo(2);
  }

  @Test
  void aFullTablePushesOneValueOut() {
    long[] ids = IntStream.rangeClosed(0, Slots.CAPACITY).mapToLong(slots::add).toArray();
    assertThat(slots.get(ids[0])).isNull();
    assertThat(slots.get(ids[1])).isEqualTo(1);
    assertThat(slots.get(ids[Slots.CAPACITY])).isEqualTo(Slots.CAPACITY);
  }
}
