package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.IfStored;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an update in a format that has only part of a subscriber's service, and so would
 * reset the rest. A stored profile stays if the row says of it all that the format can. Otherwise
 * it is replaced only if the format holds all of it. The same goes for the addresses.
 *
 * <p>A row is judged long before it is stored, so it names what it was judged against.
 */
final class KeptService implements RowReader {
  /** As long as a bulk load waits for a busy cluster, less the last question's own time. */
  private static final Duration PATIENCE = Duration.ofSeconds(25);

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

  private final RowReader rows;
  private final AdminClient api;
  private final Format format;

  /** False where the operator names the profile. */
  private final boolean derivesProfiles;

  /** As read after the batch's subscribers. */
  private final Map<String, Profile> profiles = new HashMap<>();

  /** By profile, for subscribers with no address. */
  private final Map<String, FormatView> views = new HashMap<>();

  /** The latest IMSIs whose rows set a profile or addresses. */
  private final SequencedMap<String, Earlier> replaced = new LinkedHashMap<>();

  private final Queue<Row> ready = new ArrayDeque<>();

  /** Thrown once the rows before it have been taken. */
  private @Nullable IOException failure;

  KeptService(RowReader rows, AdminClient api, Format format, boolean derivesProfiles) {
    this.rows = rows;
    this.api = api;
    this.format = format;
    this.derivesProfiles = derivesProfiles;
  }

  @Override
  public @Nullable Row next() throws IOException {
    if (ready.isEmpty() && failure == null) {
      try {
        judge(readBatch());
      } catch (ApiException e) {
        throw new IOException(e.reason(), e);
      }
    }
    if (ready.isEmpty() && failure != null) {
      throw failure;
    }
    return ready.poll();
  }

  private List<Row> readBatch() {
    List<Row> batch = new ArrayList<>();
    try {
      for (Row row; batch.size() < RowStanding.MAX_ROWS && (row = rows.next()) != null; ) {
        batch.add(row);
      }
    } catch (IOException e) {
      failure = e;
    }
    return batch;
  }

  private void judge(List<Row> batch) throws IOException {
    List<SubscriberWrite> writes = Row.writesOf(batch);
    List<RowStanding> found = writes.isEmpty() ? List.of() : patiently(() -> api.check(writes));
    if (found.stream().anyMatch(standing -> standing.stored() != null)) {
      readProfiles();
    }
    Iterator<RowStanding> standings = found.iterator();
    for (Row row : batch) {
      if (row instanceof Row.Good good) {
        SubscriberWrite stored = standings.next().stored();
        ready.add(stored == null ? pass(good, null, false, false) : judge(good, stored));
      } else {
        ready.add(row);
      }
    }
  }

  private void readProfiles() {
    profiles.clear();
    views.clear();
    for (ProfileSpec spec : patiently(api::profiles).profiles()) {
      String name = requireNonNull(spec.name());
      profiles.put(name, spec.toNamed(name));
    }
  }

  private static <T> T patiently(Supplier<T> question) {
    long beganNanos = System.nanoTime();
    while (true) {
      try {
        return question.get();
      } catch (ApiException e) {
        if (e.status() != ApiException.UNAVAILABLE
            || System.nanoTime() - beganNanos > PATIENCE.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(PATIENCE.toNanos() / 100);
      }
    }
  }

  private Row judge(Row.Good row, SubscriberWrite stored) throws IOException {
    SubscriberWrite w = row.write();
    Profile profile = profiles.get(stored.profile());
    if (profile == null) {
      return new Row.Bad(row.line(), "the subscriber's profile was deleted as it was read");
    }
    FormatView view = viewOf(profile, stored);
    boolean keepsProfile =
        derivesProfiles
            && w.profile() != null
            && (w.profile().equals(view.profile()) || w.profile().equals(stored.profile()));
    boolean keepsAddresses = w.staticAddresses() != null && w.addresses().equals(view.addresses());
    if (derivesProfiles && w.profile() != null && !keepsProfile && !view.wholeProfile()) {
      return refusal(
          row,
          "its profile '" + stored.profile() + "' has settings",
          "name one with --profile, or use csv");
    }
    if (w.staticAddresses() != null
        && !keepsAddresses
        && !view.addresses().equals(stored.addresses())) {
      return refusal(row, "it has static addresses", "use csv");
    }
    return pass(row, stored, keepsProfile, keepsAddresses);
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
                addresses == null ? null : known.addresses));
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

  private FormatView viewOf(Profile profile, SubscriberWrite stored) throws IOException {
    if (!stored.addresses().isEmpty()) {
      return FormatView.of(format, profile, stored.staticAddresses());
    }
    FormatView view = views.get(profile.name());
    if (view == null) {
      view = FormatView.of(format, profile, Map.of());
      views.put(profile.name(), view);
    }
    return view;
  }
}
