package io.kestrel.check;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The Sh AVPs that simulated application servers send about test subscribers, and read (TS 29.329
 * 6.1).
 */
public final class ShMessages {
  public static final Result OUT_OF_SYNC = Result.tgpp(5105);
  public static final Result DATA_ABSENT = Result.tgpp(5106);
  public static final String INDICATION = "MMTEL-Services";

  // Data-Reference.
  private static final int REPOSITORY_DATA = 0;
  public static final int LOCATION = 14;
  public static final int MSISDN = 17;
  public static final int T_ADS = 26;
  public static final int STN_SR = 27;

  /** About 2 KB of call forwarding. */
  private static final String RULES =
      Stream.of(
              "unconditional",
              "busy",
              "no-answer",
              "not-reachable",
              "not-registered",
              "anonymous",
              "roaming",
              "international")
          .map(condition ->
              """
              <cp:rule id="%1$s"><cp:conditions><rule-deactivated/><%1$s/></cp:conditions>
              <cp:actions><forward-to><target>tel:+99900000000</target>
              <notify-caller>true</notify-caller></forward-to></cp:actions></cp:rule>
              """
                  .formatted(condition))
          .collect(
              Collectors.joining(
                  "",
                  "<cp:ruleset xmlns:cp=\"urn:ietf:params:xml:ns:common-policy\">",
                  "</cp:ruleset>"));

  private ShMessages() {}

  /** Stands for one document. The serial tells rival writes apart. */
  public static int value(int serial, int sequenceNumber) {
    return (serial & Short.MAX_VALUE) << Short.SIZE | sequenceNumber;
  }

  /** It is -1 for {@link Event#ABSENT}, so the next is 0. */
  public static int sequenceNumber(int value) {
    return value < 0 ? -1 : value & 0xffff;
  }

  public static MessageWriter udr(MessageWriter out, int subscriber, int reference) {
    return out.beginGroup(Avp.USER_IDENTITY)
        .putText(Avp.PUBLIC_IDENTITY, "tel:+" + TestSubscribers.msisdn(subscriber))
        .endGroup()
        .putInt32(Avp.DATA_REFERENCE, reference);
  }

  public static MessageWriter udr(MessageWriter out, int subscriber) {
    return udr(out, subscriber, REPOSITORY_DATA).putText(Avp.SERVICE_INDICATION, INDICATION);
  }

  public static MessageWriter snr(MessageWriter out, int subscriber) {
    return udr(out, subscriber).putInt32(Avp.SUBS_REQ_TYPE, 0);
  }

  public static MessageWriter pur(MessageWriter out, int subscriber, int value) {
    return udr(out, subscriber, REPOSITORY_DATA).putText(Avp.SH_USER_DATA, document(value));
  }

  /**
   * The value of the document in a UDA or PNR, or {@link Event#ABSENT}. Throws if it is not whole.
   */
  public static int valueIn(Message message) {
    String xml = dataIn(message);
    int value = numberAfter("<value>", xml);
    if (!xml.isEmpty() && !xml.endsWith(document(value))) {
      throw new DiameterException(Result.INVALID_AVP_VALUE);
    }
    return value;
  }

  /** The test subscriber whom a PNR is about. */
  public static int subscriberIn(Message pnr) {
    return numberAfter(
        "tel:+999",
        pnr.avps().require(Avp.USER_IDENTITY).group().require(Avp.PUBLIC_IDENTITY).text());
  }

  /** Empty if there is no User-Data. */
  public static String dataIn(Message message) {
    AvpReader avps = message.avps();
    return avps.find(Avp.SH_USER_DATA) ? avps.text() : "";
  }

  /** The number that follows some text, or {@link Event#ABSENT} without that text. */
  public static int numberAfter(String start, String text) {
    int at = text.indexOf(start);
    if (at < 0) {
      return Event.ABSENT;
    }
    int number = 0;
    for (at += start.length(); at < text.length() && Character.isDigit(text.charAt(at)); at++) {
      number = 10 * number + text.charAt(at) - '0';
    }
    return number;
  }

  private static String document(int value) {
    return "<Sh-Data><RepositoryData><ServiceIndication>"
        + INDICATION
        + "</ServiceIndication><SequenceNumber>"
        + sequenceNumber(value)
        + "</SequenceNumber><ServiceData><simservs><value>"
        + value
        + "</value>"
        + RULES
        + "</simservs></ServiceData></RepositoryData></Sh-Data>";
  }
}
