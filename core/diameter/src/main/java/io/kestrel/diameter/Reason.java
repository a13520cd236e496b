package io.kestrel.diameter;

import java.util.Locale;

/**
 * Why we failed a request, where its result does not say. It goes into Error-Message (RFC 6733
 * 7.3). A request that is shed has none, since those refusals must stay cheap.
 */
public enum Reason {
  /** The agent found no node that would take the request. */
  NO_NODE,
  /** No node answered in time. */
  TIMEOUT,
  /** The node could not have a second site confirm or store it, or had no room. */
  NODE_BUSY,
  /** The node had proposed the change, and did not learn its fate. */
  UNCONFIRMED,
  NO_SAFE_VECTOR,
  NOTICE_IN_FLIGHT,
  STRAGGLER,
  OLD_COPY,
  /** It may have been delayed before the agent, and so have been overtaken. */
  HELD_UP,
  /** Only the S-CSCF that has the subscriber may ask this. */
  OTHER_SCSCF,
  APN_NOT_SUBSCRIBED,
  /** It was for another server, and could not be relayed. */
  UNDELIVERABLE,
  UNSUPPORTED,
  INTERNAL_ERROR;

  private final String text = name().toLowerCase(Locale.ROOT);

  @SuppressWarnings("ImmutableEnumChecker") // It is only ever copied.
  private final byte[] avp = new MessageWriter().putText(Avp.ERROR_MESSAGE, text).toBytes();

  /** Whether this result has several causes. */
  public static boolean isDueFor(Result result) {
    return !result.isSuccess()
        && (result.equals(Result.TOO_BUSY)
            || result.equals(Result.UNABLE_TO_DELIVER)
            || result.equals(Result.UNABLE_TO_COMPLY)
            || result.equals(Result.AUTHENTICATION_DATA_UNAVAILABLE));
  }

  /** An answer's Error-Message, or "" if it has none. */
  public static String textIn(Message answer) {
    AvpReader avps = answer.avps();
    return avps.find(Avp.ERROR_MESSAGE) ? avps.text() : "";
  }

  public String text() {
    return text;
  }

  public void put(MessageWriter out) {
    out.putEncoded(avp);
  }
}
