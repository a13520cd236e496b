package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Blobs;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The PDN gateways that MMEs and AAA servers have chosen, so that a session survives a move between
 * LTE and Wi-Fi (TS 29.272 5.2.5.1.3).
 */
final class PdnGateways {
  // The kinds of its chunks.
  private static final int ROWS = 244;
  private static final int LISTS = 245;

  /** A phone has no more sessions at once, as a rule. The oldest gateway makes room. */
  private static final int MAX_EACH = 8;

  // Where a list has its indexes.
  private static final int LAST_WORD = 0;
  private static final int LAST_REMOVAL = Long.BYTES;

  private final EpsPart state;

  /**
   * By row: the indexes of the last report or accepted notice and of the last removal, and the
   * gateways, oldest first. From level 10, the index of each gateway's last report follows.
   */
  private final Blobs lists;

  /** The rows that have a list. It spares the usual ULR a search. */
  private final BitSet listed = new BitSet();

  PdnGateways(EpsPart state, Memory memory) {
    this.state = state;
    lists = new Blobs(LISTS, memory);
  }

  List<PdnGateway> of(int row) {
    if (!listed.get(row)) {
      return List.of();
    }
    var in = new Decoder(lists.get(row));
    in.skip(2 * Long.BYTES);
    return in.getAll(PdnGateway::decode);
  }

  /**
   * Why a report must not be stored, or null.
   *
   * @param sentAfter the last entry that is known to be older than the report
   */
  @Nullable Refusal refusal(int row, PdnGateway report, long sentAfter) {
    String apn = apnOf(row, report);
    if (apn == null) {
      return Refusal.APN_NOT_SUBSCRIBED;
    }
    boolean overtaken =
        reportIndexes(row).getOrDefault(apn, indexOf(row, LAST_REMOVAL)) > sentAfter;
    return overtaken && changes(row, report.forApn(apn)) ? Refusal.OLD_COPY : null;
  }

  /**
   * Whether a notice with the gateway that this report replaces may reach its sender after it. The
   * sender must then be told its own gateway. Call it only for a report without a refusal.
   *
   * @param push the kind of that notice
   * @param sinceIndex the sender's registration, whose answer had all earlier gateways
   */
  boolean mayBeCrossed(
      Applying entry, int row, PdnGateway report, Owed.Kind push, long sinceIndex) {
    String apn = Objects.requireNonNull(apnOf(row, report));
    return entry.since(Level.V10)
        && of(row).stream().anyMatch(each -> each.apn().equals(apn))
        && changes(row, report.forApn(apn))
        && (indexOf(row, LAST_WORD) > Math.max(entry.quietIndex(), sinceIndex)
            || state.notices.of(state.subscribers.imsi(row)).stream()
                .anyMatch(owed -> owed.kind() == push));
  }

  /** Call it only for a report without a refusal. Returns whether it changed anything. */
  boolean store(Applying entry, int row, PdnGateway report) {
    PdnGateway named = report.forApn(Objects.requireNonNull(apnOf(row, report)));
    boolean changes = changes(row, named);
    List<PdnGateway> all = new ArrayList<>(of(row));
    boolean removes = named.isEmpty();
    if (changes) {
      all.removeIf(each -> each.apn().equals(named.apn()));
      if (!named.isEmpty()) {
        all.add(named);
      }
      if (all.size() > MAX_EACH) {
        all.removeFirst();
        removes = true;
      }
    }
    long removal = removes ? entry.index() : indexOf(row, LAST_REMOVAL);
    Map<String, Long> reported = reportIndexes(row);
    reported.put(named.apn(), entry.index());
    write(entry, row, removal, all, reported);
    return changes;
  }

  void onTold(Applying entry, int row) {
    if (listed.get(row)) {
      write(entry, row, indexOf(row, LAST_REMOVAL), of(row), reportIndexes(row));
    }
  }

  private void write(
      Applying entry, int row, long removal, List<PdnGateway> all, Map<String, Long> reported) {
    var out = new Encoder().putLong(entry.index()).putLong(removal);
    out.putAll(all, out::put);
    if (state.isAt(Level.V10)) {
      all.forEach(each -> out.putLong(Objects.requireNonNull(reported.get(each.apn()))));
    }
    lists.put(row, out.toBytes());
    listed.set(row);
  }

  void clear(int row) {
    if (listed.get(row)) {
      lists.remove(row);
      listed.clear(row);
    }
  }

  void vacate(int row) {
    lists.forget(row);
    listed.clear(row);
  }

  void save(Chunks chunks) {
    lists.save(chunks);
    if (!listed.isEmpty()) {
      chunks.add(ROWS, out -> RowSets.put(listed, out));
    }
  }

  boolean load(int kind, Decoder in) {
    if (kind == ROWS) {
      listed.or(RowSets.rowsIn(in));
      return true;
    }
    return lists.load(kind, in);
  }

  long bytes() {
    return lists.bytes();
  }

  void close() {
    lists.close();
  }

  /** For each APN that has a gateway, the last entry that may have reported it. */
  private Map<String, Long> reportIndexes(int row) {
    Map<String, Long> indexes = new HashMap<>();
    if (listed.get(row)) {
      var in = new Decoder(lists.get(row));
      long ofAny = in.getLong();
      in.skip(Long.BYTES);
      for (PdnGateway each : in.getAll(PdnGateway::decode)) {
        indexes.put(each.apn(), in.remaining() > 0 ? in.getLong() : ofAny);
      }
    }
    return indexes;
  }

  private long indexOf(int row, int offset) {
    if (!listed.get(row)) {
      return 0;
    }
    var in = new Decoder(lists.get(row));
    in.skip(offset);
    return in.getLong();
  }

  private boolean changes(int row, PdnGateway named) {
    return named.isEmpty()
        ? of(row).stream().anyMatch(each -> each.apn().equals(named.apn()))
        : !of(row).contains(named);
  }

  /** In lower case. Null unless the subscriber has the APN, and the operator gave it no gateway. */
  private @Nullable String apnOf(int row, PdnGateway report) {
    if (report.isForEmergency() && state.isAt(Level.V10)) {
      return report.apn();
    }
    List<Apn> apns = state.profileOf(row).apns();
    return apns.stream()
        .filter(apn ->
            report.apn().isEmpty()
                ? apn.contextId() == report.contextId() && !apn.name().equals(Apn.WILDCARD)
                : apn.name().equalsIgnoreCase(report.apn()))
        .findFirst()
        .or(() ->
            apns.stream()
                .filter(apn -> apn.name().equals(Apn.WILDCARD) && !report.apn().isEmpty())
                .findFirst())
        .filter(apn -> !apn.attributes().has(Attribute.GATEWAY))
        .map(apn -> (report.apn().isEmpty() ? apn.name() : report.apn()).toLowerCase(Locale.ROOT))
        .orElse(null);
  }
}
