package io.kestrel.simulator.model;

/** The registered MME, and whether it takes texts. */
public record Attachment(int mme, boolean sms, boolean purged) {
  public static final Attachment NONE = new Attachment(-1, false, false);

  public boolean isServedBy(int number) {
    return mme == number && !purged;
  }
}
