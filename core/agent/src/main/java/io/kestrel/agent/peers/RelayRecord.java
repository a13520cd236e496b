package io.kestrel.agent.peers;

import io.kestrel.client.NodeClient;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.ToNode.Tried.Fate;
import org.agrona.collections.Long2ObjectHashMap;

/** Which hosts a relay fails to deliver to. The shards are told, and then try other relays. */
public final class RelayRecord {
  private static final int MAX_HOSTS = 4096;

  /** Failures come in bursts, and each report goes to every shard. */
  private static final long REPORT_GAP_NANOS = 1_000_000_000L;

  private static final class Last {
    final Fate fate;
    final long obeyedBy;
    final long reportedNanos;
    long nanos;

    Last(Fate fate, long obeyedBy, long nanos) {
      this.fate = fate;
      this.obeyedBy = obeyedBy;
      this.nanos = nanos;
      reportedNanos = nanos;
    }
  }

  private final Long2ObjectHashMap<Last> hosts = new Long2ObjectHashMap<>();
  private final NodeClient client;
  private final long connection;

  RelayRecord(NodeClient client, long connection) {
    this.client = client;
    this.connection = connection;
  }

  /** The host has answered. That is told again, since another connection may have failed since. */
  public void onReached(long hostKey) {
    Last last = hosts.get(hostKey);
    if (last != null && last.fate == Fate.REACHED && !isDue(last)) {
      last.nanos = client.nowNanos();
    } else {
      report(hostKey, Fate.REACHED, 0);
    }
  }

  /** A request of this time did not get the host's answer. An answer since then outweighs that. */
  public void onMissed(long hostKey, long sentNanos) {
    Last last = hosts.get(hostKey);
    if (last == null || (last.fate == Fate.REACHED ? sentNanos - last.nanos >= 0 : isDue(last))) {
      report(hostKey, Fate.MISSED, 0);
    }
  }

  /** {@code obeyedBy} is the key of the host that took its notice, or 0 if none was sent. */
  public void onUnfit(long hostKey, long obeyedBy) {
    Last last = hosts.get(hostKey);
    if (last == null || last.fate != Fate.UNFIT || last.obeyedBy != obeyedBy || isDue(last)) {
      report(hostKey, Fate.UNFIT, obeyedBy);
    }
  }

  private boolean isDue(Last last) {
    return client.nowNanos() - last.reportedNanos >= REPORT_GAP_NANOS;
  }

  private void report(long hostKey, Fate fate, long obeyedBy) {
    if (hosts.size() > MAX_HOSTS) {
      hosts.clear();
    }
    hosts.put(hostKey, new Last(fate, obeyedBy, client.nowNanos()));
    client.tried(new ToNode.Tried(connection, hostKey, fate, obeyedBy));
  }
}
