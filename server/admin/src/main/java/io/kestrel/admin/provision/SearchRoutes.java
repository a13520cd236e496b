package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.kestrel.admin.access.Holder;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.JsonAttributes;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.WithheldImsis;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Iccid;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.SubscriberFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds and counts the subscribers that pass a filter. */
public final class SearchRoutes {
  /** A page of a rare kind ends early, so that no caller takes a long search for a hung one. */
  private static final long PAGE_NANOS = 3_000_000_000L;

  record Count(long count, @Nullable List<String> withheld) {}

  private final Cluster cluster;

  public SearchRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public static boolean isFiltered(Context http) {
    return !filter(http).equals(SubscriberFilter.ALL);
  }

  public void list(Context http) {
    SubscriberFilter filter = filter(http);
    int limit = QueryParameters.number(http, "limit", 100);
    int end = cluster.topology().partitions();
    Place at = Place.start(http, 0, end);
    var source = new Source(http, at.partition());
    List<SubscriberView> found = new ArrayList<>();
    Level level = cluster.level();
    long beganNanos = System.nanoTime();
    int bytes = 0;
    do {
      Answer.Matches matches = source.step(at, limit - found.size(), filter);
      matches.subscribers().forEach(state -> found.add(source.copies.sqnMark().view(state, level)));
      bytes += Encoder.bytesOf(matches).length;
      at = at.next(matches.nextRow());
    } while (at.partition() < end
        && found.size() < limit
        && bytes < ListRoute.FULL_LIST_BYTES
        && System.nanoTime() - beganNanos < PAGE_NANOS);
    http.json(new SubscriberPage(found, at.cursor(end), WithheldImsis.of(source.withheld)));
  }

  public void count(Context http) {
    SubscriberFilter filter = filter(http);
    var source = new Source(http, 0);
    var caller = new Caller(http);
    long count = 0;
    for (var at = new Place(0, 0); at.partition() < cluster.topology().partitions(); ) {
      caller.require();
      Answer.Matches matches = source.step(at, 0, filter);
      count += matches.count();
      at = at.next(matches.nextRow());
    }
    http.json(new Count(count, WithheldImsis.of(source.withheld)));
  }

  /** The one IMSI of the card in the path. Each partition has an index of its own cards. */
  public long imsiOfCard(Context http) {
    cluster.require(Level.V7, "A search");
    var filter = SubscriberFilter.ofIccid(iccid(http.pathParam("iccid")), Holder.of(http).imsis());
    List<Answer.Matches> answers =
        cluster
            .askEveryPartition(partition ->
                new Provision.Search(partition, 0, Provision.Scan.MAX_ROWS, true, filter))
            .stream()
            .map(answer -> Refusals.expect(answer, Answer.Matches.class))
            .toList();
    List<String> imsis =
        answers.stream()
            .flatMap(matches -> matches.subscribers().stream())
            .map(state -> Digits.unpack(state.subscriber().imsi()))
            .toList();
    if (imsis.isEmpty() && answers.stream().anyMatch(one -> !one.withheld().imsis().isEmpty())) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "a subscriber that is withheld may have this ICCID: see 'hss partition faults'");
    }
    if (imsis.size() != 1) {
      throw imsis.isEmpty()
          ? new ApiException(ApiException.NOT_FOUND, "no subscriber has this ICCID")
          : new ApiException(
              ApiException.CONFLICT,
              "%d subscribers have this ICCID, such as %s and %s: list them by it"
                  .formatted(imsis.size(), imsis.get(0), imsis.get(1)));
    }
    return Digits.pack(imsis.getFirst());
  }

  /**
   * One round trip shows which of this site's copies are up to date, and steps in those need none.
   * Every other step is confirmed by its owner.
   */
  private final class Source {
    final Cluster copies;
    final Set<Long> withheld = new HashSet<>();
    private final boolean local;
    private final BitSet current = new BitSet();

    Source(Context http, int firstPartition) {
      cluster.require(Level.V7, "A search");
      local = QueryParameters.isTrue(http, "local");
      copies = local ? cluster.ownCopy() : cluster;
      List<Answer> answers =
          cluster.runAll(
              IntStream.range(firstPartition, local ? 0 : cluster.topology().partitions())
                  .mapToObj(at ->
                      new Provision.Search(at, Integer.MAX_VALUE, 0, true, SubscriberFilter.ALL))
                  .map(cluster::callOwnSite)
                  .toList());
      for (int i = 0; i < answers.size(); i++) {
        current.set(firstPartition + i, answers.get(i) instanceof Answer.Matches);
      }
    }

    Answer.Matches step(Place at, int most, SubscriberFilter filter) {
      var near = new Provision.Search(at.partition(), at.row(), most, false, filter);
      Answer.Matches matches;
      if (current.get(at.partition())
          && cluster.runAll(List.of(cluster.callOwnSite(near))).getFirst()
              instanceof Answer.Matches found) {
        matches = found;
      } else {
        current.clear(at.partition());
        matches =
            copies.ask(
                new Provision.Search(at.partition(), at.row(), most, !local, filter),
                Answer.Matches.class);
      }
      withheld.addAll(matches.withheld().imsis());
      copies.restAfter(
          at.partition(),
          matches.nextRow() < 0 ? matches.subscribers().size() : Provision.Scan.MAX_ROWS);
      return matches;
    }
  }

  private static SubscriberFilter filter(Context http) {
    return new SubscriberFilter(
        given(http, "profile").map(name -> Fields.name("profile", name)).orElse(""),
        given(http, "barred").map(Boolean::valueOf).stream().toList(),
        given(http, "status").map(word -> SimStatus.valueOf(word.toUpperCase(Locale.ROOT))).stream()
            .toList(),
        given(http, "mme").map(Hashes::hostKey).orElse(0L),
        prefix(http, "prefix"),
        prefix(http, "numberPrefix"),
        given(http, "iccid").map(SearchRoutes::iccid).orElse(Iccid.NONE),
        Holder.of(http).imsis());
  }

  private static long iccid(String text) {
    long iccid = Iccid.pack(JsonAttributes.ofText(Attribute.ICCID, text).asText());
    if (iccid == Iccid.NONE) {
      throw ApiException.invalid("iccid is empty");
    }
    return iccid;
  }

  private static long prefix(Context http, String name) {
    Optional<Long> packed =
        given(http, name).map(text -> Digits.pack(text.replaceFirst("^\\+", "")));
    if (packed.equals(Optional.of(Digits.NONE))) {
      throw ApiException.invalid(name + " must be 1 to 15 digits");
    }
    return packed.orElse(Digits.NONE);
  }

  /** An empty value, as from an unset variable, must not stand for everybody. */
  private static Optional<String> given(Context http, String name) {
    Optional<String> value = Optional.ofNullable(http.queryParam(name)).map(String::strip);
    if (value.equals(Optional.of(""))) {
      throw ApiException.invalid(name + " is empty");
    }
    return value;
  }
}
