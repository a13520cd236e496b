package io.kestrel.agent;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.watch.EventLog;
import io.kestrel.agent.watch.HttpMetrics;
import io.kestrel.agent.watch.Traces;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Link;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.Notice;
import java.util.function.LongSupplier;

/** Another protocol than Diameter, which shares an agent's thread and its links to the shards. */
public interface FrontEnd {
  /** What it gets of the agent. */
  record Seat(
      NodeClient client,
      AgentSettings settings,
      EventLog log,
      HttpMetrics metrics,
      Traces traces,
      LongSupplier wallMillis) {}

  /** Starts its calls, before the agent's own. */
  void endTurn();

  /** As {@link NodeClient.NoticeWriter#deliver}. */
  void deliver(Link shard, DeliverHead head, Notice.ToAmf notice);
}
