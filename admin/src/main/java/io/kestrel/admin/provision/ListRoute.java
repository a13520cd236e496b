package io.kestrel.admin.provision;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.kestrel.admin.access.Queries;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists subscribers from the nearest replicas, by partition and row. Rows never move. */
public final class ListRoute {
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,4})-([0-9]{1,9})");

  private final Cluster cluster;

  public ListRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    int limit = Queries.number(http, "limit", 100, SubscriberPage.MAX_LIMIT);
    int partitions = cluster.topology().partitions();
    Matcher cursor = CURSOR.matcher(requireNonNullElse(http.queryParam("cursor"), "0-0"));
    if (!cursor.matches() || Integer.parseInt(cursor.group(1)) >= partitions) {
      throw ApiException.invalid("cursor must be the 'next' of an earlier page");
    }
    int partition = Integer.parseInt(cursor.group(1));
    int row = Integer.parseInt(cursor.group(2));
    List<SubscriberView> found = new ArrayList<>();
    while (partition < partitions && found.size() < limit) {
      int rows = Math.min(limit - found.size(), Request.Scan.MAX_ROWS);
      Answer.Page page =
          cluster.ask(new Request.Scan(partition, row, rows, false, false), Answer.Page.class);
      page.subscribers().forEach(state -> found.add(SubscriberView.of(state)));
      row = page.nextRow();
      if (row < 0) {
        partition++;
        row = 0;
      }
    }
    http.json(new SubscriberPage(found, partition < partitions ? partition + "-" + row : null));
  }
}
