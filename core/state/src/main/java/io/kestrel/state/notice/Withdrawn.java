package io.kestrel.state.notice;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V8;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Syntax;
import io.kestrel.state.entry.Applying;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What an MME must delete, as DSR-Flags (TS 29.272 7.3.25) and the APNs that were removed.
 *
 * @param silences how many copies of the update in a row have had no answer; it lasts, like the
 *     rest, when a newer update takes this one's place
 */
public record Withdrawn(int flags, List<Integer> contexts, int silences) implements Encodable {
  /** The count is stored above every flag that we use. */
  private static final int SILENCES_SHIFT = 28;

  static final int SMS = Notice.Update.SMS_WITHDRAWN;
  static final int PERIODIC_TIMER = 1 << 14;
  public static final int MSISDN = 1 << 23;
  static final int CONTEXTS = 1 << 3;

  // Our own flags, which no MME gets.
  private static final int ROAMING = 1 << SILENCES_SHIFT - 1;
  private static final int RFSP = 1 << 25;
  private static final int DENY_5G = 1 << 18;
  private static final int AMFS = 1 << 17;
  private static final int AAA_SERVERS = 1 << 16;
  private static final int PCSCF = 1 << 15;

  /** With RAT-Types from 1004 to 1007, bits 19 to 22 stand for the eDRX of single radios. */
  private static final int RAT_TYPE_TO_BIT = 19 - 1004;

  /**
   * The withdrawal of eDRX lies among the count's bits, so it is stored in a flag that we never
   * send.
   */
  private static final int EDRX = Attribute.EDRX.dsrFlag();

  private static final int STORED_EDRX = 1 << 26;

  private static final List<Attribute> ATTRIBUTES = Attribute.Scope.PROFILE.attributes();
  private static final int OF_PROFILE = PERIODIC_TIMER | flagsOf(_ -> true);

  public static final Withdrawn NOTHING = new Withdrawn(0, List.of());

  /** What a bar takes: see {@link #lostKinds}. */
  public static final Withdrawn OTHER_NODES = new Withdrawn(AMFS | AAA_SERVERS, List.of());

  /** What an agreement takes that denies a network. */
  public static final Withdrawn SOME_AMFS = new Withdrawn(AMFS, List.of());

  /** The phone is to give up its P-CSCF, which has failed. */
  public static final Withdrawn FAILED_PCSCF = new Withdrawn(PCSCF, List.of());

  public Withdrawn(int flags, List<Integer> contexts) {
    this(flags, contexts, 0);
  }

  public static Withdrawn between(Profile before, Profile after, Applying entry) {
    boolean bans = entry.since(V6) && before.roaming() && !after.roaming();
    return new Withdrawn(heldIn(before), before.apns().stream().map(Apn::contextId).toList())
        .absentFrom(after, after.sms(), true)
        .and(
            new Withdrawn(
                (bans ? ROAMING : 0)
                    | (entry.since(V8) ? partsLost(before, after) : 0)
                    | (entry.since(V10) ? nodesLost(before, after) : 0),
                List.of()));
  }

  private static int nodesLost(Profile before, Profile after) {
    boolean roamsLess =
        before.roaming()
            && !after.roamingRule().equals("true")
            && !after.roamingRule().equals(before.roamingRule());
    boolean amfs =
        allows(before, Attribute.DENY_5G) && (roamsLess || !allows(after, Attribute.DENY_5G));
    boolean servers =
        allows(before, Attribute.DENY_WIFI)
            && ((roamsLess && before.roamingRule().equals("true"))
                || !allows(after, Attribute.DENY_WIFI));
    return (amfs ? AMFS : 0) | (servers ? AAA_SERVERS : 0);
  }

  private static boolean allows(Profile profile, Attribute denial) {
    return !profile.apns().isEmpty() && !profile.attributes().has(denial);
  }

  private static int partsLost(Profile before, Profile after) {
    return (withoutDsr(before) & ~withoutDsr(after)) | (withoutEdrx(after) & ~withoutEdrx(before));
  }

  /** What it has that no DSR can withdraw. */
  private static int withoutDsr(Profile profile) {
    return (profile.attributes().has(Attribute.RFSP) ? RFSP : 0)
        | (profile.attributes().has(Attribute.DENY_5G) ? DENY_5G : 0);
  }

