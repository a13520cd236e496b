package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.protocol.Digits;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a request says about the form of its answer.
 *
 * @param features whether it had Supported-Features
 * @param identityDigits for an SRR that intends no delivery, how much of the IMSI it wants; else 0
 */
public record Asked(Command command, boolean features, int identityDigits) {
  private static final int ONLY_MCC_MNC = 1;
  private static final int MCC_MNC_DIGITS = 6;

  /** Shared, so that they are in the processor's cache when an answer comes. */
  private static final List<Asked> USUAL =
      Stream.of(Command.values())
          .flatMap(each -> Stream.of(new Asked(each, false, 0), new Asked(each, true, 0)))
          .toList();

  public static Asked of(Command command, RequestFields fields) {
    int digits = 0;
    if (command == Command.SEND_ROUTING_INFO_FOR_SM && fields.has(Avp.SM_DELIVERY_NOT_INTENDED)) {
      digits = fields.deliveryNotIntended == ONLY_MCC_MNC ? MCC_MNC_DIGITS : Digits.MAX_DIGITS;
    }
    boolean features = fields.has(Avp.SUPPORTED_FEATURES);
    return digits > 0
        ? new Asked(command, features, digits)
        : USUAL.get(2 * command.ordinal() + (features ? 1 : 0));
  }
}
