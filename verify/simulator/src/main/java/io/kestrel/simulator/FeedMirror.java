package io.kestrel.simulator;

import io.kestrel.client.FeedReader;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.traffic.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a reader of the change feed believes of each subscriber, and the rules for that. */
final class FeedMirror implements FeedReader.Listener {
  private final Cluster cluster;

  // By IMSI.
  private final Map<Long, String> records = new TreeMap<>();
  private final Map<Long, String> places = new TreeMap<>();
  private final Map<Long, Long> lastIndexes = new HashMap<>();

  private final long[] boundSeqs;

  FeedMirror(Cluster cluster) {
    this.cluster = cluster;
    boundSeqs = new long[cluster.topology().partitions()];
  }

  void onAnswer(int partition, Feed.Changes changes) {
    for (FeedEvent.Dated dated : changes.events()) {
      if (dated.state()
          && dated.event() instanceof FeedEvent.Stored stored
          && changes.withheld().imsis().contains(stored.subscriber().imsi())) {
        throw new Violation("FEED " + dated + " is of a subscriber that is withheld");
      }
    }
    boundSeqs[partition] = changes.boundSeq();
  }

  /** It may now hear again what it has heard. */
  void onResumed() {
    lastIndexes.clear();
  }

  void clear() {
    records.clear();
    places.clear();
    lastIndexes.clear();
  }

  @Override
  public void onReset() {
    cluster.tally().add("the feed begins again", 1);
    clear();
  }

  @Override
  public void onBehind() {
    cluster.tally().add("the feed's reader is behind", 1);
  }

  @Override
  public void onEvent(FeedEvent.Dated dated) {
    long imsi = apply(dated.event());
    Long last = lastIndexes.put(imsi, dated.index());
    if (last != null && last > dated.index()) {
      throw new Violation("FEED " + dated + " came after entry " + last);
    }
    cluster
        .tally()
        .add(dated.state() ? "checked: states of the feed" : "checked: events of the feed", 1);
  }

  void require(Collection<SubscriberState> truth, Feed.Scope scope) {
    String believed = records + " at " + places;
    clear();
    for (SubscriberState state : truth) {
      if (scope == Feed.Scope.BACKUP) {
        storeWhole(state.subscriber());
      } else {
        store(state.subscriber().withKeys(new byte[0]).withImsData(null));
      }
      place(state.subscriber().imsi(), nameOf(state.servingNode()), state.purged());
    }
    String stored = records + " at " + places;
    if (!believed.equals(stored)) {
      throw new Violation(
          "FEED a reader of %s has %s, and the cluster %s".formatted(scope, believed, stored));
    }
  }

  /** Returns the IMSI, if there is one. */
  private long apply(FeedEvent event) {
    return switch (event) {
      case FeedEvent.Stored stored -> store(stored.subscriber());
      case FeedEvent.Deleted(long imsi) -> delete(imsi);
      case FeedEvent.Registration now -> place(now.imsi(), now.mme(), now.kind() == Kind.PURGED);
      case FeedEvent.Location now -> place(now.imsi(), nameOf(now.mme()), now.purged());
      case FeedEvent.Row row ->
          row.page().subscribers().isEmpty()
              ? delete(row.imsi())
              : storeWhole(row.page().subscribers().getFirst().subscriber());
      case FeedEvent.ItemStored _, FeedEvent.ItemDeleted _, FeedEvent.Catalogue _ -> Digits.NONE;
    };
  }

  private long store(Subscriber subscriber) {
    records.put(subscriber.imsi(), Long.toHexString(subscriber.fingerprint()));
    return subscriber.imsi();
  }

  private long storeWhole(Subscriber subscriber) {
    long offset = subscriber.seq() - boundSeqs[cluster.topology().partitionOf(subscriber.imsi())];
    records.merge(store(subscriber), " with offset " + offset, String::concat);
    return subscriber.imsi();
  }

  private long delete(long imsi) {
    records.remove(imsi);
    return place(imsi, "", false);
  }

  private long place(long imsi, String mme, boolean purged) {
    if (mme.isEmpty()) {
      places.remove(imsi);
    } else {
      places.put(imsi, purged ? mme + " (purged)" : mme);
    }
    return imsi;
  }

  private static String nameOf(List<ServingNode> mme) {
    return mme.isEmpty() ? "" : mme.getFirst().host().name();
  }
}
