package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;

/** What a relay needs to know of an answer. */
public final class RelayedAnswer {
  private int resultCode;
  private boolean hasReport;

  /** Returns false if its AVPs are malformed, which could cost its receiver the connection. */
  public boolean read(Message answer) {
    resultCode = 0;
    hasReport = false;
    try {
      for (AvpReader avps = answer.avps(); avps.next(); ) {
        resultCode = avps.avp() == Avp.RESULT_CODE ? avps.int32() : resultCode;
        hasReport |= avps.avp() == Avp.OC_OLR;
      }
      return true;
    } catch (DiameterException malformed) {
      return false;
    }
  }

  public boolean isBusy() {
    return resultCode == Result.TOO_BUSY.code();
  }

  /** Whether another server may yet take the request (RFC 6733 7.1.3). */
  public boolean isRefusal() {
    return isBusy() || resultCode == Result.UNABLE_TO_DELIVER.code();
  }

  /** Whether a relay has no route for the request, or only one that leads back. */
  public boolean isDeadEnd() {
    return resultCode == Result.REALM_NOT_SERVED.code()
        || resultCode == Result.LOOP_DETECTED.code();
  }

  public boolean hasReport() {
    return hasReport;
  }
}
