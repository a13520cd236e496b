package io.kestrel.api;

/**
 * What a continuous backup appends.
 *
 * @param sealed the changes since the last cursor, in the format of a backup
 * @param whole whether a restore may stop after it
 * @param fullBackupDue whether the cluster has risen to a level at which a backup holds more
 */
public record BackupPiece(byte[] sealed, String cursor, boolean whole, boolean fullBackupDue) {
  public static final String PATH = "/v1/backup/changes";

  /** The header with the id of the caller's folder. An agent of release 0.8.0 ignores it. */
  public static final String FOLLOWER = "Hss-Follower";

  /** The header with the ids of the caller's ledgers, or in an answer of all, between commas. */
  public static final String LEDGERS = "Hss-Ledgers";

  /** What a follower needs before it takes a full backup. */
  public record Start(String cluster, String cursor) {
    public static final String PATH = "/v1/backup/cursor";
  }
}
