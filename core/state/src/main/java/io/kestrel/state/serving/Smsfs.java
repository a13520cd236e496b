package io.kestrel.state.serving;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/** The SMSF that has registered each subscriber (TS 29.503 5.3.2.2.5). It gets no notices. */
final class Smsfs implements NodeRules {
  /** The sender of a release while no SMSF is stored. */
  private static final Host NOBODY = new Host("none.invalid", "invalid");

  final Registrar registrar;

  private final ServingTable table;
  private final Amfs amfs;
  private final SubscriberTable subscribers;
  private final EpsAccess eps;

  Smsfs(ServingTable table, Amfs amfs, Surroundings world) {
    this.table = table;
    this.amfs = amfs;
    subscribers = world.subscribers();
    eps = world.eps();
    registrar = new Registrar(table, this, world);
  }

  @Override
  public @Nullable Notices notices() {
    return null;
  }

  @Override
  public boolean followsThePhone() {
    return true;
  }

  @Override
  public boolean handsContextsOn() {
    return false;
  }

  @Override
  public boolean mayServe(int row, NodeRegistration node) {
    return refusal(row) == null;
  }

  /** What it knows is vital to its AMF, which has it register again. */
  @Override
  public Knowledge.Digest knowledge(int row, NodeRegistration node) {
    return Knowledge.Digest.NONE;
  }

  @Override
  public boolean takesPush(NodeRegistration node, Knowledge.Digest before, Knowledge.Digest now) {
    return false;
  }

  @Override
  public long earlierKnowledge(int row, NodeRegistration node) {
    return 0;
  }

  @Override
  public long earlierVitalBits(NodeRegistration node) {
    return -1;
  }

  @Override
  public void onSimEnded(Applying entry, int row) {}

  /** Only its AMF can bring an SMSF back, and the edit may be undone before that one's turn. */
  @Override
  public void onSwept(Applying entry, int row) {
    if (entry.since(Level.V10)) {
      amfs.registrar.review(entry, row);
    }
  }

  Answer register(Applying entry, int row, UdmRequest.RegisterSmsf put) {
    boolean created = !table.serves(row);
    // One that the operator has ended has heard nothing, and its release is still to come.
    boolean replaces =
        created
            ? entry.since(Level.V10)
                && table.sinceIndex(row) > table.writes.index(table.placeOf(row))
            : registrar.otherThan(row, put.smsf()) != null;
    Refusal refusal = refusal(row);
    if (refusal == null) {
      var node = new NodeRegistration(NodeRegistration.Kind.SMSF, put.smsf(), put.number());
      refusal =
          registrar.register(entry, row, put.sent().by(put.smsf()), node, leftIndex(entry, row));
    }
    if (refusal != null) {
      return refusal.answer();
    }
    if (replaces) {
      table.noteReturn(entry, row);
    }
    eps.onRegisteredAtSmsf(entry, row);
    return new ServingAnswer.NodeStored(created);
  }

  /** It names no sender, so it yields if it may be that of an SMSF that was lately replaced. */
  Answer release(Applying entry, int row, UdmRequest.Sent sent) {
    NodeRegistration node = table.node(row);
    Refusal late = null;
    if (node == null ? entry.since(Level.V10) : table.returnedIndex(row) <= entry.latelyIndex()) {
      late = registrar.release(entry, row, sent.by(node == null ? NOBODY : node.host()));
    }
    return late != null && entry.since(Level.V10) ? late.answer() : Answer.DONE;
  }

  /** The entry by which the phone has left 5G, or 0. */
  private long leftIndex(Applying entry, int row) {
    return entry.since(Level.V10) && !amfs.hasAmf(row) && eps.servingMme(row) != null
        ? subscribers.registeredIndex(row)
        : amfs.leftIndex(row);
  }

  private @Nullable Refusal refusal(int row) {
    Refusal refusal = amfs.refusal(row, ServingNode.NO_PLMN, 0);
    return refusal == null && !eps.profileOf(row).sms() ? Refusal.SMS_NOT_SUBSCRIBED : refusal;
  }
}
