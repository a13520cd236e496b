package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Withheld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No answer rests on a copy that lags, or on a claim that has moved on. */
class CurrentReadsTest {
  private static final long NUMBER = Digits.pack("4477");
  private static final long OLD = Digits.pack("001010000000001");
  private static final long NEW = Digits.pack("001010000000002");

  private final NodeClient client = PlayedAgent.clientOf(1);
  @TempDir Path folder;

  @Test
  void aCountUsesNoCopyThatHasNotShownItselfCurrent() throws IOException {
    var lagging =
        new PlayedNode(client) {
          private boolean asked;

          @Override
          Answer serve(Request request) {
            if (!(request instanceof Provision.Search search)) {
              return super.serve(request);
            }
            if (!asked) {
              asked = true;
              return Refusal.BUSY.answer();
            }
            return new Answer.Matches(search.fresh() ? 50 : 4, List.of(), -1, Withheld.NONE);
          }
        };
    assertThat(get(lagging, "subscribers:count").path("count").asInt()).isEqualTo(50);
  }

  @Test
  void aNumberIsFoundThoughItMovesBetweenTheTwoReads() throws IOException {
    var node = new StoringNode(client);
    node.store(sim(OLD, NUMBER));
    node.serve(new Provision.ClaimNumber(NUMBER, OLD, 0));
    node.afterAnswer =
        request -> {
          if (request.equals(new Request.FindNumber(NUMBER, true))) {
            node.store(sim(NEW, NUMBER));
            node.serve(new Provision.ClaimNumber(NUMBER, NEW, 1));
            node.store(sim(OLD, Digits.NONE));
          }
        };
    assertThat(get(node, "numbers/4477").path("imsi").asText()).isEqualTo(Digits.unpack(NEW));
  }

  private JsonNode get(PlayedNode node, String path) throws IOException {
    client.raiseLevel(Level.LATEST);
    try (var agent = new PlayedAgent(client, node, folder)) {
      return agent.api.call("GET", "/v1/" + path, null, JsonNode.class);
    }
  }

  private static Subscriber sim(long imsi, long msisdn) {
    return new Subscriber(imsi, msisdn, new byte[32], 0, 1, "default", false, List.of());
  }
}
