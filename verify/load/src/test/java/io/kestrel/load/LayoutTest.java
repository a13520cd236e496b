package io.kestrel.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.check.Range;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutTest {
  @Test
  void processesThreadsAndAdversariesShareNothingAndLeaveNothingOut() {
    List<Layout.Share> shares = new ArrayList<>();
    for (int part = 1; part <= 3; part++) {
      var options = new LoadOptions();
      options.parts = 3;
      options.part = part;
      options.threads = 7;
      options.adversaries = EnumSet.allOf(Adversary.class);
      shares.addAll(Layout.of(1001, options));
    }
    List<Integer> subscribers = numbers(shares.stream().map(Layout.Share::subscribers).toList());
    List<Integer> mmes = numbers(shares.stream().map(Layout.Share::mmes).toList());
    assertThat(subscribers)
        .doesNotHaveDuplicates()
        .containsAll(numbers(List.of(new Range(0, 1001))));
    assertThat(mmes).doesNotHaveDuplicates().containsAll(numbers(List.of(new Range(0, 200))));
  }

  @Test
  void badInputIsNamed() {
    var options = new LoadOptions();
    options.part = 2;
    assertThatIllegalArgumentException()
        .isThrownBy(options::validate)
        .withMessageContaining("--part");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Target.address("127.0.0.1"))
        .withMessage("'127.0.0.1' is not HOST:PORT");
  }

  private static List<Integer> numbers(List<Range> ranges) {
    return ranges.stream()
        .flatMap(range -> IntStream.range(range.first(), range.first() + range.count()).boxed())
        .toList();
  }
}
