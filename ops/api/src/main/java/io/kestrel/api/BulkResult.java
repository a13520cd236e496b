package io.kestrel.api;

import java.util.List;

/**
 * What became of a bulk load's rows.
 *
 * @param kept rows for subscribers that were there, under {@link Existing#KEEP}
 * @param errors the first {@link #MAX_ERRORS}, in the order of the lines
 */
public record BulkResult(
    long created, long updated, long kept, long failed, List<LineError> errors) {
  public static final int MAX_ERRORS = 500_000;

  public record LineError(long line, String error) {}
}
