package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.TokenList;
import io.kestrel.protocol.Turn;
import io.kestrel.state.entry.Applying;
import org.jspecify.annotations.Nullable;

/** The changes that belong to no application: what they do, and their bytes in the log. */
final class CommonChanges {
  private CommonChanges() {}

  static Answer apply(PartitionState state, Applying entry, Request.CommonChange change) {
    switch (change) {
      case Provision.ClaimNumber claim -> {
        return state.numbers.claim(claim);
      }
      case Maintenance.AnnounceSurcharge raise ->
          state.subscribers.coverage.announce(raise, entry.index());

      case Maintenance.RaiseSurcharge raise -> {
        if (!state.subscribers.coverage.covers(raise.least())) {
          return Refusal.CONFLICT.answer();
        }
        state.epochs.raiseSurcharge(entry, raise.least(), raise.liftsStored());
      }
      case Maintenance.Cover report -> {
        return state.subscribers.coverage.cover(report);
      }
      case Maintenance.EndCover end -> state.subscribers.coverage.end(end);
      case Maintenance.NoteLedger note -> state.subscribers.coverage.note(note);
      case Maintenance.EndDoubt end -> state.numbers.endDoubt(end.mark());
      case Maintenance.ReplaceTokens(TokenList next) -> {
        if (next.version() != state.tokens.version() + 1) {
          return Refusal.CONFLICT.answer();
        }
        state.tokens = next;
      }
      case Maintenance.Compare _ -> state.comparisons.begin(entry.index(), () -> new Digest(state));
      case Maintenance.Rebuild order -> {
        return state.comparisons.orderRebuild(order.site());
      }
      case Maintenance.EndSurcharge _ -> state.epochs.endSurcharge();
      case Maintenance.Drain drain ->
          state.drainedSites =
              state.drainedSites & ~(1 << drain.site()) | (drain.drained() ? 1 << drain.site() : 0);
    }
    return Answer.DONE;
  }

  static Encoder write(Request.CommonChange change, Level level, Encoder out) {
    return switch (change) {
      case Provision.ClaimNumber claim -> {
        boolean inTurn = !claim.turn().isNone() && level.atLeast(Level.V8);
        out.putByte(inTurn ? 107 : 8)
            .putLong(claim.msisdn())
            .putLong(claim.imsi())
            .putInt(claim.takeOverVersion());
        yield inTurn ? out.putLong(claim.turn().pack()).putLong(claim.turn().stamp()) : out;
      }
      case Maintenance.Drain drain ->
          out.putByte(17)
              .putShort(drain.partition())
              .putByte(drain.site())
              .putBoolean(drain.drained());
      case Maintenance.RaiseSurcharge raise ->
          out.putByte(60)
              .putShort(raise.partition())
              .put(raise.least())
              .putBoolean(raise.liftsStored());
      case Maintenance.AnnounceSurcharge(int partition, Surcharge least, int notedBy) -> {
        level.require(Level.V8);
        yield out.putByte(63).putShort(partition).put(least).putInt(notedBy);
      }
      case Maintenance.Cover(int partition, int follower, FeedPosition stored) -> {
        level.require(Level.V8);
        yield out.putByte(97).putShort(partition).putInt(follower).put(stored);
      }
      case Maintenance.EndCover(int partition, int follower) -> {
        level.require(Level.V8);
        yield out.putByte(98).putShort(partition).putInt(follower);
      }
      case Maintenance.NoteLedger(int partition, int ledger, boolean inUse) -> {
        level.require(Level.V9);
        yield out.putByte(205).putShort(partition).putInt(ledger).putBoolean(inUse);
      }
      case Maintenance.EndDoubt end -> {
        level.require(Level.V7);
        yield out.putByte(85).putShort(end.partition()).putLong(end.mark());
      }
      case Maintenance.ReplaceTokens(TokenList next) -> {
        level.require(next.level());
        yield out.putByte(87).put(next);
      }
      case Maintenance.Compare(int partition) -> {
        level.require(Level.V9);
        yield out.putByte(215).putShort(partition);
      }
      case Maintenance.Rebuild(int partition, int site) -> {
        level.require(Level.V9);
        yield out.putByte(216).putShort(partition).putByte(site);
      }
      case Maintenance.EndSurcharge end -> out.putByte(61).putShort(end.partition());
    };
  }

  /** Returns null if the tag is an application's. */
  static Request.@Nullable CommonChange read(int tag, Decoder in) {
    return switch (tag) {
      case 8, 107 ->
          new Provision.ClaimNumber(
              in.getLong(),
              in.getLong(),
              in.getInt(),
              tag == 8 ? Turn.NONE : Turn.unpack(in.getLong(), in.getLong()));
      case 17 -> new Maintenance.Drain(in.getShort(), in.getByte(), in.getBoolean());
      case 60 ->
          new Maintenance.RaiseSurcharge(in.getShort(), Surcharge.decode(in), in.getBoolean());
      case 61 -> new Maintenance.EndSurcharge(in.getShort());
      case 63 -> Maintenance.AnnounceSurcharge.decode(in);
      case 85 -> new Maintenance.EndDoubt(in.getShort(), in.getLong());
      case 87 -> new Maintenance.ReplaceTokens(TokenList.decode(in));
      case 97 -> new Maintenance.Cover(in.getShort(), in.getInt(), FeedPosition.decode(in));
      case 98 -> new Maintenance.EndCover(in.getShort(), in.getInt());
      case 205 -> Maintenance.NoteLedger.decode(in);
      case 215 -> Maintenance.Compare.decode(in);
      case 216 -> Maintenance.Rebuild.decode(in);
      default -> null;
    };
  }
}
