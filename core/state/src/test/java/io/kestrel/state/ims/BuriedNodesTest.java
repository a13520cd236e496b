package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.entry.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A grave of release 0.9.0 has forgotten that nodes have written since a backup. */
class BuriedNodesTest {
  @Test
  void undoingTheDeletionBringsNoNodeBack() {
    var user = new OneUser(Level.V9);
    user.register(OneUser.FIRST);
    var sender = new ServingRequest.Sender(new Host("gateway", "epc"), 0, false);
    user.succeed(new ServingRequest.RegisterGateway(user.user(), sender, OneUser.NUMBER));
    var page = user.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    Subscriber saved = page.subscribers().getFirst().subscriber();
    user.succeed(new Provision.Delete(IMSI, user.state().subscribers.versionOf(IMSI)));
    user.answer(CopyOutcome.ACCEPTED);
    user.apply(new Command.Bury(List.of(IMSI)));
    assertThat(user.state().subscribers.graves.size()).isOne();

    user.level = Level.V10;
    user.succeed(new Provision.Put(saved, user.state().subscribers.versionOf(IMSI)));

    assertThat(user.state().serving.nodesOf(user.state().subscribers.find(IMSI))).isEmpty();
    assertThat(user.scscf()).isNull();
  }
}
