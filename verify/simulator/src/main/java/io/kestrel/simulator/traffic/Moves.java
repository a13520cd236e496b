package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Notice.AmfDeregistration.Reason;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * All that may have registered one phone or cut it off, in either core, and the second promise's
 * rules for 5G. It knows only what was sent and answered.
 */
final class Moves {
  static final int NOBODY = -1;

  /** A request that is older yields to any that has begun since. It allows for coarse dates. */
  private static final long STRAGGLER_NANOS = Timings.DEFAULT.stragglerNanos() + 300 * World.MS;

  /** A change in doubt takes effect within this long of its end, or never. */
  private static final long DOUBT_NANOS = 2 * World.SECOND;

  private static final int REMEMBERED_WRITES = 3;
  private static final long NEVER = Long.MAX_VALUE;

  /** What a request does. */
  enum Kind {
    AT_AMF,
    AT_MME,
    /** It may end either registration. */
    OF_OPERATOR,
    /** The same, but its sweep may come by at any later time. */
    OF_PROFILE,
    /** It names an AMF, which counts only if none has registered the phone. */
    RESTORE
  }

  /** One request. */
  final class Move {
    final Kind kind;
    final int node;
    final boolean anew;
    long startNanos = world.nowNanos();
    long endNanos = NEVER;
    private boolean acknowledged;
    private boolean copied;

    /** Whether it began before level 10, when a row kept only the keys of its last writes. */
    boolean mayBeForgotten;

    private Move(Kind kind, int node, boolean anew) {
      this.kind = kind;
      this.node = node;
      this.anew = anew;
    }

    void end(Outcome outcome) {
      endNanos = world.nowNanos();
      acknowledged = outcome == Outcome.SUCCESS;
      if (!acknowledged && outcome != Outcome.IN_DOUBT && !copied) {
        all.remove(this);
      }
    }

    /** A copy may take effect though its original was refused. */
    void onCopySent() {
      copied = true;
      if (!all.contains(this)) {
        all.add(this);
      }
    }

    boolean isAcknowledged() {
      return acknowledged;
    }

    /** Once its key is forgotten, a copy yields only by its age. */
    private boolean mayBeCopiedUnknown() {
      return copied
          && mayBeForgotten
          && all.stream()
                  .filter(other -> other.kind == Kind.AT_AMF && !other.equals(this))
                  .filter(other -> other.endNanos >= startNanos)
                  .filter(other -> other.startNanos <= startNanos + STRAGGLER_NANOS)
                  .count()
              >= REMEMBERED_WRITES;
    }

    /** Nothing that begins after this can be undone by it. */
    private long lastNanos() {
      return switch (kind) {
        case AT_AMF, AT_MME ->
            Math.min(
                acknowledged && !mayBeCopiedUnknown() ? endNanos : NEVER,
                startNanos + STRAGGLER_NANOS);
        case OF_OPERATOR, RESTORE ->
            acknowledged || endNanos == NEVER ? endNanos : endNanos + DOUBT_NANOS;
        case OF_PROFILE -> NEVER;
      };
    }
  }

  private final World world;

  /** Whether the phone's network lacks N26, so that neither core displaces the other. */
  final boolean dual;

  private final List<Move> all = new ArrayList<>();

  Moves(World world, boolean dual) {
    this.world = world;
    this.dual = dual;
  }

  Move begin(Kind kind, int node, boolean anew) {
    var move = new Move(kind, node, anew);
    if (kind != Kind.RESTORE
        || all.stream().noneMatch(each -> each.kind == Kind.AT_AMF && each.acknowledged)) {
      all.add(move);
    }
    return move;
  }

  boolean isIdle() {
    return all.stream().allMatch(move -> move.endNanos != NEVER);
  }

  /**
   * A query of one core that began at this time names the last acknowledged node or a newer one.
   */
  void requireLatest(Kind core, int found, long askedNanos) {
    long newest =
        all.stream()
            .filter(move -> move.acknowledged && move.endNanos < askedNanos && bearsOn(core, move))
            .mapToLong(move -> move.startNanos)
            .max()
            .orElse(-1);
    boolean explained =
        (found == NOBODY && newest < 0)
            || all.stream().anyMatch(move -> mayLeave(core, found, move, newest));
    if (!explained) {
      throw new Violation("LATEST a query %s names %d, which is outdated".formatted(core, found));
    }
  }

  /** A deregistration has a cause of its reason, which is newer than what the AMF was last told. */
  void requireCause(int amf, Reason reason, long registeredNanos) {
    if (all.stream()
        .noneMatch(move -> move.lastNanos() >= registeredNanos && mayCause(move, amf, reason))) {
      throw new Violation("LATE_NOTICE AMF %d gets %s without a cause".formatted(amf, reason));
    }
  }

  static boolean isWithdrawal(Reason reason) {
    return reason == Reason.SUBSCRIPTION_WITHDRAWN || reason == Reason.REREGISTRATION_REQUIRED;
  }

  private boolean bearsOn(Kind core, Move move) {
    return move.kind == core || (!dual && (move.kind == Kind.AT_AMF || move.kind == Kind.AT_MME));
  }

  private boolean mayLeave(Kind core, int found, Move move, long afterNanos) {
    boolean inTime = move.lastNanos() >= afterNanos;
    return switch (move.kind) {
      case AT_AMF, AT_MME ->
          inTime && bearsOn(core, move) && found == (move.kind == core ? move.node : NOBODY);
      // An MME that misses three updates is cancelled, however much later that is.
      case OF_OPERATOR, OF_PROFILE -> found == NOBODY && (inTime || core == Kind.AT_MME);
      case RESTORE -> inTime && core == Kind.AT_AMF && found == move.node;
    };
  }

  private boolean mayCause(Move move, int amf, Reason reason) {
    return switch (reason) {
      case UE_INITIAL_REGISTRATION, UE_REGISTRATION_AREA_CHANGE ->
          move.kind == Kind.AT_AMF
              && move.node != amf
              && move.anew == (reason == Reason.UE_INITIAL_REGISTRATION);
      case TO_EPS_INITIAL_REGISTRATION, TO_EPS_MOBILITY ->
          move.kind == Kind.AT_MME
              && !dual
              && move.anew == (reason == Reason.TO_EPS_INITIAL_REGISTRATION);
      case SUBSCRIPTION_WITHDRAWN, REREGISTRATION_REQUIRED ->
          move.kind != Kind.AT_AMF && move.kind != Kind.AT_MME;
    };
  }
}
