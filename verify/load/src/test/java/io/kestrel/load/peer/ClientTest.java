package io.kestrel.load.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 8})
  void aDeadSitesClientsSpreadOverAllAgentsOfTheOthers(int agents) {
    int[] forward = new int[agents];
    for (int rank = 0; rank < 10 * agents; rank++) {
      forward[rank % agents] += Client.turnsForward(rank, agents) ? 1 : 0;
    }
    assertThat(forward).containsOnly(5);
  }
}
