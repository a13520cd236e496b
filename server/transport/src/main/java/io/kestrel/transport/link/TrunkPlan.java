package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * A trunk to dial, and the links that it is to carry.
 *
 * @param from the core on whose thread it runs
 * @param to the shard that listens at the address
 */
public record TrunkPlan(Endpoint from, Endpoint to, InetSocketAddress address, List<Ends> links) {
  /** The two cores of a link: one of the process that dials, and one of the other. */
  public record Ends(Endpoint dialling, Endpoint accepting) implements Encodable {
    static Ends decode(Decoder in) {
      return new Ends(Endpoint.decode(in), Endpoint.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.put(dialling).put(accepting);
    }
  }

  /**
   * No trunk, but an exchange of hellos while the two have no link. A host that has been replaced
   * learns that from a hello, and nobody dials it any more.
   */
  public static TrunkPlan greeting(Endpoint from, Endpoint to, InetSocketAddress address) {
    return new TrunkPlan(from, to, address, List.of());
  }

  boolean isGreeting() {
    return links.isEmpty();
  }

  /** A trunk for the one link between its own two ends. */
  public static TrunkPlan direct(Endpoint from, Endpoint to, InetSocketAddress address) {
    return new TrunkPlan(from, to, address, List.of(new Ends(from, to)));
  }
}
