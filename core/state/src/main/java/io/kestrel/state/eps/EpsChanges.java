package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.entry.UlrEntry;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of this part's changes in the log. They are apart from those on a link, which may
 * change with a release. A field that came with a level is written and read only from that level
 * on.
 */
public final class EpsChanges {
  private EpsChanges() {}

  public static Encoder write(Request.EpsChange change, Level level, Encoder out) {
    level.require(change.level());
    return switch (change) {
      case Request.UpdateLocation ulr ->
          writeActivity(
              ulr.device(),
              ulr.visit(),
              level,
              out.putByte(ulr.isNoAttach() ? 72 : 2)
                  .putLong(ulr.imsi())
                  .put(ulr.mme())
                  .putLong(ulr.requestKey())
                  .putLong(ulr.connection())
                  .putByte(UlrEntry.marks(ulr.retransmitted(), ulr.flags(), level))
                  .putInt(ulr.ratRestriction())
                  .putByte(ulr.flags()));
      case Request.NoteDenial note -> {
        level.require(note.level());
        boolean hasReason = note.level().atLeast(Level.V9);
        out.putByte(hasReason ? 201 : 100)
            .putLong(note.imsi())
            .put(note.mme())
            .putLong(note.visit());
        yield hasReason ? out.putEnum(note.reason()) : out;
      }
      case PeerReport.Purge pur -> out.putByte(3).putLong(pur.imsi()).putLong(pur.hostKey());
      case Request.RouteSms srr ->
          out.putByte(srr.ofGateway() && level.atLeast(Level.V9) ? 233 : 5)
              .putLong(srr.imsi())
              .putLong(srr.msisdn())
              .putAll(srr.waitingCentre(), out::put)
              .putBoolean(srr.priority());

      case Provision.Disown disown ->
          out.putByte(9).putLong(disown.imsi()).putLong(disown.msisdn());
      case Provision.Swap swap -> out.put(swap);
      case Provision.Put put when !put.kept().equals(KeptFields.NONE) && level.atLeast(Level.V10) ->
          write(put.keeping(KeptFields.NONE), level, out.putByte(247).put(put.kept()));
      case Provision.Put put when put.otherVersion() != 0 && level.atLeast(Level.V8) ->
          write(
                  put.date(),
                  level,
                  out.putByte(184)
                      .put(put.subscriber())
                      .putInt(put.expectedVersion())
                      .putBoolean(put.routedAway()))
              .putInt(put.otherVersion());
      case Provision.Put put ->
          write(
              put.date(),
              level,
              out.putByte(put.routedAway() ? 48 : 11)
                  .put(put.subscriber())
                  .putInt(put.expectedVersion()));
      case Provision.Delete(
              long imsi,
              int version,
              long usedSeq,
              boolean routedAway,
              WriteDate date)
          when usedSeq != Provision.Delete.NO_SEQ || routedAway ->
          write(
              date,
              level,
              out.putByte(routedAway ? 49 : 70).putLong(imsi).putInt(version).putLong(usedSeq));
      case Provision.Delete delete ->
          write(
              delete.date(),
              level,
              out.putByte(12).putLong(delete.imsi()).putInt(delete.expectedVersion()));
      case Provision.PutProfile put when put.level() == Level.V6 ->
          out.putByte(13).putShort(put.partition()).put(put.items().getFirst());
      case Provision.PutProfile put ->
          out.putByte(90).putShort(put.partition()).putAll(put.items(), out::put);
      case Provision.DeleteProfile delete ->
          out.putByte(delete.onlyCloses() ? 77 : 14)
              .putShort(delete.partition())
              .put(delete.item());

      case Request.Retransmitted copy -> write(copy.original(), level, out.putByte(20));
      case Maintenance.Forget forget ->
          out.putByte(21).putShort(forget.partition()).putLong(forget.hostKey());
      case Request.EnforceBar bar -> out.putByte(22).putLong(bar.imsi()).putLong(bar.hostKey());
      case Maintenance.Cancel cancel when !cancel.owedTo().isEmpty() ->
          out.putByte(76).putLong(cancel.imsi()).putAll(cancel.owedTo(), out::put);
      case Maintenance.Cancel cancel -> out.putByte(40).putLong(cancel.imsi());
      case Maintenance.Renew renew -> out.putByte(177).putLong(renew.imsi()).put(renew.debt());
      case Maintenance.ShareHsses share -> out.putByte(47).putAll(share.names(), out::put);
      case Maintenance.Release release ->
          out.putByte(45)
              .putShort(release.partition())
              .putAll(release.named(), out::put)
              .putAll(release.routed(), out::put);
      case Request.RegisteredElsewhere ulr ->
          out.putByte(ulr.late() ? 71 : 46).putLong(ulr.imsi()).putLong(ulr.hostKey());
      case Request.RoutedWait wait ->
          out.putByte(159)
              .putLong(wait.key())
              .putBoolean(wait.byNumber())
              .put(wait.centre())
              .putBoolean(wait.moved());
      case Maintenance.ChangeHome home ->
          out.putByte(157).putShort(home.partition()).putAll(home.plmns(), out::putLong);
      case Request.RoutedUlr ulr ->
          out.putByte(156)
              .putLong(ulr.imsi())
              .put(ulr.mme())
              .putInt(ulr.roster())
              .putLong(ulr.wallMillis())
              .putEnum(ulr.timing());
      case Maintenance.Suspect suspect when !suspect.ranges().isEmpty() ->
          out.putByte(44)
              .putShort(suspect.partition())
              .putAll(suspect.mmes(), out::put)
              .putAll(suspect.ranges(), out::put)
              .putAll(suspect.routed(), out::put);
      case Maintenance.Suspect suspect ->
          out.putByte(41).putShort(suspect.partition()).putAll(suspect.mmes(), out::put);
      case Maintenance.Locate locate when level.atLeast(Level.V9) ->
          out.putByte(178)
              .putShort(locate.partition())
              .put(locate.mme())
              .putAll(locate.imsis(), out::putLong)
              .putInt(locate.homePlmn());
      case Maintenance.Locate locate ->
          out.putByte(96)
              .putShort(locate.partition())
              .put(locate.mme())
              .putAll(locate.imsis(), out::putLong);
      case Maintenance.EndSuspicion end -> out.putByte(42).putShort(end.partition());

      case PeerReport.Notify nor -> {
        boolean ofLevel9 = nor.hasData() && level.atLeast(Level.V9);
        out.putByte(ofLevel9 ? 235 : 50)
            .putLong(nor.imsi())
            .putLong(nor.hostKey())
            .putBoolean(nor.readyForSm())
            .putBoolean(nor.memoryAvailable())
            .putBoolean(nor.removeSmsRegistration())
            .putString(nor.gatewayApn())
            .putInt(nor.gatewayContext());
        if (level.atLeast(Level.V7)) {
          out.putInt(nor.availableUntil());
        }
        yield ofLevel9 ? out.putOptional(nor.gateway()).putEnum(nor.srvcc()) : out;
      }
      case PeerReport.ReportDelivery rdr -> {
        boolean byGateway = rdr.paths() != PeerReport.Paths.MME && level.atLeast(Level.V9);
        out.putByte(byGateway ? 234 : 51)
            .putLong(rdr.imsi())
            .putLong(rdr.msisdn())
            .put(rdr.centre())
            .putEnum(rdr.cause())
            .putBoolean(rdr.singleAttempt())
            .putByte(rdr.absence());
        if (level.atLeast(Level.V7)) {
          out.putLong(rdr.mmeKey());
        }
        yield byGateway ? out.putEnum(rdr.paths()) : out;
      }
    };
  }

