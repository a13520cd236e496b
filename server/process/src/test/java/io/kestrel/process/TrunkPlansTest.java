package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.process.TrunkPlans.Shape;
import io.kestrel.transport.link.TrunkPlan;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrunkPlansTest {
  @Test
  void everyLinkIsOnExactlyOneTrunkWhateverTheShapes() {
    for (Shape one : shapes(0)) {
      for (Shape other : shapes(1)) {
        List<Set<Endpoint>> wanted = new ArrayList<>();
        for (Endpoint ours : cores(one)) {
          for (Endpoint theirs : cores(other)) {
            if (ours.role() == Endpoint.Role.NODE || theirs.role() == Endpoint.Role.NODE) {
              wanted.add(Set.of(ours, theirs));
            }
          }
        }
        assertThat(
                Stream.concat(plans(one, other).stream(), plans(other, one).stream())
                    .flatMap(plan -> plan.links().stream())
                    .map(ends -> Set.of(ends.dialling(), ends.accepting())))
            .containsExactlyInAnyOrderElementsOf(wanted);
        assertThat(plans(one, other))
            .allMatch(plan -> cores(one).contains(plan.from()) && cores(other).contains(plan.to()));
      }
    }
  }

  @Test
  void twinShardsAreLinkedDirectlyAndOtherLinksShareAFewTrunks() {
    var first = new Shape(0, 1, 8, 8);
    var second = new Shape(1, 1, 8, 8);
    List<TrunkPlan> plans = plans(first, second);
    assertThat(plans).hasSize(8 + 3);
    assertThat(plans(first, new Shape(1, 2, 8, 8))).hasSize(3);
    for (int thread = 0; thread < 8; thread++) {
      var ends = new TrunkPlan.Ends(first.shard(thread), second.shard(thread));
      assertThat(plans)
          .filteredOn(plan -> plan.links().contains(ends))
          .singleElement()
          .matches(
              plan -> plan.from().equals(ends.dialling()) && plan.to().equals(ends.accepting()));
    }
  }

  @Test
  void theLaterOfTwoNodesGreetsTheOther() {
    var first = new Shape(0, 1, 8, 8);
    assertThat(plans(new Shape(2, 1, 8, 8), first))
        .singleElement()
        .matches(plan -> plan.links().isEmpty() && plan.to().equals(first.shard(0)));
  }

  private static List<TrunkPlan> plans(Shape self, Shape other) {
    return other.shards() == 0
        ? List.of()
        : TrunkPlans.of(self, other, _ -> InetSocketAddress.createUnresolved("host", 1));
  }

  private static List<Shape> shapes(int site) {
    return Stream.of(1, 2, 5)
        .flatMap(n ->
            Stream.of(new Shape(site, 1, n, n), new Shape(site, 1, n, 0), new Shape(site, 1, 0, n)))
        .toList();
  }

  private static List<Endpoint> cores(Shape shape) {
    return Stream.concat(
            IntStream.range(0, shape.shards()).mapToObj(shape::shard),
            IntStream.range(0, shape.loops() == 0 ? 0 : shape.loops() + 1).mapToObj(shape::loop))
        .toList();
  }
}
