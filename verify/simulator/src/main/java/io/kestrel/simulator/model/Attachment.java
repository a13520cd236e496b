package io.kestrel.simulator.model;

/** The registered MME, whether it takes texts, and whether it is in another network. */
public record Attachment(int mme, boolean sms, boolean purged, boolean abroad) {
  public static final Attachment NONE = new Attachment(-1, false, false, false);

  /** What an operator can read of it. */
  public Attachment shown() {
    return new Attachment(mme, sms, purged, false);
  }

  Attachment withoutSms() {
    return new Attachment(mme, false, purged, abroad);
  }

  public boolean isServedBy(int number) {
    return mme == number && !purged;
  }
}
