package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.api.Traffic;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgentCountsTest {
  @Test
  void aTrueAnswerAboutASubscriberIsNoFailure() {
    var thread = new AgentMetrics();
    for (Result result :
        List.of(
            Result.SUCCESS,
            Result.ABSENT_USER,
            Result.USER_UNKNOWN,
            Result.TOO_BUSY,
            Result.AUTHENTICATION_DATA_UNAVAILABLE,
            Result.AVP_UNSUPPORTED)) {
      thread.forPeer("smsc").record(Command.SEND_ROUTING_INFO_FOR_SM, result, 0);
    }
    assertThat(new AgentCounts(List.of(thread)).traffic().peers())
        .containsExactly(new Traffic.Peer("smsc", 0, 6, 2, 3));
  }
}
