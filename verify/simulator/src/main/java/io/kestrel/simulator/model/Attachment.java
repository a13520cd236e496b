package io.kestrel.simulator.model;

/**
 * The registered MME, whether it takes texts, and whether it is in another network.
 *
 * @param rejected whether it has turned down a change of the subscription
 * @param unplaced see {@link Visit}
 */
public record Attachment(
    int mme, boolean sms, boolean purged, boolean abroad, boolean rejected, boolean unplaced) {
  public static final Attachment NONE = new Attachment(-1, false, false, false);

  public Attachment(int mme, boolean sms, boolean purged, boolean abroad) {
    this(mme, sms, purged, abroad, false, false);
  }

  /** What an operator can read of it. */
  public Attachment shown() {
    return new Attachment(mme, sms, purged, false);
  }

  Attachment withoutSms() {
    return new Attachment(mme, false, purged, abroad, rejected, unplaced);
  }

  public boolean isServedBy(int number) {
    return mme == number && !purged;
  }
}
