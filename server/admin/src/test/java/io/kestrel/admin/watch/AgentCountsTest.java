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

  @Test
  void theRequestsOfA5gCoreCountToo() {
    var thread = new AgentMetrics();
    for (int status : new int[] {200, 201, 403, 404, 400, 503, 0}) {
      thread.http().add(true, "register_amf", status, 0);
    }
    thread.http().add(false, "notify", 500, 0);
    assertThat(new AgentCounts(List.of(thread)).traffic().commands())
        .extracting(one -> List.of(one.command(), one.total(), one.declined(), one.failed()))
        .containsExactly(List.of("5G register_amf", 7L, 2L, 3L));
  }
}