  /** Returns null if the tag is not this part's. */
  public static Request.@Nullable EpsChange read(int tag, Decoder in, Level level) {
    return switch (tag) {
      case 2, 72 -> readUlr(in, level, tag == 72 ? Request.UpdateLocation.NO_ATTACH : 0);
      case 100 -> new Request.NoteDenial(in.getLong(), Host.decode(in), in.getLong());
      case 201 ->
          new Request.NoteDenial(
              in.getLong(), Host.decode(in), in.getLong(), in.getEnum(Refusal.values()));
      case 5, 233 ->
          new Request.RouteSms(
              in.getLong(),
              in.getLong(),
              in.getAll(ServiceCentre::decode),
              in.getBoolean(),
              false,
              tag == 233);

      case 9 -> new Provision.Disown(in.getLong(), in.getLong());
      case 11, 48 ->
          new Provision.Put(Subscriber.decode(in), in.getInt(), tag == 48, readDate(in, level));
      case 184 ->
          new Provision.Put(
              Subscriber.decode(in),
              in.getInt(),
              in.getBoolean(),
              readDate(in, level),
              in.getInt());
      case 247 -> readKeeping(in, level);
      case 185 -> Provision.Swap.decode(in);
      case 12 ->
          new Provision.Delete(
              in.getLong(), in.getInt(), Provision.Delete.NO_SEQ, false, readDate(in, level));
      case 49, 70 ->
          new Provision.Delete(
              in.getLong(), in.getInt(), in.getLong(), tag == 49, readDate(in, level));
      case 13 -> new Provision.PutProfile(in.getShort(), Profile.decode(in));
      case 90 -> new Provision.PutProfile(in.getShort(), in.getAll(Item::decode));
      case 14, 77 -> new Provision.DeleteProfile(in.getShort(), Item.Ref.decode(in), tag == 77);

      case 20 -> new Request.Retransmitted(readReport(in.getByte(), in, level));
      case 21 -> new Maintenance.Forget(in.getShort(), in.getLong());
      case 22 -> new Request.EnforceBar(in.getLong(), in.getLong());
      case 40 -> new Maintenance.Cancel(in.getLong());
      case 76 -> new Maintenance.Cancel(in.getLong(), in.getAll(Host::decode));
      case 177 -> new Maintenance.Renew(in.getLong(), Debt.decode(in));
      case 41 -> new Maintenance.Suspect(in.getShort(), in.getAll(Host::decode));
      case 178 ->
          new Maintenance.Locate(
              in.getShort(), ServingNode.decode(in), in.getAll(Decoder::getLong), in.getInt());
      case 96 ->
          new Maintenance.Locate(
              in.getShort(), ServingNode.decode(in), in.getAll(Decoder::getLong));
      case 42 -> new Maintenance.EndSuspicion(in.getShort());
      case 44 ->
          new Maintenance.Suspect(
              in.getShort(),
              in.getAll(Host::decode),
              in.getAll(ImsiRange::decode),
              in.getAll(ImsiRange::decode));
      case 45 ->
          new Maintenance.Release(
              in.getShort(), in.getAll(ImsiRange::decode), in.getAll(ImsiRange::decode));
      case 46, 71 -> new Request.RegisteredElsewhere(in.getLong(), in.getLong(), tag == 71);
      case 156 ->
          new Request.RoutedUlr(
              in.getLong(),
              Host.decode(in),
              in.getInt(),
              in.getLong(),
              in.getEnum(Request.RoutedUlr.Timing.values()));
      case 159 ->
          new Request.RoutedWait(
              in.getLong(), in.getBoolean(), ServiceCentre.decode(in), in.getBoolean());
      case 157 -> new Maintenance.ChangeHome(in.getShort(), in.getAll(Decoder::getLong));
      case 47 -> new Maintenance.ShareHsses(in.getAll(Host::decode));

      case 3, 4, 6, 50, 51, 234, 235 -> readReport(tag, in, level);
      default -> null;
    };
  }

