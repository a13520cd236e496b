package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What an application server may read of a subscriber.
 *
 * @param data with the documents that were asked for, no subscriptions, and of the nodes only the
 *     IP-SM-GW
 * @param mme the one that serves the phone, if any
 * @param mayBeElsewhere whether an AMF serves it, or a node that we have lost track of may
 */
public record ShAnswer(
    ImsIdentities identities, ImsData data, @Nullable Host mme, Srvcc srvcc, boolean mayBeElsewhere)
    implements Answer.Ims {
  static final int TAG = 111;
  private static final int SRVCC = 1;
  private static final int ELSEWHERE = 2;

  /** For a phone that another HSS keeps track of. */
  public ShAnswer unlocated() {
    return new ShAnswer(identities, data, null, srvcc, true);
  }

  @Override
  public ImsAnswer.Outcome outcome() {
    return ImsAnswer.Outcome.SUCCESS;
  }

  static ShAnswer decodeFields(Decoder in) {
    return new ShAnswer(
        ImsIdentities.decode(in),
        ImsData.decode(in),
        in.getBoolean() ? Host.decode(in) : null,
        Srvcc.numbered(in.getAdded(SRVCC, 0)),
        in.getAdded(ELSEWHERE, 0) != 0);
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(TAG).put(identities).put(data).putOptional(mme).putAdded(SRVCC, srvcc.ordinal(), 0);
    out.putAdded(ELSEWHERE, mayBeElsewhere ? 1 : 0, 0);
  }
}
