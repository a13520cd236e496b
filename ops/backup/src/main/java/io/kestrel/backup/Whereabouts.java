package io.kestrel.backup;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.ServingNode;

/**
 * Where a phone was registered. Many phones share one.
 *
 * @param homePlmn the network of a phone at home, since its MME names only a roamer's. It is {@link
 *     ServingNode#NO_PLMN} if unknown, as before format 6.
 */
public record Whereabouts(ServingNode mme, int homePlmn) implements Encodable {
  static Whereabouts decode(Decoder in) {
    return new Whereabouts(ServingNode.decode(in), in.getInt());
  }

  static Whereabouts decodeFormat4(Decoder in) {
    return new Whereabouts(ServingNode.decode(in), ServingNode.NO_PLMN);
  }

  @Override
  public void encode(Encoder out) {
    out.put(mme).putInt(homePlmn);
  }
}
