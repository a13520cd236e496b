package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.WithheldImsis;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss subscriber list} and {@code count}. */
final class SubscriberLists {
  private SubscriberLists() {}

  static final class Filters {
    @Option(names = "--profile", paramLabel = "NAME", description = "Only those on this profile.")
    @Nullable String profile;

    @Option(
        names = "--barred",
        paramLabel = "true|false",
        description = "Only those with a bar, or without.")
    @Nullable String barred;

    @Option(
        names = "--status",
        paramLabel = "STATUS",
        description = "active, stock, swapping or swapped.")
    @Nullable String status;

    @Option(
        names = "--mme",
        paramLabel = "HOST",
        description = "Only those that are registered there.")
    @Nullable String mme;

    @Option(
        names = "--prefix",
        paramLabel = "DIGITS",
        description = "Of the IMSI or, behind a plus sign, of the number.")
    @Nullable String prefix;

    @Option(names = "--iccid", paramLabel = "ICCID", description = "Only those of this card.")
    @Nullable String iccid;

    String query() {
      return pair("profile", profile)
          + pair("barred", barred)
          + pair("status", status)
          + pair("mme", mme)
          + pair(prefix != null && prefix.startsWith("+") ? "numberPrefix" : "prefix", prefix)
          + pair("iccid", iccid);
    }
  }

  @Command(
      name = "list",
      description = "Lists a page of subscribers. 'hss export' writes them all.")
  static final class ListSome extends ApiCommand {
    @Option(names = "--limit", description = "How many (default: ${DEFAULT-VALUE}).")
    int limit = 50;

    @Option(names = "--cursor", description = "Where the last page ended.")
    @Nullable String cursor;

    @Mixin Filters filters = new Filters();

    @Override
    protected void run(AdminClient api) {
      if (!filters.query().isEmpty()) {
        requireFiltering(api);
      }
      List<List<Object>> rows = new ArrayList<>();
      Set<String> withheld = new TreeSet<>();
      String next = cursor;
      do {
        String query = "limit=" + (limit - rows.size()) + pair("cursor", next) + filters.query();
        SubscriberPage page =
            api.call("GET", "/v1/subscribers?" + query, null, SubscriberPage.class);
        page.subscribers().forEach(each -> rows.add(row(each)));
        withheld.addAll(WithheldImsis.in(page.withheld()));
        next = page.next();
      } while (next != null && rows.size() < limit);
      rows.addFirst(List.of("IMSI", "MSISDN", "PROFILE", "BARRED", "MME"));
      sayTable(rows);
      withheld.forEach(imsi -> warn(WithheldImsis.warning(imsi)));
      if (next != null) {
        warn("For more, add --cursor " + next);
      }
    }

    /** An agent of 0.7.0 ignores filters. This call came with them, and any token may make it. */
    private static void requireFiltering(AdminClient api) {
      try {
        api.call("GET", "/v1/token", null, JsonNode.class);
      } catch (ApiException e) {
        throw e.status() == ApiException.NOT_FOUND
            ? ApiException.invalid("this agent is too old to filter a list: upgrade it first")
            : e;
      }
    }

    private static List<Object> row(SubscriberView view) {
      return List.of(
          view.imsi(),
          requireNonNullElse(view.msisdn(), "-"),
          view.profile(),
          view.barred(),
          requireNonNullElse(view.state().mme(), "-"));
    }
  }

  @Command(name = "count", description = "Counts subscribers.")
  static final class Count extends ApiCommand {
    @Mixin Filters filters = new Filters();

    @Override
    protected void run(AdminClient api) {
      JsonNode answer =
          api.await("GET", "/v1/subscribers:count?" + filters.query(), JsonNode.class);
      say(answer.path("count").asText());
      answer.path("withheld").forEach(imsi -> warn(WithheldImsis.warning(imsi.asText())));
    }
  }

  private static String pair(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value, UTF_8);
  }
}
