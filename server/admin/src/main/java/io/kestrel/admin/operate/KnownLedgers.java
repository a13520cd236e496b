package io.kestrel.admin.operate;

import static java.util.stream.Collectors.joining;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The ledgers in which the cluster's backups are entered. Each backup names them all, and its
 * restore demands them all. So any two restores have the first of them in common.
 */
public final class KnownLedgers {
  private final Cluster cluster;

  public KnownLedgers(Cluster cluster) {
    this.cluster = cluster;
  }

  public void forget(Context http) {
    cluster.require(Level.V9, "A list of ledgers");
    int id = idOf(Objects.requireNonNullElse(http.queryParam("id"), ""));
    Cluster.Operation call = cluster.call(new Maintenance.NoteLedger(0, id, false));
    Refusals.expect(
        cluster.repeatAll(List.of(new Caller(http).whileWaiting(call))).getFirst(),
        Answer.Done.class);
    http.json(Map.of("ledgers", all()));
  }

  /** Adds the caller's, and returns them all. */
  List<Integer> with(Context http) {
    List<Integer> known = all();
    List<Maintenance.NoteLedger> news = newsIn(http, known);
    news.forEach(note -> cluster.ask(note, Answer.Done.class));
    return news.isEmpty() ? known : all();
  }

  /** The same by a site's own copy. If that is the last site, it cannot add any. */
  List<Integer> withIfPossible(Context http) {
    List<Integer> known = new KnownLedgers(cluster.ownCopy()).all();
    cluster.runAll(newsIn(http, known).stream().map(cluster::call).toList());
    return known;
  }

  static void tell(Context http, List<Integer> ledgers) {
    http.header(BackupPiece.LEDGERS, ledgers.stream().map(String::valueOf).collect(joining(",")));
  }

  private List<Integer> all() {
    return cluster.ask(new Maintenance.GetSurcharge(0), Answer.Surcharged.class).ledgers();
  }

  private List<Maintenance.NoteLedger> newsIn(Context http, List<Integer> known) {
    String ids = http.header(BackupPiece.LEDGERS);
    if (ids == null
        || !cluster.level().atLeast(Level.V9)
        || known.size() >= Maintenance.NoteLedger.MAX_LEDGERS) {
      return List.of();
    }
    return Stream.of(ids.split(","))
        .map(id -> idOf(id.strip()))
        .filter(id -> !known.contains(id))
        .limit(Maintenance.NoteLedger.MAX_LEDGERS)
        .map(id -> new Maintenance.NoteLedger(0, id, true))
        .toList();
  }

  private static int idOf(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw ApiException.invalid("a ledger's id is the number after 'ledger-' in its file");
    }
    return Integer.parseInt(text);
  }
}
