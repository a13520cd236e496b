package io.kestrel.agent;

import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * What one agent thread tells the others of its connections.
 *
 * @param ways the {@linkplain Ways#code codes} of the hosts that they lead to
 * @param dismisses whether it is sending its peers to other agents
 */
record Listing(List<AgentMetrics.OpenPeer> peers, List<Long> ways, boolean dismisses)
    implements Encodable {
  static final Listing EMPTY = new Listing(List.of(), List.of(), false);

  static Listing decode(Decoder in) {
    return new Listing(
        in.getAll(_ ->
            new AgentMetrics.OpenPeer(
                in.getString(), in.getString(), in.getBoolean(), in.getBoolean(), in.getBoolean())),
        in.getAll(Decoder::getLong),
        in.getBoolean());
  }

  @Override
  public void encode(Encoder out) {
    out.putAll(
        peers,
        peer ->
            out.putString(peer.host())
                .putString(peer.realm())
                .putBoolean(peer.relay())
                .putBoolean(peer.tls())
                .putBoolean(peer.silent()));
    out.putAll(ways, out::putLong).putBoolean(dismisses);
  }
}
