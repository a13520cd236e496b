package io.kestrel.node.state;

import io.kestrel.node.context.PeerKeys;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.StaticAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that the three replicas of a partition agree on. */
public final class PartitionState {
  public static final int NO_SITE = -1;

  // With the longest names, both catalogues and the profiles still fit one message of a transfer.
  static final int MAX_MMES = 8192;
  static final int MAX_CENTRES = 8192;

  public final SubscriberTable subscribers;
  public final NumberDirectory numbers;
  public final Epochs epochs;
  public final OwedNotices notices;
  public final Registrations registrations = new Registrations(this);
  public final MessageWaiting messageWaiting = new MessageWaiting(this);
  public final Records records = new Records(this);
  public final Departures departures = new Departures(this);
  final Stamps stamps = new Stamps();
  final Provisioner provisioner = new Provisioner(this);
  final FormerHsses formerHsses = new FormerHsses();
  final RetiredMmes retiredMmes = new RetiredMmes();
  final Unlocated unlocated = new Unlocated(this);
  final SmsRegistrations smsRegistrations = new SmsRegistrations(this);
  final Profiles profiles;
  final Catalogue<ServingNode> mmes;
  final Catalogue<ServiceCentre> centres =
      new Catalogue<>(
          MAX_CENTRES,
          centre -> centre.host().fingerprint() + centre.address(),
          centre -> centre,
          new PeerKeys());
  final Map<Long, List<StaticAddress>> staticAddresses = new HashMap<>();
  int provisioned;
  int drainedSites;
  int movingSite = NO_SITE;
  long keysIndex;

  PartitionState(Commons commons, OwedNotices.Listener listener) {
    subscribers = new SubscriberTable(commons.memory);
    numbers = new NumberDirectory(commons.memory);
    epochs = new Epochs(commons.rules);
    profiles = new Profiles(commons);
    mmes = new Catalogue<>(MAX_MMES, ServingNode::fingerprint, commons::share, commons.mmeKeys);
    notices = new OwedNotices(commons, listener);
  }

  public int provisioned() {
    return provisioned;
  }

  /** A bit for each site that should own nothing. */
  public int drainedSites() {
    return drainedSites;
  }

  /** The site that may move its replica to another node, or {@link #NO_SITE}. */
  public int movingSite() {
    return movingSite;
  }

  /** The last entry that deleted a subscriber or wrote keys over a stored one's, or 0. */
  public long keysIndex() {
    return keysIndex;
  }

  public boolean isSweeping() {
    return profiles.sweepRow != Profiles.NONE;
  }

  public Profile profileOf(int row) {
    return profiles.get(subscribers.profile(row)).profile;
  }

  public long bytes() {
    return subscribers.rows.bytes()
        + subscribers.index.bytes()
        + subscribers.extras.rows.bytes()
        + subscribers.extras.index.bytes()
        + numbers.rows.bytes()
        + numbers.index.bytes()
        + notices.bytes();
  }

  /** Works out what follows from a snapshot's latest rows, while the cache has them. */
  void onSubscribersLoaded(int first) {
    subscribers.index.addLoaded();
    for (int row = first; row < subscribers.size(); row++) {
      mmes.hold(subscribers.mme(row));
      for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
        centres.hold(subscribers.waiting(row, place));
      }
    }
  }

  void close() {
    subscribers.index.close();
    subscribers.rows.close();
    subscribers.extras.index.close();
    subscribers.extras.rows.close();
    numbers.index.close();
    numbers.rows.close();
    notices.close();
  }
}
