package io.kestrel.agent.messages;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Starts our answers. */
public final class AnswerEncoder {
  private record Opening(Result result, byte[] avps) {}

  private final byte[] origin;

  /** For each command, that of success and that of the last other result. */
  private final @Nullable Opening[] openings = new Opening[2 * Command.values().length];

  /** {@code origin} is the HSS's Origin-Host and Origin-Realm. */
  public AnswerEncoder(byte[] origin) {
    this.origin = origin;
  }

  /** Starts an answer with the AVPs that all have. A protocol error has fewer (RFC 6733 7.2). */
  public void begin(MessageWriter out, Envelope envelope, Result result) {
    envelope.beginAnswer(out, result);
    if (!result.isProtocolError()) {
      if (envelope.isOf(Application.CX)) {
        out.putApplication(Application.CX); // S6a and S6c only allow what these demand.
      } else if (envelope.isOf(Application.SH)) {
        out.putApplication(Application.SH);
      } else if (envelope.isOf(Application.SWX)) {
        out.putApplication(Application.SWX);
      }
      out.putNoStateMaintained();
    }
    out.putEncoded(origin);
  }

  /** What {@link #begin} writes behind the Session-Id. */
  public byte[] opening(Command command, Result result) {
    int place = 2 * command.ordinal() + (result.isSuccess() ? 0 : 1);
    Opening opening = openings[place];
    if (opening == null
        || opening.result.code() != result.code()
        || opening.result.experimental() != result.experimental()) {
      var out = new MessageWriter().beginRequest(command, 0, 0).end();
      begin(out, Envelope.of(new Message().wrap(out.array(), 0)), result);
      opening =
          new Opening(result, Arrays.copyOfRange(out.array(), Message.HEADER_BYTES, out.length()));
      openings[place] = opening;
    }
    return opening.avps;
  }

  /** For an answer without its application's body. SWx demands the User-Name even there. */
  public static void putBareBody(MessageWriter out, Envelope envelope, Result result, long imsi) {
    if (envelope.isOf(Application.SWX) && !result.isProtocolError() && imsi != Digits.NONE) {
      DigitAvps.putText(out, Avp.USER_NAME, imsi);
    }
  }
}
