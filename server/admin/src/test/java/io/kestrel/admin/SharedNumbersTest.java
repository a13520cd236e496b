package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.NumberClaims;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedNumbersTest {
  private static final String CLAIMANT = "001010000000001";
  private static final String OTHER = "001010000000002";

  @Test
  void aPairThatTheMenderLeftIsNamed(@TempDir Path folder) throws IOException {
    var other =
        new Subscriber(
            Digits.pack(OTHER),
            Digits.pack("4477"),
            new byte[0],
            0,
            1,
            "default",
            false,
            List.of());
    var stored =
        new SubscriberState(other, 1, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE);
    NodeClient client = PlayedAgent.clientOf(1);
    var node =
        new PlayedNode(client) {
          @Override
          Answer serve(Request request) {
            return switch (request) {
              case Provision.Scan _ -> new Answer.Page(List.of(stored), List.of(), List.of(), -1);
              case Provision.Get _ -> new Answer.Found(stored);
              case Provision.Disown _ -> Refusal.CONFLICT.answer();
              default -> super.serve(request);
            };
          }
        };
    node.serve(new Provision.ClaimNumber(other.msisdn(), Digits.pack(CLAIMANT), 0));
    try (var agent = new PlayedAgent(client, node, folder)) {
      assertThat(
              agent.api.call("POST", "/v1/partitions/0/claims", null, NumberClaims.class).shared())
          .containsExactly(new NumberClaims.Shared("4477", CLAIMANT, OTHER));
    }
  }
}
