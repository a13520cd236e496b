package io.kestrel.state.notice;

import static io.kestrel.codec.Level.V6;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.state.entry.Applying;
import java.util.List;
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

  /** Our own flag, which no MME gets. */
  private static final int ROAMING = 1 << SILENCES_SHIFT - 1;

  public static final Withdrawn NOTHING = new Withdrawn(0, List.of());

  public Withdrawn(int flags, List<Integer> contexts) {
    this(flags, contexts, 0);
  }

  public static Withdrawn between(Profile before, Profile after, Applying entry) {
    boolean bans = entry.since(V6) && before.roaming() && !after.roaming();
    return new Withdrawn(heldIn(before), before.apns().stream().map(Apn::contextId).toList())
        .absentFrom(after, after.sms(), true)
        .and(new Withdrawn(bans ? ROAMING : 0, List.of()));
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

  public boolean hasRoaming() {
    return (flags & ROAMING) != 0;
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
    int stillGone =
        PERIODIC_TIMER & ~heldIn(profile) | (hasSms ? 0 : SMS) | (hasMsisdn ? 0 : MSISDN);
    return new Withdrawn(flags & stillGone | (gone.isEmpty() ? 0 : CONTEXTS), gone);
  }

  private static int heldIn(Profile profile) {
    return (profile.sms() ? SMS : 0) | (profile.periodicUpdateSeconds() > 0 ? PERIODIC_TIMER : 0);
  }

  public static Withdrawn decode(Decoder in) {
    int bits = in.getInt();
    return new Withdrawn(
        bits & (1 << SILENCES_SHIFT) - 1, in.getAll(Decoder::getInt), bits >>> SILENCES_SHIFT);
  }

  @Override
  public void encode(Encoder out) {
    out.putInt(flags | silences << SILENCES_SHIFT).putAll(contexts, out::putInt);
  }
}
