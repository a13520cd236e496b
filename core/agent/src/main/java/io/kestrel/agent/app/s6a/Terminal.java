package io.kestrel.agent.app.s6a;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Decimal;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Digits;

/**
 * Reads Terminal-Information (TS 29.272 7.3.3). It is only shown, so no fault in it fails a ULR.
 */
final class Terminal {
  private static final int IMEI_DIGITS = 14;
  private static final int VERSION_DIGITS = 2;
  private static final int VERSIONS = 100;

  private Terminal() {}

  /** The IMEI without its check digit (7.3.4), and then any software version, behind a 1. */
  static long device(AvpReader group) {
    long imei = Digits.NONE;
    long version = Digits.NONE;
    try {
      for (AvpReader members = group.group(); members.next(); ) {
        if (members.avp() == Avp.IMEI) {
          imei = Decimal.read(members, IMEI_DIGITS);
        } else if (members.avp() == Avp.SOFTWARE_VERSION) {
          version = Decimal.read(members, VERSION_DIGITS);
        }
      }
    } catch (DiameterException _) {
      return Digits.NONE;
    }
    return device(imei, version);
  }

  /** The same from a gist's parts. */
  static long device(Gist gist, Message request) {
    return device(
        digits(gist, Gist.Part.IMEI, request, IMEI_DIGITS),
        digits(gist, Gist.Part.SOFTWARE_VERSION, request, VERSION_DIGITS));
  }

  private static long digits(Gist gist, Gist.Part part, Message request, int count) {
    return gist.has(part) ? gist.digits(part, request, count) : Digits.NONE;
  }

  private static long device(long imei, long version) {
    return imei == Digits.NONE || version == Digits.NONE
        ? imei
        : imei * VERSIONS + version % VERSIONS;
  }
}
