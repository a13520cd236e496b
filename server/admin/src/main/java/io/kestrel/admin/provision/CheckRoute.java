package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.Json;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Tells a dry run what a bulk load's rows would meet. It changes nothing. */
public final class CheckRoute {
  /** Each answer can have all of a subscriber's documents. */
  private static final int WHOLE_READS_AT_ONCE = 500;

  private final Cluster cluster;

  public CheckRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) throws IOException {
    List<Subscriber> rows = rowsOf(http);
    http.json(new RowStanding.OfRows(standings(rows)));
  }

  /** One request at a time, which leaves room for changes among the client's calls. */
  private synchronized List<RowStanding> standings(List<Subscriber> rows) {
    cluster.requireSoundNumbers();
    List<Long> keys = rows.stream().flatMap(row -> row.claimedKeys().stream()).distinct().toList();
    Map<Long, String> holders = new HashMap<>();
    Map<Long, Subscriber> byImsi = new HashMap<>();
    Claimants.of(cluster, keys, Provision.Get::beforeWrite)
        .forEach((key, holder) -> {
          holders.put(key, Digits.unpack(holder.subscriber().imsi()));
          byImsi.put(holder.subscriber().imsi(), holder.subscriber());
        });
    List<Provision.Get> gets =
        rows.stream()
            .map(Subscriber::imsi)
            .filter(imsi -> !byImsi.containsKey(imsi))
            .distinct()
            .map(Provision.Get::beforeWrite)
            .toList();
    for (Answer answer : cluster.askAll(gets)) {
      if (!(answer instanceof Answer.Missing)) {
        Subscriber stored = Refusals.expect(answer, Answer.Found.class).state().subscriber();
        byImsi.put(stored.imsi(), stored);
      }
    }
    Set<Long> otherShData = withOtherShData(rows);
    List<RowStanding> standings = new ArrayList<>();
    for (Subscriber row : rows) {
      Subscriber stored = byImsi.get(row.imsi());
      standings.add(
          new RowStanding(
              stored == null ? null : SubscriberWrite.withoutSecrets(stored),
              stored != null && BulkWrites.hasOtherKeys(row, stored),
              holders.get(row.msisdn()),
              addressHolders(row, holders),
              otherShData.contains(row.imsi())));
    }
    return standings;
  }

  private Set<Long> withOtherShData(List<Subscriber> rows) {
    Set<Long> imsis = new HashSet<>();
    for (List<Subscriber> some :
        rows.stream()
            .filter(row -> row.imsData() != null)
            .gather(Gatherers.windowFixed(WHOLE_READS_AT_ONCE))
            .toList()) {
      Iterator<Answer> answers =
          cluster
              .askAll(some.stream().map(row -> new Provision.Get(row.imsi(), true)).toList())
              .iterator();
      for (Subscriber row : some) {
        if (answers.next() instanceof Answer.Found(SubscriberState stored)
            && !shDataOf(stored.ims()).equals(shDataOf(Objects.requireNonNull(row.imsData())))) {
          imsis.add(row.imsi());
        }
      }
    }
    return imsis;
  }

  /** Without the sequence numbers and the expiries, which no write takes back. */
  private static Set<Object> shDataOf(ImsData data) {
    Set<Object> parts = new HashSet<>(Set.of(data.stnSr()));
    data.withoutDeletions().documents().forEach(document -> parts.add(document.numbered(0)));
    data.subscriptions()
        .forEach(
            one -> parts.add(List.of(one.server().key(), one.data(), one.serviceIndication())));
    return parts;
  }

  private static @Nullable List<RowStanding.AddressHolder> addressHolders(
      Subscriber row, Map<Long, String> holders) {
    List<RowStanding.AddressHolder> others = new ArrayList<>();
    for (StaticAddress fixed : row.staticAddresses()) {
      String imsi = holders.get(fixed.key());
      if (imsi != null && Digits.pack(imsi) != row.imsi()) {
        others.add(new RowStanding.AddressHolder(fixed.apn(), fixed.address(), imsi));
      }
    }
    return others.isEmpty() ? null : others;
  }

  private static List<Subscriber> rowsOf(Context http) throws IOException {
    List<Subscriber> rows = new ArrayList<>();
    Lines.read(
        http.bodyInputStream(),
        Permit.of(http)::require,
        new Lines.Listener() {
          @Override
          public void onLine(long number, byte[] bytes, int offset, int length) {
            if (rows.size() == RowStanding.MAX_ROWS) {
              onTooLong(number);
            }
            try {
              SubscriberWrite row = Json.parse(bytes, offset, length, SubscriberWrite.class);
              rows.add(row.toSubscriber(Fields.imsi(row.imsi())));
            } catch (ApiException e) {
              throw ApiException.invalid("line " + number + ": " + e.reason());
            }
          }

          @Override
          public void onTooLong(long number) {
            throw new ApiException(
                HttpStatus.CONTENT_TOO_LARGE.getCode(),
                "a check can have %d lines of %d bytes"
                    .formatted(RowStanding.MAX_ROWS, Lines.MAX_LINE_BYTES));
          }
        });
    return rows;
  }
}
