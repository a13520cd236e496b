package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.List;

/**
 * What a node can be asked. Each may also be answered with {@link Answer.Refused}. IMSIs and
 * MSISDNs are {@link Digits}, and host keys come from {@link Hashes}.
 */
public sealed interface Request extends Encodable {
  /** A request for the partition of an IMSI or MSISDN. */
  sealed interface Keyed extends Request {
    long key();
  }

  /** A request that names its partition. */
  sealed interface Partitioned extends Request {
    int partition();
  }

  /** A request that a replica can apply. No other may enter the log. */
  sealed interface Change extends Request {
    static Change decode(Decoder in) {
      if (Request.decode(in) instanceof Change change) {
        return change;
      }
      throw new MalformedException("a request that changes nothing");
    }
  }

  /** A peer's news of a phone, which a later registration may have outdated. */
  sealed interface Report extends Keyed, Change {}

  /** SM-Delivery-Cause (TS 29.338 5.3.3.19), in the order of its values. */
  enum DeliveryCause {
    MEMORY_FULL,
    ABSENT,
    DELIVERED
  }

  /**
   * AIR. Answered with {@link Answer.Vectors}.
   *
   * @param visitedPlmn the three octets of Visited-PLMN-Id, the first one highest
   * @param resynchronisation RAND then AUTS, or empty
   */
  record Authenticate(
      long imsi,
      long hostKey,
      int visitedPlmn,
      int eutranVectors,
      int utranVectors,
      byte[] resynchronisation)
      implements Keyed {
    /** Of each kind. */
    public static final int MAX_VECTORS = 5;

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(1)
          .putLong(imsi)
          .putLong(hostKey)
          .putInt(visitedPlmn)
          .putByte(eutranVectors)
          .putByte(utranVectors)
          .putBytes(resynchronisation);
    }
  }

  /**
   * ULR. Answered with {@link Answer.Registered}.
   *
   * @param connection the Diameter connection that will carry the ULA; in the log, its route
   * @param retransmitted whether it had the T flag, or was held up on its way
   * @param ratRestriction the Access-Restriction-Data bits that bar the request's RAT-Type
   * @param flags {@link #ROAMING}, {@link #IGNORES_BARS}, {@link #KEEPS_SMS} and {@link #missing}
   */
  record UpdateLocation(
      long imsi,
      ServingNode mme,
      long requestKey,
      long connection,
      boolean retransmitted,
      int ratRestriction,
      int flags)
      implements Keyed, Change {
    public static final int ROAMING = 1;

    /** The MME has not announced that it enforces bars. */
    public static final int IGNORES_BARS = 2;

    public UpdateLocation via(long route) {
      return new UpdateLocation(imsi, mme, requestKey, route, retransmitted, ratRestriction, flags);
    }

    /** It asks for no change in the MME's registration for SMS. */
    public static final int KEEPS_SMS = 4;

    private static final int FEATURES_SHIFT = 4;

    /** The flags for these {@link MissingFeatures}. */
    public static int missing(int features) {
      return features << FEATURES_SHIFT;
    }

    public int missingFeatures() {
      return flags >> FEATURES_SHIFT;
    }

    public boolean keepsSms() {
      return (flags & KEEPS_SMS) != 0;
    }

    public boolean roaming() {
      return (flags & ROAMING) != 0;
    }

    public boolean ignoresBars() {
      return (flags & IGNORES_BARS) != 0;
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(2)
          .putLong(imsi)
          .put(mme)
          .putLong(requestKey)
          .putLong(connection)
          .putBoolean(retransmitted)
          .putInt(ratRestriction)
          .putByte(flags);
    }
  }

  /** A ULR that is marked as retransmitted only because it may be this old when it arrives. */
  record HeldUp(long ageNanos, UpdateLocation update) implements Keyed {
    @Override
    public long key() {
      return update.key();
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(23).putLong(ageNanos).put(update);
    }
  }

  /** PUR. Answered with {@link Answer.Done}, or refused as not from the serving node. */
  record Purge(long imsi, long hostKey) implements Report {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putLong(imsi).putLong(hostKey);
    }
  }

  /**
   * Cancels a barred subscriber at an MME that would go on serving it (TS 29.272 7.3.10). Answered
   * with {@link Answer.Done}, or refused as a conflict if the subscriber is not barred.
   */
  record EnforceBar(long imsi, long hostKey) implements Keyed, Change {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(22).putLong(imsi).putLong(hostKey);
    }
  }

  /**
   * NOR. Answered with {@link Answer.Done}.
   *
   * @param gatewayApn the APN for which it reports a PDN gateway, or empty
   * @param gatewayContext the same by Context-Identifier, or 0
   */
  record Notify(
      long imsi,
      long hostKey,
      boolean readyForSm,
      boolean memoryAvailable,
      boolean removeSmsRegistration,
      String gatewayApn,
      int gatewayContext)
      implements Report {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(50)
          .putLong(imsi)
          .putLong(hostKey)
          .putBoolean(readyForSm)
          .putBoolean(memoryAvailable)
          .putBoolean(removeSmsRegistration)
          .putString(gatewayApn)
          .putInt(gatewayContext);
    }
  }

  /**
   * SRR. Answered with {@link Answer.SmsRoute} or {@link Answer.Absent}.
   *
   * @param msisdn unless NONE, the subscriber must have this number, or counts as unknown
   * @param waitingCentre one or none: who is to be alerted if the subscriber is absent
   */
  record RouteSms(long imsi, long msisdn, List<ServiceCentre> waitingCentre, boolean priority)
      implements Keyed, Change {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(5)
          .putLong(imsi)
          .putLong(msisdn)
          .putAll(waitingCentre, out::put)
          .putBoolean(priority);
    }
  }

  /**
   * RDR. Answered with {@link Answer.Done}. The MSISDN is checked as in {@link RouteSms}.
   *
   * @param absence the {@link Absence} that it gives
   */
  record ReportDelivery(
      long imsi,
      long msisdn,
      ServiceCentre centre,
      DeliveryCause cause,
      boolean singleAttempt,
      int absence)
      implements Report {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(51)
          .putLong(imsi)
          .putLong(msisdn)
          .put(centre)
          .putEnum(cause)
          .putBoolean(singleAttempt)
          .putByte(absence);
    }
  }

  /**
   * Reads the directory. Answered with {@link Answer.Claim}.
   *
   * @param fresh through the owner; otherwise the local copy gives a hint at once
   */
  record FindNumber(long msisdn, boolean fresh) implements Keyed {
    @Override
    public long key() {
      return msisdn;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(7).putLong(msisdn).putBoolean(fresh);
    }
  }

  /**
   * Claims a number if it is free, is already this subscriber's, or its claim has the given
   * version. Answered with the {@link Answer.Claim} that then stands. Each success raises its
   * version.
   */
  record ClaimNumber(long msisdn, long imsi, int takeOverVersion) implements Keyed, Change {
    @Override
    public long key() {
      return msisdn;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(8).putLong(msisdn).putLong(imsi).putInt(takeOverVersion);
    }
  }

  /**
   * Raises a record's version to show that it lacks the number. Answered with {@link Answer.Done},
   * or refused as a conflict if it has the number.
   */
  record Disown(long imsi, long msisdn) implements Keyed, Change {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(9).putLong(imsi).putLong(msisdn);
    }
  }

  /** Answered with {@link Answer.Found}, which has the keys, or {@link Answer.Missing}. */
  record Get(long imsi, boolean fresh) implements Keyed {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(10).putLong(imsi).putBoolean(fresh);
    }
  }

  /**
   * Writes a record whose version is as expected; 0 is that of an IMSI never seen. The number must
   * have been claimed since that version was read. Answered with {@link Answer.Stored}.
   */
  record Put(Subscriber subscriber, int expectedVersion) implements Keyed, Change {
    @Override
    public long key() {
      return subscriber.imsi();
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(11).put(subscriber).putInt(expectedVersion);
    }
  }

  /** Answered with {@link Answer.Done}. */
  record Delete(long imsi, int expectedVersion) implements Keyed, Change {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(12).putLong(imsi).putInt(expectedVersion);
    }
  }

  /** Answered with {@link Answer.Done}. Attached subscribers are then told, at a measured pace. */
  record PutProfile(int partition, Profile profile) implements Partitioned, Change {

    @Override
    public void encode(Encoder out) {
      out.putByte(13).putShort(partition).put(profile);
    }
  }

  /** Answered with {@link Answer.Done}, or refused as a conflict while subscribers have it. */
  record DeleteProfile(int partition, String name) implements Partitioned, Change {

    @Override
    public void encode(Encoder out) {
      out.putByte(14).putShort(partition).putString(name);
    }
  }

  /** Answered with {@link Answer.Profiles}. */
  record GetProfiles(int partition) implements Partitioned {

    @Override
    public void encode(Encoder out) {
      out.putByte(15).putShort(partition);
    }
  }

  /**
   * Reads up to 1,000 rows. A subscriber keeps one row for ever, the same at every site. Answered
   * with {@link Answer.Page}.
   */
  record Scan(int partition, int fromRow, int rows, boolean fresh, boolean withKeys)
      implements Partitioned {
    public static final int MAX_ROWS = 1000;

    @Override
    public void encode(Encoder out) {
      out.putByte(16)
          .putShort(partition)
          .putInt(fromRow)
          .putInt(rows)
          .putBoolean(fresh)
          .putBoolean(withKeys);
    }
  }

  /** Moves ownership away from a site, or lets it return. Answered with {@link Answer.Done}. */
  record Drain(int partition, int site, boolean drained) implements Partitioned, Change {

    @Override
    public void encode(Encoder out) {
      out.putByte(17).putShort(partition).putByte(site).putBoolean(drained);
    }
  }

  /** Asks the shard that receives it. Answered with {@link Answer.Status}. */
  record GetStatus() implements Request {
    @Override
    public void encode(Encoder out) {
      out.putByte(18);
    }
  }

  /** A retransmitted or held-up PUR, NOR or RDR, which must not undo a later registration. */
  record Retransmitted(Report original) implements Keyed, Change {
    @Override
    public long key() {
      return original.key();
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(20).put(original);
    }
  }

  /** Drops every notice that is owed to a retired peer. Answered with {@link Answer.Forgotten}. */
  record Forget(int partition, long hostKey) implements Partitioned, Change {
    @Override
    public void encode(Encoder out) {
      out.putByte(21).putShort(partition).putLong(hostKey);
    }
  }

  /**
   * Lets the receiving shard's replicas give up a silent site that they wait for. Nothing happens
   * unless the third site gets the same order within {@link Timings#callNanos}. Answered with
   * {@link Answer.Done} at once; {@link ReplicaStatus#waivedSites} shows the outcome.
   */
  record Waive(int site, long orderId) implements Request {

    @Override
    public void encode(Encoder out) {
      out.putByte(19).putByte(site).putLong(orderId);
    }
  }

  /**
   * Ends a subscriber's registration. Answered with the {@link Answer.Mmes} that are being told.
   */
  record Cancel(long imsi) implements Keyed, Change {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(40).putLong(imsi);
    }
  }

  /**
   * Adds MMEs that may serve subscribers who have never registered here, as after a restore.
   * Answered with {@link Answer.Done}, or refused as a conflict if they are too many.
   */
  record Suspect(int partition, List<Host> mmes) implements Partitioned, Change {
    @Override
    public void encode(Encoder out) {
      out.putByte(41).putShort(partition).putAll(mmes, out::put);
    }
  }

  /** Undoes every {@link Suspect}. Answered with {@link Answer.Done}. */
  record EndSuspicion(int partition) implements Partitioned, Change {
    @Override
    public void encode(Encoder out) {
      out.putByte(42).putShort(partition);
    }
  }

  /** Answered with the {@link Answer.Mmes} that serve a subscriber, or may. */
  record GetMmes(int partition) implements Partitioned {
    @Override
    public void encode(Encoder out) {
      out.putByte(43).putShort(partition);
    }
  }

  static Request decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 ->
          new Authenticate(
              in.getLong(), in.getLong(), in.getInt(), in.getByte(), in.getByte(), in.getBytes());
      case 2 ->
          new UpdateLocation(
              in.getLong(),
              ServingNode.decode(in),
              in.getLong(),
              in.getLong(),
              in.getBoolean(),
              in.getInt(),
              in.getByte());
      case 3 -> new Purge(in.getLong(), in.getLong());
      // Logs before format 5 have tags 4 and 6, without the last fields.
      case 4, 50 ->
          new Notify(
              in.getLong(),
              in.getLong(),
              in.getBoolean(),
              in.getBoolean(),
              in.getBoolean(),
              tag == 4 ? "" : in.getString(),
              tag == 4 ? 0 : in.getInt());
      case 5 ->
          new RouteSms(
              in.getLong(), in.getLong(), in.getAll(ServiceCentre::decode), in.getBoolean());
      case 6, 51 ->
          new ReportDelivery(
              in.getLong(),
              in.getLong(),
              ServiceCentre.decode(in),
              in.getEnum(DeliveryCause.values()),
              in.getBoolean(),
              tag == 6 ? Absence.UNEXPLAINED : in.getByte());
      case 7 -> new FindNumber(in.getLong(), in.getBoolean());
      case 8 -> new ClaimNumber(in.getLong(), in.getLong(), in.getInt());
      case 9 -> new Disown(in.getLong(), in.getLong());
      case 10 -> new Get(in.getLong(), in.getBoolean());
      case 11 -> new Put(Subscriber.decode(in), in.getInt());
      case 12 -> new Delete(in.getLong(), in.getInt());
      case 13 -> new PutProfile(in.getShort(), Profile.decode(in));
      case 14 -> new DeleteProfile(in.getShort(), in.getString());
      case 15 -> new GetProfiles(in.getShort());
      case 16 ->
          new Scan(in.getShort(), in.getInt(), in.getInt(), in.getBoolean(), in.getBoolean());
      case 17 -> new Drain(in.getShort(), in.getByte(), in.getBoolean());
      case 18 -> new GetStatus();
      case 19 -> new Waive(in.getByte(), in.getLong());
      case 20 -> {
        if (decode(in) instanceof Report original) {
          yield new Retransmitted(original);
        }
        throw new MalformedException("only a PUR, NOR or RDR is marked as retransmitted");
      }
      case 21 -> new Forget(in.getShort(), in.getLong());
      case 22 -> new EnforceBar(in.getLong(), in.getLong());
      case 23 -> {
        long ageNanos = in.getLong();
        if (decode(in) instanceof UpdateLocation update) {
          yield new HeldUp(ageNanos, update);
        }
        throw new MalformedException("only a ULR is marked as held up");
      }
      case 40 -> new Cancel(in.getLong());
      case 41 -> new Suspect(in.getShort(), in.getAll(Host::decode));
      case 42 -> new EndSuspicion(in.getShort());
      case 43 -> new GetMmes(in.getShort());
      default -> throw MalformedException.unknown("Request", tag);
    };
  }
}
