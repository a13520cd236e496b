package io.kestrel.diameter;

import org.jspecify.annotations.Nullable;

/** A fault in a peer's message, with what its error answer carries (RFC 6733 section 7). */
public final class DiameterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Result result;
  private final byte[] failedAvp;
  private final @Nullable Reason reason;

  public DiameterException(Result result) {
    this(result, new byte[0]);
  }

  DiameterException(Result result, byte[] failedAvp) {
    this(result, failedAvp, usualReason(result));
  }

  public DiameterException(Result result, Reason reason) {
    this(result, new byte[0], reason);
  }

  private DiameterException(Result result, byte[] failedAvp, @Nullable Reason reason) {
    // No stack trace: a peer can cause these at will.
    super(result.toString(), null, false, false);
    this.result = result;
    this.failedAvp = failedAvp;
    this.reason = reason;
  }

  private static @Nullable Reason usualReason(Result result) {
    if (!Reason.isDueFor(result)) {
      return null;
    }
    return result.isProtocolError() ? Reason.UNDELIVERABLE : Reason.UNSUPPORTED;
  }

  /** For a request that an overload leaves no room to relay. */
  public static DiameterException shed(Result result) {
    return new DiameterException(result, new byte[0], null);
  }

  public static DiameterException missing(Avp avp) {
    return withExample(Result.MISSING_AVP, avp.code, avp.flags, avp.vendor);
  }

  /** RFC 6733 7.5: an AVP with this header and the shortest legal payload, all zeros. */
  static DiameterException withExample(Result result, int code, int flags, int vendor) {
    MessageWriter example = new MessageWriter();
    byte[] zeros = new byte[Avp.find(code, vendor).type.leastBytes];
    example.put(code, flags, vendor, zeros, 0, zeros.length);
    return new DiameterException(result, example.toBytes());
  }

  public Result result() {
    return result;
  }

  /**
   * Adds any {@link Reason}, and Failed-AVP if an AVP is at fault and the answer has room for it.
   */
  public void putDetails(MessageWriter out) {
    if (reason != null) {
      reason.put(out);
    }
    if (failedAvp.length > 0 && out.length() + failedAvp.length < Message.MAX_BYTES / 2) {
      out.beginGroup(Avp.FAILED_AVP).putEncoded(failedAvp).endGroup();
    }
  }
}
