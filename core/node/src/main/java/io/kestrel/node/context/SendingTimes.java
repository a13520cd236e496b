package io.kestrel.node.context;

import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Dates a request by its End-to-End id. If a host draws those from one counter, it was first sent
 * after any request with a slightly lower id and before any with a slightly higher one, and agents
 * sample when those were. RFC 6733 3 does not demand a counter, so the operator must vouch for it,
 * and the samples must bear it out.
 */
public final class SendingTimes {
  /** More ids than a host uses while its samples are kept, and a 512th of all that there are. */
  private static final int NEAR = 1 << 23;

  private static final int LEAST_SAMPLES = 3;
  private static final long SWEEP_NANOS = 1_000_000_000;

  /** After this long with no sample, the host may have restarted, or have lost its setting. */
  private static final long CURRENT_NANOS = 1_000_000_000;

  /** An id was sent between these two times. */
  private record Sent(int id, long afterNanos, long beforeNanos) {}

  private final Timings timings;

  /** By host, in the order in which they came. No list is empty. */
  private final Long2ObjectHashMap<List<Sent>> samples = new Long2ObjectHashMap<>();

  private long sweptNanos;

  SendingTimes(Timings timings) {
    this.timings = timings;
  }

  public boolean isEmpty() {
    return samples.isEmpty();
  }

  public void add(ToNode.Sample sample, long nowNanos) {
    if (Math.abs(nowNanos - sweptNanos) >= SWEEP_NANOS) {
      sweptNanos = nowNanos;
      dropBefore(nowNanos - timings.retransmissionNanos());
    }
    samples
        .computeIfAbsent(sample.hostKey(), _ -> new ArrayList<>())
        .add(new Sent(sample.endToEndId(), sample.sentAfterNanos(), nowNanos));
  }

  /** A time before the host first sent this id, if its samples show one. */
  public OptionalLong before(long hostKey, int endToEndId) {
    List<Sent> ofHost = samples.get(hostKey);
    if (ofHost == null) {
      return OptionalLong.empty();
    }
    int rising = 0;
    int gap = NEAR;
    long lastNanos = 0;
    long lastButOneNanos = 0;
    for (Sent sent : ofHost) {
      int below = endToEndId - sent.id;
      if (below <= 0 || below >= NEAR) {
        break; // All that follows is newer, or the host has more than one counter.
      }
      if (below < gap) {
        gap = below;
        rising++;
        lastButOneNanos = lastNanos;
        lastNanos = sent.afterNanos;
      }
    }
    // The last may be an old request that was refused, and sent again with no T flag.
    return rising >= LEAST_SAMPLES ? OptionalLong.of(lastButOneNanos) : OptionalLong.empty();
  }

  /**
   * A time by which the host had first sent this id, if a run of higher samples shows one. Lower
   * ones after that run mean that its counter has started again.
   *
   * @param relayed whether they may instead be of a queue that a relay has held. They are taken so
   *     while the higher ids keep coming.
   */
  public OptionalLong by(long hostKey, int endToEndId, boolean relayed, long nowNanos) {
    List<Sent> ofHost = samples.get(hostKey);
    OptionalLong earliest = OptionalLong.empty();
    if (ofHost == null || nowNanos - ofHost.getLast().beforeNanos > CURRENT_NANOS) {
      return earliest;
    }
    int run = 0;
    int highest = 0;
    long higherNanos = nowNanos;
    boolean pastLower = false;
    for (int place = ofHost.size() - 1; place >= 0; place--) {
      Sent sent = ofHost.get(place);
      int above = sent.id - endToEndId;
      pastLower |= above < 0;
      if (above >= NEAR
          || (pastLower && (!relayed || higherNanos - sent.beforeNanos >= CURRENT_NANOS))) {
        break;
      }
      // One counter does not fall from an id to those that followed it.
      if (above < 0 || (pastLower && highest > 0 && above > highest)) {
        run = 0;
      } else if (above > 0) {
        pastLower = false;
        highest = Math.max(highest, above);
        higherNanos = sent.beforeNanos;
        if (++run >= LEAST_SAMPLES) {
          earliest = OptionalLong.of(higherNanos);
        }
      }
    }
    return earliest;
  }

  private void dropBefore(long nanos) {
    for (var each = samples.values().iterator(); each.hasNext(); ) {
      List<Sent> ofHost = each.next();
      int old = 0;
      while (old < ofHost.size() && ofHost.get(old).afterNanos - nanos < 0) {
        old++;
      }
      ofHost.subList(0, old).clear();
      if (ofHost.isEmpty()) {
        each.remove();
      }
    }
  }
}
