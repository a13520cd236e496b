package io.kestrel.admin.provision;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.Provision;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a list stands. No subscriber moves, so it holds at any site and any time. */
record Place(int partition, int row) {
  /** Graves are listed from place 2^30 on. */
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,4})-(1?[0-9]{1,9})");

  static Place start(Context http, int firstPartition, int endPartition) {
    return of(http.queryParam("cursor"), firstPartition, endPartition);
  }

  static Place of(@Nullable String text, int firstPartition, int endPartition) {
    Matcher cursor = CURSOR.matcher(requireNonNullElse(text, firstPartition + "-0"));
    int partition = cursor.matches() ? Integer.parseInt(cursor.group(1)) : -1;
    if (partition < firstPartition || partition >= endPartition) {
      throw ApiException.invalid("cursor must be the 'next' of an earlier page");
    }
    return new Place(partition, Integer.parseInt(cursor.group(2)));
  }

  Provision.Scan scan(int rows, boolean fresh) {
    return new Provision.Scan(partition, row, rows, fresh, false);
  }

  Place next(int nextRow) {
    return nextRow < 0 ? new Place(partition + 1, 0) : new Place(partition, nextRow);
  }

  @Nullable String cursor(int endPartition) {
    return partition < endPartition ? partition + "-" + row : null;
  }
}
