package io.kestrel.config.setup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.ClusterStatus;
import io.kestrel.api.ClusterStatus.State;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.Member;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterEditorTest {
  private static final Member LEAVING = new Member(Endpoint.Role.NODE, 0, "a", 2, "host");

  @Test
  void aNodeHasLeftOnlyWhenItHostsNothingAndItsSiteServesAll() {
    assertThat(ClusterEditor.hasLeft(LEAVING, status(State.SERVING, 0))).isTrue();
    assertThat(ClusterEditor.hasLeft(LEAVING, status(State.SERVING, 1))).isFalse();
    assertThat(ClusterEditor.hasLeft(LEAVING, status(State.RECOVERING, 0))).isFalse();
  }

  @Test
  void aSilentNodeHasLeftOnceItsPartitionsAreRebuiltThoughNoneServes() {
    assertThat(ClusterEditor.hasLeft(LEAVING, besideASilentNode(8, 0))).isTrue();
    assertThat(ClusterEditor.hasLeft(LEAVING, besideASilentNode(7, 0))).isFalse();
    assertThat(ClusterEditor.hasLeft(LEAVING, besideASilentNode(8, 1))).isFalse();
  }

  private static ClusterStatus besideASilentNode(int replicas, long beingFilled) {
    return status(
        State.RECOVERING,
        List.of(
            new ClusterStatus.Shard(
                1, 0, true, replicas, Map.of("replicas_being_filled", beingFilled)),
            new ClusterStatus.Shard(2, 0, false, 0, Map.of())));
  }

  private static ClusterStatus status(State state, int replicasLeft) {
    return status(
        state,
        List.of(
            new ClusterStatus.Shard(1, 0, true, 8 - replicasLeft, Map.of()),
            new ClusterStatus.Shard(2, 0, true, replicasLeft, Map.of())));
  }

  private static ClusterStatus status(State state, List<ClusterStatus.Shard> shards) {
    var site = new ClusterStatus.Site("a", state, false, 0, 8, 0, 0, 0, 0, 0, shards);
    return new ClusterStatus(
        "a",
        0,
        List.of(site),
        List.of(),
        Collections.nCopies(8, -1),
        List.of(),
        null,
        List.of(),
        List.of());
  }
}
