package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.FatalException;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import io.kestrel.raft.Overlap;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Issuers;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.entry.Sums;
import io.kestrel.state.entry.UlrEntry;
import java.util.List;

/**
 * The bytes of a command in the log, which follow its {@link EntryTimes}. From level 7 on, the
 * first byte is the level at which the rest was written. No tag is that high, so a release that
 * lacks the level cannot read the entry. A layout never changes within a level.
 */
public final class Entries {
  private static final int LEVEL_MARK = 0x80;

  private Entries() {}

  public static Encoder write(Command command, Level level, Encoder out) {
    mark(level, out);
    return switch (command) {
      case Command.Call call ->
          Parts.write(call.request(), level, out.putByte(1).putByte(call.site()));
      case Command.Register(UlrEntry ulr) -> ulr.write(out, level);
      case Command.Overtaken late ->
          Parts.write(late.request(), level, out.putByte(21).putByte(late.site()));
      case Command.Settle settle -> out.putByte(20).putByte(settle.site()).put(settle.batch());
      case Command.EndDebts debts ->
          out.putByte(11).putAll(debts.notices(), one -> out.putLong(one.imsi()).putLong(one.id()));
      case Command.RaiseOffset raise -> out.putByte(3).putLong(raise.imsi()).putLong(raise.seq());
      case Command.Walk walk ->
          out.putByte(61).putLong(walk.imsi()).putByte(walk.vectors()).putLong(walk.waiver());
      case Command.ReportEpoch report ->
          report
              .issuers()
              .encode(
                  out.putByte(5)
                      .putByte(report.site())
                      .putLong(report.epoch())
                      .putInt(report.restarts()),
                  level);
      case Command.RecoverLane lane -> {
        level.require(lane.released() ? Level.V7 : Level.V6);
        out.putByte(lane.released() ? 63 : 60)
            .putByte(lane.site())
            .putInt(lane.restarts())
            .putLong(lane.waiver())
            .putLong(lane.id())
            .put(lane.overlap());
        yield lane.issuers().encode(out, level);
      }
      case Command.CoverWaiver cover -> {
        level.require(Level.V7);
        yield out.putByte(62).putLong(cover.waiver());
      }
      case Command.CoverLoss _ -> {
        level.require(Level.V9);
        yield out.putByte(65);
      }
      case Command.ReportInds(int site, byte[] report) -> {
        level.require(Level.V9);
        yield out.putByte(64).putByte(site).putBytes(report);
      }
      case Command.Disown(int site, long afterIndex, long lastIndex) -> {
        level.require(Level.V7);
        yield out.putByte(70).putByte(site).putLong(afterIndex).putLong(lastIndex);
      }
      case Command.Halted word -> {
        level.require(Level.V10);
        out.putByte(94).putByte(word.site()).putLong(word.index()).putLong(word.readIndex());
        yield out.putLong(word.generation()).putLong(word.waiver()).putByte(word.unsentSites());
      }
      case Command.Retry(int site, long id) -> {
        level.require(Level.V10);
        yield out.putByte(95).putByte(site).putLong(id);
      }
      case Command.Withhold(long imsi) -> {
        level.require(Level.V10);
        yield out.putByte(93).putLong(imsi);
      }
      case Command.SetAside(long index, long ownIndex, long expiringImsi) -> {
        level.require(Level.V10);
        yield out.putByte(96).putLong(index).putLong(ownIndex).putLong(expiringImsi);
      }
      case Command.Resume(long index, boolean discards) -> {
        level.require(Level.V9);
        yield out.putByte(92).putLong(index).putBoolean(discards);
      }
      case Command.ReportDigest(int site, long index, Sums sums) -> {
        level.require(Level.V9);
        yield out.putByte(80).putByte(site).putLong(index).put(sums);
      }
      case Command.Bury(List<Long> imsis) -> {
        level.require(Level.V9);
        yield out.putByte(81).putAll(imsis, out::putLong);
      }
      case Command.Sweep _ -> out.putByte(7);
      case Command.BeginMove move -> out.putByte(8).putByte(move.site());
      case Command.EndMove move -> out.putByte(9).putByte(move.site());
    };
  }

  /** Begins a command. */
  public static Encoder mark(Level level, Encoder out) {
    return level.atLeast(Level.V7) ? out.putByte(LEVEL_MARK | level.number()) : out;
  }

  /** The level of the layout that follows. All that came before level 7 count as one. */
  public static Level readLevel(Decoder in) {
    boolean marked = in.remaining() > 0 && (in.array()[in.position()] & LEVEL_MARK) != 0;
    return marked ? Level.of(in.getByte() & ~LEVEL_MARK) : Level.V6;
  }