  /** The IMSI of an encoded SRR, PUR, NOR or RDR, or else {@link Digits#NONE}. */
  public static long imsiIn(Decoder in) {
    return switch (in.getByte()) {
      case 3, 5, 50, 51, 233, 234, 235 -> in.getLong();
      default -> Digits.NONE;
    };
  }

  private static Request.UpdateLocation readUlr(Decoder in, Level level, int flagOfTag) {
    long imsi = in.getLong();
    ServingNode mme = ServingNode.decode(in);
    long requestKey = in.getLong();
    long route = in.getLong();
    int marks = in.getByte();
    return new Request.UpdateLocation(
        imsi,
        mme,
        requestKey,
        route,
        UlrEntry.isRetransmitted(marks),
        in.getInt(),
        in.getByte() | UlrEntry.flagsIn(marks) | flagOfTag,
        readActivity(in, level),
        readActivity(in, level));
  }

  private static Provision.Put readKeeping(Decoder in, Level level) {
    KeptFields kept = KeptFields.decode(in);
    int tag = in.getByte();
    if (read(tag, in, level) instanceof Provision.Put put) {
      return put.keeping(kept);
    }
    throw MalformedException.unknown("put", tag);
  }

  private static Encoder writeActivity(long device, long visit, Level level, Encoder out) {
    return level.atLeast(Level.V7) ? out.putLong(device).putLong(visit) : out;
  }

  /** Reads one of those two. */
  private static long readActivity(Decoder in, Level level) {
    return level.atLeast(Level.V7) ? in.getLong() : 0;
  }

  private static Encoder write(WriteDate date, Level level, Encoder out) {
    if (level.atLeast(Level.V7)) {
      out.putLong(date.index()).putInt(date.writer()).putLong(date.basis());
    }
    return level.atLeast(Level.V8)
        ? out.putLong(date.turn().pack()).putLong(date.turn().stamp())
        : out;
  }

  private static WriteDate readDate(Decoder in, Level level) {
    return level.atLeast(Level.V7)
        ? new WriteDate(
            in.getLong(),
            in.getInt(),
            in.getLong(),
            level.atLeast(Level.V8) ? Turn.unpack(in.getLong(), in.getLong()) : Turn.NONE)
        : WriteDate.PROMPT;
  }

  /** Logs before format 5 have tags 4 and 6, without the last fields. */
  private static PeerReport readReport(int tag, Decoder in, Level level) {
    return switch (tag) {
      case 3 -> new PeerReport.Purge(in.getLong(), in.getLong());
      case 4, 50, 235 ->
          new PeerReport.Notify(
              in.getLong(),
              in.getLong(),
              in.getBoolean(),
              in.getBoolean(),
              in.getBoolean(),
              tag == 4 ? "" : in.getString(),
              tag == 4 ? 0 : in.getInt(),
              level.atLeast(Level.V7) ? in.getInt() : Notice.Alert.NO_TIME,
              tag == 235 && in.getBoolean() ? PdnGateway.decode(in) : null,
              tag == 235 ? in.getEnum(Srvcc.values()) : Srvcc.UNKNOWN);
      case 6, 51, 234 ->
          new PeerReport.ReportDelivery(
              in.getLong(),
              in.getLong(),
              ServiceCentre.decode(in),
              in.getEnum(PeerReport.DeliveryCause.values()),
              in.getBoolean(),
              tag == 6 ? Absence.UNEXPLAINED : in.getByte(),
              level.atLeast(Level.V7) ? in.getLong() : PeerReport.ReportDelivery.NO_MME,
              tag == 234 ? in.getEnum(PeerReport.Paths.values()) : PeerReport.Paths.MME);
      default -> throw MalformedException.unknown("change", tag);
    };
  }
}