  private static int withoutEdrx(Profile profile) {
    return Syntax.radiosWithoutEdrx(profile).stream()
        .mapToInt(radio -> 1 << (radio + RAT_TYPE_TO_BIT))
        .sum();
  }

  /** What an RTR takes from an S-CSCF: its profile, of the service with this fingerprint. */
  public static Withdrawn service(long fingerprint) {
    return new Withdrawn(0, List.of((int) fingerprint));
  }

  public boolean isService(long fingerprint) {
    return contexts.contains((int) fingerprint);
  }

  public Withdrawn and(Withdrawn more) {
    return new Withdrawn(
        flags | more.flags,
        Stream.concat(contexts.stream(), more.contexts.stream()).distinct().toList(),
        Math.max(silences, more.silences));
  }

  Withdrawn withSilences(int count) {
    return new Withdrawn(flags, contexts, count);
  }

  /** TS 29.272 7.3.10: nothing is withdrawn that an MME with these features was never sent. */
  public int dsrFlags(int features) {
    return flags & ~flagsOf(each -> (each.feature() & ~features) != 0);
  }

  public boolean hasRoaming() {
    return (flags & ROAMING) != 0;
  }

  /** The kinds of which some nodes could serve the subscriber, and may no longer. */
  public Set<NodeRegistration.Kind> lostKinds() {
    return switch (flags & (AMFS | AAA_SERVERS)) {
      case 0 -> Set.of();
      case AMFS -> Set.of(NodeRegistration.Kind.AMF);
      case AAA_SERVERS -> Set.of(NodeRegistration.Kind.AAA_SERVER);
      default -> Set.of(NodeRegistration.Kind.AMF, NodeRegistration.Kind.AAA_SERVER);
    };
  }

  /** Whether the MME holds something that the profile lacks, and that no DSR can withdraw. */
  public boolean needsNewAttach(Profile now) {
    return (flags & (RFSP | DENY_5G) & ~withoutDsr(now)) != 0;
  }

  public boolean hasPcscf() {
    return (flags & PCSCF) != 0;
  }

  Withdrawn withoutPcscf() {
    return new Withdrawn(flags & ~PCSCF, contexts, silences);
  }

  public boolean hasSms() {
    return (flags & SMS) != 0;
  }

  public Withdrawn withoutSms() {
    return hasSms() ? new Withdrawn(flags & ~SMS, contexts) : this;
  }

  /** Leaves out whatever the subscriber has been given again. */
  public Withdrawn absentFrom(Profile profile, boolean hasSms, boolean hasMsisdn) {
    List<Integer> gone =
        contexts.stream()
            .filter(id -> profile.apns().stream().noneMatch(apn -> apn.contextId() == id))
            .toList();
    int stillGone = OF_PROFILE & ~heldIn(profile) | (hasSms ? 0 : SMS) | (hasMsisdn ? 0 : MSISDN);
    boolean edrx = (flags & withoutEdrx(profile)) != 0;
    return new Withdrawn(
        (flags & stillGone) | (edrx ? EDRX : 0) | (gone.isEmpty() ? 0 : CONTEXTS), gone);
  }

  private static int heldIn(Profile profile) {
    return (profile.sms() ? SMS : 0)
        | (profile.periodicUpdateSeconds() > 0 ? PERIODIC_TIMER : 0)
        | flagsOf(profile.attributes()::has);
  }

  private static int flagsOf(Predicate<Attribute> chosen) {
    int flags = 0;
    for (Attribute each : ATTRIBUTES) {
      flags |= chosen.test(each) ? each.dsrFlag() : 0;
    }
    return flags;
  }

  private static int moved(int flags, int from, int to) {
    return (flags & from) == 0 ? flags : flags & ~from | to;
  }

  public static Withdrawn decode(Decoder in) {
    int bits = in.getInt();
    return new Withdrawn(
        moved(bits & (1 << SILENCES_SHIFT) - 1, STORED_EDRX, EDRX),
        in.getAll(Decoder::getInt),
        bits >>> SILENCES_SHIFT);
  }

  @Override
  public void encode(Encoder out) {
    out.putInt(moved(flags, EDRX, STORED_EDRX) | silences << SILENCES_SHIFT)
        .putAll(contexts, out::putInt);
  }
}
