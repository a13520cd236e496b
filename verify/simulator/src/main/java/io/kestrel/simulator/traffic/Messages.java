package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.aka.Vector;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Refusals;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Vendor;
import io.kestrel.protocol.Digits;
import io.kestrel.simulator.model.Step;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the clients' messages have in common (TS 29.272 section 7.2, TS 29.338 section 5.3). */
final class Messages {
  private static final List<Avp> EUTRAN_PARTS = List.of(Avp.RAND, Avp.XRES, Avp.AUTN, Avp.KASME);
  private static final List<Avp> UTRAN_PARTS =
      List.of(Avp.RAND, Avp.XRES, Avp.AUTN, Avp.CONFIDENTIALITY_KEY, Avp.INTEGRITY_KEY);

  /** MWD-Status (TS 29.338 5.3.3.8). */
  private static final int SC_ADDRESS_NOT_INCLUDED = 1;

  private static final int NOT_REACHABLE = 1 << 1;
  private static final int MEMORY_FULL = 1 << 2;

  /** Reasons for absence (TS 23.040 3.3.2). */
  private static final int DEREGISTERED = 3;

  private static final int PURGED = 4;

  private Messages() {}

  static MessageWriter begin(Command command, String host, int endToEndId) {
    MessageWriter out = new MessageWriter().beginRequest(command, 0, endToEndId);
    out.putText(Avp.SESSION_ID, host + ";" + endToEndId);
    return putOrigin(out, host).putText(Avp.DESTINATION_REALM, REALM);
  }

  /** Announces ODB-all-APN (TS 29.272 7.3.10). */
  static MessageWriter putFeatures(MessageWriter out) {
    return putFeatures(out, 1, 1);
  }

  static MessageWriter putFeatures(MessageWriter out, int listId, int list) {
    return out.beginGroup(Avp.SUPPORTED_FEATURES)
        .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
        .putInt32(Avp.FEATURE_LIST_ID, listId)
        .putInt32(Avp.FEATURE_LIST, list)
        .endGroup();
  }

  static MessageWriter putOrigin(MessageWriter out, String host) {
    return out.putNoStateMaintained()
        .putText(Avp.ORIGIN_HOST, host)
        .putText(Avp.ORIGIN_REALM, REALM);
  }

  static int subscriber(Message message) {
    return TestSubscribers.ofPackedImsi(Digits.pack(message.avps().require(Avp.USER_NAME).text()));
  }

  /** An AIA's vectors of one kind, each laid out as a {@link Vector}. */
  static List<byte[]> vectors(Message answer, boolean utran) {
    List<byte[]> vectors = new ArrayList<>();
    AvpReader all = answer.avps().require(Avp.AUTHENTICATION_INFO).group();
    while (all.find(utran ? Avp.UTRAN_VECTOR : Avp.E_UTRAN_VECTOR)) {
      var vector = new ByteArrayOutputStream(Vector.BYTES);
      for (Avp part : utran ? UTRAN_PARTS : EUTRAN_PARTS) {
        vector.writeBytes(all.group().require(part).octets());
      }
      vectors.add(vector.toByteArray());
    }
    return vectors;
  }

  /** The MME that an SRA names, or {@link Event#ABSENT}. */
  static int servingMme(Message answer) {
    AvpReader avps = answer.avps();
    return avps.find(Avp.SERVING_NODE)
        ? Mme.numberOf(avps.group().require(Avp.MME_NAME).identity())
        : Event.ABSENT;
  }

  /** An answer in the words of a {@link Step.Effect}. */
  static String summary(@Nullable Message answer) {
    if (answer == null) {
      return "none";
    }
    Result result = Result.of(answer);
    if (result.equals(Result.ABSENT_USER)) {
      int status = answer.avps().require(Avp.MWD_STATUS).int32();
      // These centres give no reason for an absence, so the HSS has none for a registered phone.
      AvpReader avps = answer.avps();
      int reason = avps.find(Avp.MME_ABSENT_USER_DIAGNOSTIC_SM) ? avps.int32() : -1;
      boolean registered = reason != PURGED && reason != DEREGISTERED;
      return Step.absent(
          isCentreStored(answer), (status & MEMORY_FULL) != 0, reason == PURGED, registered);
    }
    if (result.isSuccess() && answer.command() == Command.SEND_ROUTING_INFO_FOR_SM) {
      int status = answer.avps().require(Avp.MWD_STATUS).int32();
      return Step.routed(
          servingMme(answer), (status & NOT_REACHABLE) != 0, (status & MEMORY_FULL) != 0);
    }
    if (result.isSuccess()
        && answer.command() == Command.REPORT_SM_DELIVERY_STATUS
        && answer.avps().find(Avp.SERVING_NODE)) {
      return Step.routed(servingMme(answer), false, false);
    }
    if (result.isSuccess() && answer.command() == Command.PURGE_UE) {
      return result + (answer.avps().require(Avp.PUA_FLAGS).int32() == 0 ? " unfrozen" : "");
    }
    return result.toString();
  }

  static boolean isCentreStored(Message answer) {
    AvpReader avps = answer.avps();
    return avps.find(Avp.MWD_STATUS) && (avps.int32() & SC_ADDRESS_NOT_INCLUDED) == 0;
  }

  /** What an answer, or the lack of one, says of a request's fate. */
  static Outcome outcome(@Nullable Message answer) {
    if (answer == null) {
      return Outcome.IN_DOUBT;
    }
    Result result = Result.of(answer);
    if (result.isSuccess() || result.equals(Result.ABSENT_USER)) {
      return Outcome.SUCCESS;
    }
    if (Refusals.isBusy(answer, result)) {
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
