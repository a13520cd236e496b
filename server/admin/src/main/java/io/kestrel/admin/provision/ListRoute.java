package io.kestrel.admin.provision;

import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.WithheldImsis;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists subscribers by partition and place. A subscriber keeps its place.
 *
 * <p>A fresh scan takes a wide-area round trip, and a page can need hundreds of scans. So the
 * nearest replicas say which scans fill the page, and those are then made afresh, all at once.
 */
public final class ListRoute {
  /** A row names each peer that it owes a notice, so it can be a hundred times its usual size. */
  static final int FULL_LIST_BYTES = 4 << 20;

  /** An export makes 16 plans at once, whose answers share the links with all other traffic. */
  private static final int FULL_PLAN_BYTES = 2 * Provision.Scan.FULL_BYTES;

  private final Cluster cluster;

  public ListRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void all(Context http) {
    list(http, 0, cluster.topology().partitions());
  }

  /** A long listing is quicker if it reads several partitions at once. */
  public void ofPartition(Context http) {
    int partition =
        QueryParameters.number(
            "partition", http.pathParam("partition"), 0, cluster.topology().partitions() - 1);
    list(http, partition, partition + 1);
  }

  private void list(Context http, int firstPartition, int endPartition) {
    int limit = QueryParameters.number(http, "limit", 100);
    Place at = Place.start(http, firstPartition, endPartition);
    Cluster source = QueryParameters.isTrue(http, "local") ? cluster.ownCopy() : cluster;
    SqnMark mark = source.sqnMark();
    List<SubscriberView> found = new ArrayList<>();
    List<Long> withheld = new ArrayList<>();
    int bytes = 0;
    // Within one partition the first scan usually fills the page, so it needs no plan.
    boolean planned = endPartition - firstPartition > 1 || limit > Provision.Scan.MAX_ROWS;
    for (;
        at.partition() < endPartition && found.size() < limit && bytes < FULL_LIST_BYTES;
        planned = true) {
      List<Provision.Scan> scans =
          planned
              ? plan(source, at, endPartition, limit - found.size())
              : List.of(at.scan(limit, true));
      List<Answer> answers =
          planned ? source.askAll(scans) : List.of(source.askInTurn(scans.getFirst()).get());
      for (int i = 0; i < scans.size(); i++) {
        Provision.Scan scan = scans.get(i);
        if (!scan.equals(at.scan(scan.rows(), true)) || scan.rows() > limit - found.size()) {
          break; // The rows have changed since the plan was made.
        }
        Answer.Page page = Refusals.expect(answers.get(i), Answer.Page.class);
        if (planned) {
          source.restAfter(at.partition(), page);
        }
        Level level = source.level();
        page.current().forEach(state -> found.add(mark.view(state, level)));
        withheld.addAll(page.withheld().imsis());
        bytes += found.size() < limit ? Encoder.bytesOf(page).length : 0;
        at = at.next(page.nextRow());
      }
    }
    // Javalin's own way goes through a string, which makes several times the garbage.
    http.contentType(ContentType.APPLICATION_JSON)
        .result(
            Json.bytes(
                new SubscriberPage(found, at.cursor(endPartition), WithheldImsis.of(withheld))));
  }

  private static List<Provision.Scan> plan(
      Cluster source, Place from, int endPartition, int wanted) {
    List<Provision.Scan> scans = new ArrayList<>();
    Place at = from;
    int bytes = 0;
    for (int left = wanted;
        left > 0 && at.partition() < endPartition && bytes < FULL_PLAN_BYTES; ) {
      int rows = Math.min(left, Provision.Scan.MAX_ROWS);
      scans.add(at.scan(rows, true));
      Answer.Page page = source.ask(at.scan(rows, false), Answer.Page.class);
      source.restAfter(at.partition(), page);
      left -= page.subscribers().size();
      bytes += Encoder.bytesOf(page).length;
      at = at.next(page.nextRow());
    }
    return scans;
  }
}