  public static Command read(Decoder in, Level level) {
    if (UlrEntry.isNext(in)) {
      return new Command.Register(new UlrEntry().read(in, level));
    }
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Command.Call(in.getByte(), Parts.read(in, level));
      case 3 -> new Command.RaiseOffset(in.getLong(), in.getLong());
      case 5 ->
          new Command.ReportEpoch(
              in.getByte(), in.getLong(), in.getInt(), Issuers.decode(in, level));
      case 7 -> new Command.Sweep();
      case 8 -> new Command.BeginMove(in.getByte());
      case 9 -> new Command.EndMove(in.getByte());
      case 20 -> new Command.Settle(in.getByte(), Settlement.decode(in));
      case 21 ->
          new Command.Overtaken(in.getByte(), (Request.UpdateLocation) Parts.read(in, level));
      case 60, 63 ->
          new Command.RecoverLane(
              in.getByte(),
              in.getInt(),
              in.getLong(),
              in.getLong(),
              Overlap.decode(in),
              tag == 63,
              Issuers.decode(in, level));
      case 61 -> new Command.Walk(in.getLong(), in.getByte(), in.getLong());
      case 65 -> new Command.CoverLoss();
      case 62 -> new Command.CoverWaiver(in.getLong());
      case 64 -> new Command.ReportInds(in.getByte(), in.getBytes());
      case 70 -> new Command.Disown(in.getByte(), in.getLong(), in.getLong());
      case 90 -> new Command.Halted(in.getByte(), in.getLong(), -1, 0, 0, 0);
      case 94 ->
          new Command.Halted(
              in.getByte(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getByte());
      case 95 -> new Command.Retry(in.getByte(), in.getLong());
      case 93 -> new Command.Withhold(in.getLong());
      case 91 -> new Command.SetAside(in.getLong(), in.getLong(), Digits.NONE);
      case 96 -> new Command.SetAside(in.getLong(), in.getLong(), in.getLong());
      case 92 -> new Command.Resume(in.getLong(), in.getBoolean());
      case 80 -> new Command.ReportDigest(in.getByte(), in.getLong(), Sums.decode(in));
      case 81 -> new Command.Bury(in.getAll(Decoder::getLong));
      default -> readEarlier(tag, in);
    };
  }

  /** Reads a whole entry and its times, with no effect on any state. The decoder stays. */
  public static Command peek(Decoder in, Applying times) {
    int start = in.position();
    try {
      EntryTimes.read(in, times);
      return read(in, readLevel(in));
    } catch (MalformedException unreadable) {
      throw new FatalException("this version cannot read a log entry", unreadable);
    } finally {
      in.rewind(start);
    }
  }

  /** The bytes of an entry with the times and the level of this one, and another command. */
  public static byte[] withCommand(Decoder entry, Command command) {
    int start = entry.position();
    EntryTimes.skip(entry);
    var out = new Encoder().putRaw(entry.array(), start, entry.position() - start);
    write(command, readLevel(entry), out);
    entry.rewind(start);
    return out.toBytes();
  }

  /** Whether a {@link UlrEntry} of this level follows. If so, the decoder goes to its tag. */
  static boolean takeMarkOfUlr(Decoder in, Level level) {
    int start = in.position();
    if (in.getByte() == (LEVEL_MARK | level.number()) && UlrEntry.isNext(in)) {
      return true;
    }
    in.rewind(start);
    return false;
  }

  /** Whether a {@link Command.Call} follows. If so, the decoder goes to the tag of its change. */
  static boolean takeHeadOfCall(Decoder in) {
    if (in.getByte() < LEVEL_MARK || in.getByte() != 1) {
      return false;
    }
    in.skip(1);
    return true;
  }

  /** The tags that only logs of formats up to 5 have. */
  private static Command readEarlier(int tag, Decoder in) {
    return switch (tag) {
      case 2 -> new Command.EndDebts(List.of(readAnswered(in)));
      case 11 -> new Command.EndDebts(in.getAll(Entries::readAnswered));
      case 4 -> new Command.Walk(in.getLong(), in.getByte(), Command.RecoverLane.NO_WAIVER);
      case 12 ->
          new Command.RecoverLane(
              in.getByte(), in.getInt(), in.getLong(), Command.RecoverLane.NO_ID);
      case 6 ->
          new Command.RecoverLane(
              in.getByte(),
              in.getInt(),
              in.getBoolean() ? Command.RecoverLane.SOME_WAIVER : Command.RecoverLane.NO_WAIVER,
              Command.RecoverLane.NO_ID);
      default -> throw MalformedException.unknown("Command", tag);
    };
  }

  private static Command.EndDebts.Answered readAnswered(Decoder in) {
    return new Command.EndDebts.Answered(in.getLong(), in.getLong());
  }
}
