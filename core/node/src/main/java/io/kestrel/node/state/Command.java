package io.kestrel.node.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.raft.Overlap;
import java.util.List;

/** What an entry of the ownership log does. */
public sealed interface Command extends Encodable {
  /** Whether a lane may act on it, and so must still know of it after a restart. */
  default boolean needsDurableCommit() {
    return true;
  }

  /** A caller's change, taken at a site. */
  record Call(int site, Request.Change request) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return request instanceof Provision.Put
          || request instanceof Provision.Delete
          || request instanceof Provision.PutProfile
          || request instanceof Provision.DeleteProfile
          || request instanceof Maintenance.RaiseSurcharge;
    }

    @Override
    public void encode(Encoder out) {
      LoggedChanges.write(request, out.putByte(1).putByte(site));
    }
  }

  /**
   * A ULR from an MME that other subscribers of the partition have too, so that a fingerprint can
   * stand for its names. It is refused as a conflict if none has that MME any more.
   */
  record Register(
      int site,
      long imsi,
      long mmeFingerprint,
      long requestKey,
      long route,
      boolean retransmitted,
      int ratRestriction,
      int flags)
      implements Command {
    public Register(int site, Request.UpdateLocation ulr, long route) {
      this(
          site,
          ulr.imsi(),
          ulr.mme().fingerprint(),
          ulr.requestKey(),
          route,
          ulr.retransmitted(),
          ulr.ratRestriction(),
          ulr.flags());
    }

    /** The IMSI of an encoded command, if it is of this kind. */
    static long imsiOf(Decoder command) {
      int tag = command.getByte();
      if (tag != 10 && tag != 22) {
        return Digits.NONE;
      }
      command.skip(1);
      return command.getLong();
    }

    Request.UpdateLocation from(ServingNode mme) {
      return new Request.UpdateLocation(
          imsi, mme, requestKey, route, retransmitted, ratRestriction, flags);
    }

    @Override
    public boolean needsDurableCommit() {
      return false;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte((flags & Request.UpdateLocation.NO_ATTACH) != 0 ? 22 : 10)
          .putByte(site)
          .putLong(imsi)
          .putLong(mmeFingerprint)
          .putLong(requestKey)
          .putLong(route)
          .putBoolean(retransmitted)
          .putInt(ratRestriction)
          .putByte(flags);
    }
  }

  /**
   * A ULR that had to wait, while another took effect. It keeps its place ahead of that one, so it
   * succeeds and is cancelled.
   */
  record Overtaken(int site, Request.UpdateLocation request) implements Command {
    static Overtaken decode(Decoder in) {
      return new Overtaken(in.getByte(), (Request.UpdateLocation) LoggedChanges.read(in));
    }

    @Override
    public boolean needsDurableCommit() {
      return false;
    }

    @Override
    public void encode(Encoder out) {
      LoggedChanges.write(request, out.putByte(21).putByte(site));
    }
  }

  /** A site's evidence on the copies of notices, and its claims to send more. */
  record Settle(int site, Settlement batch) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(20).putByte(site).put(batch);
    }
  }

  /** These notices were answered. Only logs of formats 1 to 4 have it. */
  record EndDebts(List<Answered> notices) implements Command {
    /** One subscriber's notice. */
    public record Answered(long imsi, long id) {
      static Answered decode(Decoder in) {
        return new Answered(in.getLong(), in.getLong());
      }
    }

    @Override
    public boolean needsDurableCommit() {
      return false;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(11).putAll(notices, one -> out.putLong(one.imsi).putLong(one.id));
    }
  }

  /** Moves a subscriber's window up to start at this SEQ, unless it is higher already. */
  record RaiseOffset(long imsi, long seq) implements Command {

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putLong(imsi).putLong(seq);
    }
  }

  /**
   * Reserves SEQs on the spare IND for a card that is far behind. It names the waivers so far,
   * since one may have set the count of walks back.
   */
  record Walk(long imsi, int vectors, long waiver) implements Command {

    @Override
    public void encode(Encoder out) {
      out.putByte(61).putLong(imsi).putByte(vectors).putLong(waiver);
    }
  }

  /** A lane has taken an epoch by itself. */
  record ReportEpoch(int site, long epoch, int restarts) implements Command {

    @Override
    public void encode(Encoder out) {
      out.putByte(5).putByte(site).putLong(epoch).putInt(restarts);
    }
  }

  /** A lane that may have forgotten its epoch starts above the ceiling. */
  record RecoverLane(int site, int restarts, long waiver, long id, Overlap overlap)
      implements Command {
    /** Before format 6, each copy of a recovery counted. */
    static final long NO_ID = 0;

    static final long NO_WAIVER = 0;

    /** Format 1 does not say which. */
    static final long SOME_WAIVER = -1;

    RecoverLane(int site, int restarts, long waiver, long id) {
      this(site, restarts, waiver, id, Overlap.NONE);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(60).putByte(site).putInt(restarts).putLong(waiver).putLong(id).put(overlap);
    }
  }

  /** Tells the MMEs of a few more subscribers that their profile has changed. */
  record Sweep() implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(7);
    }
  }

  /** Only one site at a time may give up its copy to move the partition to another node. */
  record BeginMove(int site) implements Command {

    @Override
    public void encode(Encoder out) {
      out.putByte(8).putByte(site);
    }
  }

  /** The move was called off. */
  record EndMove(int site) implements Command {

    @Override
    public void encode(Encoder out) {
      out.putByte(9).putByte(site);
    }
  }

  static Command decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Call(in.getByte(), LoggedChanges.read(in));

      case 3 -> new RaiseOffset(in.getLong(), in.getLong());
      case 5 -> new ReportEpoch(in.getByte(), in.getLong(), in.getInt());

      case 7 -> new Sweep();
      case 8 -> new BeginMove(in.getByte());
      case 9 -> new EndMove(in.getByte());
      case 10, 22 ->
          new Register(
              in.getByte(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getBoolean(),
              in.getInt(),
              in.getByte() | (tag == 22 ? Request.UpdateLocation.NO_ATTACH : 0));
      case 11 -> new EndDebts(in.getAll(EndDebts.Answered::decode));
      case 20 -> new Settle(in.getByte(), Settlement.decode(in));
      case 21 -> Overtaken.decode(in);
      case 60 ->
          new RecoverLane(
              in.getByte(), in.getInt(), in.getLong(), in.getLong(), Overlap.decode(in));
      case 61 -> new Walk(in.getLong(), in.getByte(), in.getLong());
      // Only logs of formats up to 5 have these two.
      case 4 -> new Walk(in.getLong(), in.getByte(), RecoverLane.NO_WAIVER);
      case 12 -> new RecoverLane(in.getByte(), in.getInt(), in.getLong(), RecoverLane.NO_ID);
      // Only logs of format 1 have these two.
      case 2 -> new EndDebts(List.of(EndDebts.Answered.decode(in)));
      case 6 ->
          new RecoverLane(
              in.getByte(),
              in.getInt(),
              in.getBoolean() ? RecoverLane.SOME_WAIVER : RecoverLane.NO_WAIVER,
              RecoverLane.NO_ID);
      default -> throw MalformedException.unknown("Command", tag);
    };
  }
}
