package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.IfStored;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an update in a format that has only part of a subscriber's service, and so would
 * reset the rest. A stored profile stays if the row says of it all that the format can. Otherwise
 * it is replaced only if the format holds all of it. The same goes for the addresses.
 *
 * <p>A row is judged long before it is stored, so it names what it was judged against.
 */
final class KeptService extends JudgedRows {
  /** Each row of a request is remembered until its end, so requests are kept this short. */
  static final int MAX_REQUEST_ROWS = 50_000;

  /** A row is stored by the time that this many later ones have been judged. */
  private static final int MAX_UNDER_WAY = MAX_REQUEST_ROWS + 2 * RowStanding.MAX_ROWS;

  /** A row fails its condition if about as many before it, for one IMSI, were all refused. */
  private static final int MAX_VALUES = 8;

  /**
   * What the earlier rows for an IMSI set, any of which may be stored when the next one arrives.
   */
  private record Earlier(List<String> profiles, List<Map<String, String>> addresses) {
    static final Earlier NONE = new Earlier(List.of(), List.of());

    Earlier and(@Nullable String profile, @Nullable Map<String, String> byApn) {
      return new Earlier(with(profiles, profile), with(addresses, byApn));
    }

    private static <T> List<T> with(List<T> values, @Nullable T value) {
      return value == null
          ? values
          : Stream.concat(Stream.of(value), values.stream()).distinct().limit(MAX_VALUES).toList();
    }
  }

  private record Service(Plan plan, Map<String, String> addresses) {}

  private final AdminClient api;
  private final Format format;

  /** False where the operator names the profile. */
  private final boolean derivesProfiles;

  /** As read after the batch's subscribers. */
  private final Map<Item.Ref, Item> catalogue = new HashMap<>();

  private final Map<Service, FormatView> views = new HashMap<>();

  /** The latest IMSIs whose rows set a profile or addresses. */
  private final SequencedMap<String, Earlier> replaced = new LinkedHashMap<>();

  KeptService(RowReader rows, AdminClient api, Format format, boolean derivesProfiles) {
    super(rows);
    this.api = api;
    this.format = format;
    this.derivesProfiles = derivesProfiles;
  }

  @Override
  List<Row> judge(List<Row> batch) throws IOException {
    List<SubscriberWrite> writes = Row.writesOf(batch);
    List<RowStanding> found = writes.isEmpty() ? List.of() : patiently(() -> api.check(writes));
    if (found.stream().anyMatch(standing -> standing.stored() != null)) {
      catalogue.clear();
      views.clear();
      patiently(api::catalogue).forEach(item -> catalogue.put(item.ref(), item));
    }
    Iterator<RowStanding> standings = found.iterator();
    List<Row> judged = new ArrayList<>();
    for (Row row : batch) {
      if (row instanceof Row.Good good) {
        SubscriberWrite stored = standings.next().stored();
        judged.add(stored == null ? pass(good, null, false, false) : judge(good, stored));
      } else {
        judged.add(row);
      }
    }
    return judged;
  }

