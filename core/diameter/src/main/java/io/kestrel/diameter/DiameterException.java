package io.kestrel.diameter;

/** A fault in a peer's message, with what its error answer carries (RFC 6733 section 7). */
public final class DiameterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Result result;
  private final byte[] failedAvp;

  public DiameterException(Result result) {
    this(result, new byte[0]);
  }

  DiameterException(Result result, byte[] failedAvp) {
    // No stack trace: a peer can cause these at will.
    super(result.toString(), null, false, false);
    this.result = result;
    this.failedAvp = failedAvp;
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

  /** Adds Failed-AVP, if an AVP is at fault and the answer has room for it. */
  public void putFailedAvp(MessageWriter out) {
    if (failedAvp.length > 0 && out.length() + failedAvp.length < Message.MAX_BYTES / 2) {
      out.beginGroup(Avp.FAILED_AVP).putEncoded(failedAvp).endGroup();
    }
  }
}
