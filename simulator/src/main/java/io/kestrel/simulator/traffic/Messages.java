package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.aka.Vector;
import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the clients' messages have in common (TS 29.272 section 7.2, TS 29.338 section 5.3). */
final class Messages {
  private Messages() {}

  static MessageWriter begin(Command command, String host, int endToEndId) {
    MessageWriter out = new MessageWriter().beginRequest(command, 0, endToEndId);
    out.putText(Avp.SESSION_ID, host + ";" + endToEndId);
    return putOrigin(out, host).putText(Avp.DESTINATION_REALM, REALM);
  }

  static MessageWriter putOrigin(MessageWriter out, String host) {
    return out.putNoStateMaintained()
        .putText(Avp.ORIGIN_HOST, host)
        .putText(Avp.ORIGIN_REALM, REALM);
  }

  static int subscriber(Message message) {
    return TestSubscribers.ofPackedImsi(Digits.pack(message.avps().require(Avp.USER_NAME).text()));
  }

  /** The vectors of an AIA, each laid out as a {@link Vector}. */
  static List<byte[]> vectors(Message answer) {
    List<byte[]> vectors = new ArrayList<>();
    AvpReader all = answer.avps().require(Avp.AUTHENTICATION_INFO).group();
    while (all.find(Avp.E_UTRAN_VECTOR)) {
      var vector = new ByteArrayOutputStream(Vector.BYTES);
      for (Avp part : List.of(Avp.RAND, Avp.XRES, Avp.AUTN, Avp.KASME)) {
        vector.writeBytes(all.group().require(part).octets());
      }
      vectors.add(vector.toByteArray());
    }
    return vectors;
  }

  /** The subscriber's uplink rate in a ULA or IDR, by which the profiles are told apart. */
  static int uplink(Message message) {
    AvpReader data = message.avps().require(Avp.SUBSCRIPTION_DATA).group();
    return data.require(Avp.AMBR).group().require(Avp.MAX_REQUESTED_BANDWIDTH_UL).int32();
  }

  /** What an answer, or the lack of one, says of a request's fate. */
  static Outcome outcome(@Nullable Message answer) {
    Result result = answer == null ? Result.UNABLE_TO_DELIVER : Result.of(answer);
    if (result.isSuccess() || result.equals(Result.ABSENT_USER)) {
      return Outcome.SUCCESS;
    }
    if (result.equals(Result.TOO_BUSY) || result.equals(Result.AUTHENTICATION_DATA_UNAVAILABLE)) {
      return Outcome.REFUSED;
    }
    if (result.equals(Result.USER_UNKNOWN)) {
      return Outcome.USER_UNKNOWN;
    }
    return result.equals(Result.UNABLE_TO_DELIVER) ? Outcome.IN_DOUBT : Outcome.WRONG;
  }

  static int code(@Nullable Message answer) {
    return answer == null ? 0 : Result.of(answer).code();
  }

  static String describe(Message message) {
    String name = message.command().abbreviation() + " " + message.endToEndId();
    return message.isRequest() ? name : "answer to " + name + ": " + Result.of(message);
  }
}
