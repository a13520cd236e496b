package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Host;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OwedNoticesTest implements OwedNotices.Listener {
  private final OwedNotices notices = new OwedNotices(new Memory(), this);
  private final List<Owed> heard = new ArrayList<>();

  @Test
  void agreesWithItsListenerWhileItFillsAndDrains() {
    var random = new Random(1);
    for (int step = 1; step <= 30_000; step++) {
      long imsi = random.nextInt(500);
      boolean filling = step / 3000 % 2 == 0;
      if (random.nextInt(10) < (filling ? 7 : 2)) {
        var kind = Owed.Kind.values()[random.nextInt(4)];
        var withdrawn =
            kind == Owed.Kind.UPDATE ? new Withdrawn(step, List.of(1)) : Withdrawn.NOTHING;
        notices.add(
            new Owed(
                step,
                imsi,
                kind,
                host(random.nextInt(20)),
                random.nextLong(),
                random.nextLong(),
                withdrawn,
                random.nextLong()));
      } else if (!heard.isEmpty()) {
        Owed any = heard.get(random.nextInt(heard.size()));
        notices.remove(any.imsi(), any.id());
        notices.remove(any.imsi(), any.id());
      }
      assertThat(notices.size()).isEqualTo(heard.size());
      assertThat(notices.of(imsi))
          .containsExactlyInAnyOrderElementsOf(
              heard.stream().filter(one -> one.imsi() == imsi).toList());
    }
  }

  @Test
  void forgetsOnePeerAlone() {
    for (int id = 1; id <= 100; id++) {
      notices.add(new Owed(id, id / 3, Owed.Kind.CANCEL, host(id % 2), 0, 0, Withdrawn.NOTHING, 0));
    }
    notices.forget(host(0).key());
    assertThat(notices.all())
        .hasSize(50)
        .allMatch(one -> one.target().equals(host(1)))
        .containsExactlyInAnyOrderElementsOf(heard);
  }

  @Override
  public void onOwed(Owed notice) {
    heard.add(notice);
  }

  @Override
  public void onEnded(Owed notice) {
    assertThat(heard.remove(notice)).isTrue();
  }

  private static Host host(int number) {
    return new Host("mme" + number, "realm");
  }
}
