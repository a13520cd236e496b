package io.kestrel.state.eps;

/** A read of many subscribers has thrown at this one. */
public final class UnreadableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final long imsi;
  public final Throwable fault;

  private UnreadableException(long imsi, Throwable fault) {
    super(fault);
    this.imsi = imsi;
    this.fault = fault;
  }

  static UnreadableException at(long imsi, Throwable fault) {
    return fault instanceof UnreadableException inner
        ? inner
        : new UnreadableException(imsi, fault);
  }
}
