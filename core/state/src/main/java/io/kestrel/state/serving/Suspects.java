package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.SubscriberTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The nodes of one kind that may serve a subscriber unknown to us, after a restore, a waiver or a
 * migration. They get no Reset, so the end of such a subscriber's service goes to them all, also to
 * those that only show themselves later.
 */
final class Suspects {
  /** With names of the greatest length, they still fit one chunk. */
  private static final int MAX_NODES = 256;

  private final Registrar registrar;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;
  private final EpsAccess eps;

  /** By the keys of their names. */
  private final Map<Long, NodeRegistration> nodes = new TreeMap<>();

  /** The rows that such a node has registered since track was last lost. */
  private final BitSet heard = new BitSet();

  /** The rows of which a node that is listed later must hear too. */
  private final BitSet cutOff = new BitSet();

  /** Of those, the ones whose SIM is to lose its service whatever the record says by then. */
  private final BitSet revoked = new BitSet();

  /** The rows that were cut off under no suspicion, which a Reset of their range may yet bring. */
  private final BitSet due = new BitSet();

  /** Of those, the ones that are to count as {@link #revoked}. */
  private final BitSet dueForGood = new BitSet();

  Suspects(Registrar registrar, Surroundings world) {
    this.registrar = registrar;
    subscribers = world.subscribers();
    notices = world.notices();
    eps = world.eps();
  }

  boolean mayHave(int row) {
    return eps.mayHaveLostTrack(row) && !isHeard(row);
  }

  boolean isHeard(int row) {
    return heard.get(row);
  }

  void setHeard(int row, boolean value) {
    heard.set(row, value);
  }

  /** Call it before a node's registration is judged, since that may be the old SIM's. */
  void onSeen(Applying entry, NodeRegistration node) {
    if (eps.mayHaveLostAny()) {
      list(entry, node);
    }
  }

  /** While too many notices are owed, that is left to the node's next request. */
  void list(Applying entry, NodeRegistration node) {
    if (isListed(node)) {
      put(node);
    } else if ((cutOff.isEmpty() || notices.size() < OwedNotices.MAX_FOR_SUSPECTS) && put(node)) {
      cutOff.stream().forEach(row -> tell(entry, row, node));
    }
  }

  /** Returns whether it has told any. */
  boolean cutOff(Applying entry, int row, boolean forGood) {
    for (NodeRegistration node : registrar.table.shared().toList()) {
      if (!isListed(node)) {
        list(entry, node);
      }
    }
    cutOff.set(row);
    if (forGood) {
      revoked.set(row);
    }
    boolean told = false;
    for (NodeRegistration node : nodes.values()) {
      told |= tell(entry, row, node);
    }
    return told;
  }

  /** Another HSS may have registered the phone, which only the Reset of its range will say. */
  void defer(int row, boolean forGood) {
    if (!isHeard(row)) {
      due.set(row);
      if (forGood) {
        dueForGood.set(row);
      }
      onDueChanged(row);
    }
  }

  boolean isDue(int row) {
    return due.get(row);
  }

  boolean isDueForGood(int row) {
    return dueForGood.get(row);
  }

  /** A backup holds the marks of the rows that another HSS has had. */
  private void onDueChanged(int row) {
    if (eps.awaitsReset(row)) {
      subscribers.touch(row);
    }
  }

  /** The other HSS may register a later SIM. */
  void onGoneBack(int row) {
    dueForGood.clear(row);
    if (due.get(row)) {
      onDueChanged(row);
    }
  }

  /** Returns false if too many notices are owed to finish. */
  boolean cutOffDeferred(Applying entry, IntPredicate rows) {
    for (int row = due.nextSetBit(0); row >= 0; row = due.nextSetBit(row + 1)) {
      if (rows.test(row)) {
        if (registrar.table.places() > 0 && notices.size() >= OwedNotices.MAX_FOR_SUSPECTS) {
          return false;
        }
        cutOff(entry, row, dueForGood.get(row));
        due.clear(row);
        dueForGood.clear(row);
        onDueChanged(row);
      }
    }
    return true;
  }

  void onLoss() {
    heard.clear();
  }

  void onAllFound() {
    nodes.clear();
    cutOff.clear();
    revoked.clear();
  }

  void forget(long hostKey) {
    nodes.remove(hostKey);
  }

  boolean isEmpty() {
    return nodes.isEmpty() && heard.isEmpty() && cutOff.isEmpty() && due.isEmpty();
  }

  void save(Encoder out) {
    out.putAll(nodes.values(), out::put);
    rowSets().forEach(rows -> out.putBytes(rows.toByteArray()));
  }

  void load(Decoder in) {
    in.getAll(NodeRegistration::decode).forEach(node -> nodes.put(node.host().key(), node));
    rowSets().forEach(rows -> rows.or(BitSet.valueOf(in.getBytes())));
  }

  private List<BitSet> rowSets() {
    return List.of(heard, cutOff, revoked, due, dueForGood);
  }

  private boolean tell(Applying entry, int row, NodeRegistration node) {
    boolean forGood = revoked.get(row);
    return (forGood || !(isHeard(row) || registrar.mayServeUnseen(row, node)))
        && registrar.withdrawFromSuspect(entry, row, node.host(), forGood);
  }

  private boolean isListed(NodeRegistration node) {
    return nodes.containsKey(node.host().key())
        || nodes.values().stream().anyMatch(each -> node.kind().isSame(each.host(), node.host()));
  }

  /** Only a callback that names the SUPI can be had for another phone. */
  private boolean put(NodeRegistration node) {
    NodeRegistration bare = node.withPurged(false).withDoubt(false);
    if (node.kind() == NodeRegistration.Kind.AMF) {
      Amf amf = Amf.of(node.host()).withDataCallback("");
      if (!amf.isShared()) {
        return false;
      }
      bare = NodeRegistration.ofAmf(amf, Amfs.abroad(node));
    }
    boolean fits = nodes.size() < MAX_NODES || nodes.containsKey(node.host().key());
    if (fits) {
      nodes.put(node.host().key(), bare);
    }
    return fits;
  }
}
