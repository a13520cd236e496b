package io.kestrel.admin.provision;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.admin.cluster.CatalogueCopies;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProfileListTest {
  private static final int PROFILES = 250;
  private static final int PARTITIONS = 256;

  /** Every partition's copy of every profile, of which the very last differs. */
  private static final class Copies extends AbstractList<Item> {
    int reads;

    @Override
    public Profile get(int index) {
      reads++;
      boolean roaming = index < size() - 1;
      return new Profile("p" + index % PROFILES, 1, 1, 0, roaming, true, 0, List.of());
    }

    @Override
    public int size() {
      return PROFILES * PARTITIONS;
    }
  }

  @Test
  void theListReadsEachCopyOnce() {
    var copies = new Copies();
    CatalogueCopies list =
        CatalogueCopies.of(
            IntStream.range(0, PARTITIONS)
                .mapToObj(at -> copies.subList(at * PROFILES, (at + 1) * PROFILES))
                .toList(),
            0);
    assertThat(list.items()).hasSize(PROFILES);
    assertThat(list.incomplete()).containsExactly(Item.Kind.PROFILE.named("p249"));
    assertThat(copies.reads).isEqualTo(copies.size());
  }
}
