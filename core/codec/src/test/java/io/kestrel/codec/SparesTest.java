package io.kestrel.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SparesTest {
  private final Spares<Object> spares = new Spares<>(Object::new);

  @Test
  void aRecordThatWasGivenBackIsTakenOnce() {
    List<Object> first = take(100);
    first.forEach(spares::giveBack);

    assertThat(take(101)).doesNotHaveDuplicates().containsAll(first);
  }

  @Test
  void theRecordsOfASurgeAreNotAllKept() {
    List<Object> surge = take(10_000);
    surge.forEach(spares::giveBack);

    assertThat(take(10_000).getLast()).isNotIn(surge);
  }

  private List<Object> take(int count) {
    return Stream.generate(spares::take).limit(count).toList();
  }
}
