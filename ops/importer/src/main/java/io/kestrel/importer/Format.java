package io.kestrel.importer;

/** The layouts of subscriber files. The format, never the content, says how an SQN is written. */
public enum Format {
  /** A table whose header names the columns. */
  CSV,
  /** A SIM vendor's output file, with a var_Out line. */
  VENDOR,
  /** srsRAN's user_db.csv. */
  SRSRAN,
  /** Open5GS's subscriber documents, as mongoexport writes them. */
  OPEN5GS
}
