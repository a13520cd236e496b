package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster holds that bears on one row of a bulk load.
 *
 * @param stored the subscriber with the row's IMSI, without keys
 * @param otherKeys whether the row has keys, and they are not the stored ones
 * @param numberHolder the IMSI that has the row's number
 * @param addressHolders the other subscribers that have its static addresses, if any do
 * @param otherShData whether the row has IMS data, and its documents or subscriptions are not the
 *     stored ones
 */
public record RowStanding(
    @Nullable SubscriberWrite stored,
    boolean otherKeys,
    @Nullable String numberHolder,
    @Nullable List<AddressHolder> addressHolders,
    boolean otherShData) {
  public static final String PATH = "/v1/subscribers:check";
  public static final int MAX_ROWS = 10_000;

  /** That of every row in an empty cluster. */
  public static final RowStanding NEW = new RowStanding(null, false, null, null, false);

  public record AddressHolder(String apn, String address, String imsi) {}

  /** One for each row, in order. */
  public record OfRows(List<RowStanding> rows) {}
}
