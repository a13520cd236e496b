package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.protocol.Digits;

/**
 * What a request says about the form of its answer.
 *
 * @param features whether it had Supported-Features
 * @param identityDigits for an SRR that intends no delivery, how much of the IMSI it wants; else 0
 */
public record Asked(Handler handler, boolean features, int identityDigits) {
  private static final int ONLY_MCC_MNC = 1;
  private static final int MCC_MNC_DIGITS = 6;

  /** Shared, so that they are in the processor's cache when an answer comes. */
  private static final Asked[] USUAL = new Asked[2 * Command.values().length];

  public static Asked of(Handler handler, RequestFields fields) {
    int digits = 0;
    if (handler == S6cHandler.SRR && fields.has(Avp.SM_DELIVERY_NOT_INTENDED)) {
      digits = fields.deliveryNotIntended == ONLY_MCC_MNC ? MCC_MNC_DIGITS : Digits.MAX_DIGITS;
    }
    boolean features = fields.has(Avp.SUPPORTED_FEATURES);
    if (digits > 0) {
      return new Asked(handler, features, digits);
    }
    int place = 2 * handler.command().ordinal() + (features ? 1 : 0);
    if (USUAL[place] == null) {
      USUAL[place] = new Asked(handler, features, 0); // Threads may race: a record is immutable.
    }
    return USUAL[place];
  }
}