  private Row judge(Row.Good row, SubscriberWrite stored) throws IOException {
    SubscriberWrite w = row.write();
    Plan plan = stored.plan();
    if (plan.resolve(catalogue::get) == null) {
      return new Row.Bad(row.line(), "the subscriber's profile or APN was deleted as it was read");
    }
    FormatView exported = viewOf(plan, stored);
    FormatView sold =
        viewOf(new Plan(plan.profile(), plan.own().without(Attribute.STATUS)), stored);
    FormatView bare = viewOf(new Plan(plan.profile(), Attributes.NONE), stored);
    boolean hasProfile = derivesProfiles && w.profile() != null;
    boolean keepsProfile =
        hasProfile
            && Arrays.asList(exported.profile(), sold.profile(), bare.profile(), plan.profile())
                .contains(w.profile());
    if (hasProfile && !keepsProfile) {
      String remedy = "name a profile with --profile, or use csv";
      if (!bare.wholeProfile() || sharesApns(plan)) {
        return refusal(row, "its profile '" + plan.profile() + "' has settings", remedy);
      }
      // The new profile would have them built in, and keep them when they are taken away.
      if (!Objects.equals(sold.profile(), bare.profile())) {
        return refusal(row, "it has APNs or rates of its own", remedy);
      }
      if (plan.own().has(Attribute.STATUS)
          && row.profile() != null
          && row.profile().apns().isEmpty()) {
        return refusal(row, "it is not active, but has APNs", remedy);
      }
    }
    boolean keepsAddresses =
        w.staticAddresses() != null
            && List.of(exported.addresses(), sold.addresses()).contains(w.addresses());
    if (w.staticAddresses() != null
        && !keepsAddresses
        && !Set.copyOf(sold.addresses()).equals(Set.copyOf(stored.addresses()))) {
      return refusal(row, "it has static addresses", "use csv");
    }
    return pass(row, stored, keepsProfile, keepsAddresses);
  }

  /** A file has copies of the catalogue's APNs, which would not follow their changes. */
  private boolean sharesApns(Plan plan) {
    return catalogue.get(Item.Kind.PROFILE.named(plan.profile())) instanceof Profile profile
        && profile.attributes().has(Attribute.EXTRA_APNS);
  }

  private Row pass(
      Row.Good row,
      @Nullable SubscriberWrite stored,
      boolean keepsProfile,
      boolean keepsAddresses) {
    SubscriberWrite w = row.write();
    Earlier earlier = replaced.getOrDefault(w.imsi(), Earlier.NONE);
    // What stays is left out, so that it undoes no change since the read. After a row that set it,
    // it is written out, so that the last one wins.
    String profile =
        !keepsProfile
            ? w.profile()
            : earlier.profiles.isEmpty() ? null : requireNonNull(stored).profile();
    Map<String, String> addresses =
        !keepsAddresses
            ? w.staticAddresses()
            : earlier.addresses.isEmpty() ? null : requireNonNull(stored).staticAddresses();
    Earlier known =
        stored == null ? earlier : earlier.and(stored.profile(), stored.staticAddresses());
    var write =
        new SubscriberWrite(
                w.imsi(),
                w.msisdn(),
                w.k(),
                w.op(),
                w.opc(),
                w.amf(),
                w.sqn(),
                profile,
                w.barred(),
                addresses,
                w.line(),
                new IfStored(
                    stored == null ? null : true,
                    profile == null || !derivesProfiles ? null : known.profiles,
                    addresses == null ? null : known.addresses))
            .with(w.attributes());
    if (stored == null || profile != null || addresses != null) {
      // A row that adds the subscriber sets what it leaves out, too.
      replaced.putLast(
          w.imsi(),
          stored == null
              ? earlier.and(
                  requireNonNullElse(profile, Profile.DEFAULT.name()),
                  requireNonNullElse(addresses, Map.of()))
              : earlier.and(profile, addresses));
      if (replaced.size() > MAX_UNDER_WAY) {
        replaced.pollFirstEntry();
      }
    }
    return new Row.Good(row.line(), write, keepsProfile ? null : row.profile(), row.notes());
  }

  private static Row refusal(Row row, String held, String remedy) {
    return new Row.Bad(
        row.line(),
        "the subscriber exists, and %s for which this format has no place and which the row would reset: %s"
            .formatted(held, remedy));
  }

  private FormatView viewOf(Plan plan, SubscriberWrite stored) throws IOException {
    var service = new Service(plan, requireNonNullElse(stored.staticAddresses(), Map.of()));
    FormatView view = views.get(service);
    if (view == null) {
      view = FormatView.of(format, requireNonNull(plan.resolve(catalogue::get)), service.addresses);
      views.put(service, view);
    }
    return view;
  }
}
