package io.kestrel.importer.read;

import io.kestrel.importer.KnownCard;
import io.kestrel.importer.TransportKey;
import io.kestrel.protocol.SimStatus;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * What the operator says about a file.
 *
 * @param sqnRadix 10 or 16, for a table's sqn column
 * @param homePrefixes how every IMSI begins; without any, an IMSI must have 15 digits
 * @param op the OP of rows that have neither OP nor OPc
 * @param clearOpc whether the transport key covers K alone
 * @param knownCard proves the keys; needed with a transport key
 * @param profile given to every row, in place of what the file says
 * @param status given to each row that states none
 * @param seqJump added to every row's SEQ
 * @param update whether stored subscribers get the rows' fields
 */
public record ReadOptions(
    OptionalInt sqnRadix,
    List<String> homePrefixes,
    Optional<String> op,
    Optional<TransportKey> transportKey,
    boolean clearOpc,
    Optional<KnownCard> knownCard,
    Optional<String> profile,
    Optional<SimStatus> status,
    long seqJump,
    boolean update) {
  /** Keeps OP out of logs. */
  @Override
  public String toString() {
    return "ReadOptions";
  }
}
