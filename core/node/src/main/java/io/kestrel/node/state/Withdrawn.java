package io.kestrel.node.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import java.util.List;
import java.util.stream.Stream;

/** What an MME must delete, as DSR-Flags (TS 29.272 7.3.25) and the APNs that were removed. */
public record Withdrawn(int flags, List<Integer> contexts) implements Encodable {
  static final int SMS = Notice.Update.SMS_WITHDRAWN;
  static final int PERIODIC_TIMER = 1 << 14;
  static final int MSISDN = 1 << 23;
  static final int CONTEXTS = 1 << 3;
  static final Withdrawn NOTHING = new Withdrawn(0, List.of());

  static Withdrawn between(Profile before, Profile after) {
    return new Withdrawn(heldIn(before), before.apns().stream().map(Apn::contextId).toList())
        .absentFrom(after, after.sms(), true);
  }

  Withdrawn and(Withdrawn more) {
    return new Withdrawn(
        flags | more.flags,
        Stream.concat(contexts.stream(), more.contexts.stream()).distinct().toList());
  }

  boolean hasSms() {
    return (flags & SMS) != 0;
  }

  Withdrawn withoutSms() {
    return hasSms() ? new Withdrawn(flags & ~SMS, contexts) : this;
  }

  /** Leaves out whatever the subscriber has been given again. */
  Withdrawn absentFrom(Profile profile, boolean hasSms, boolean hasMsisdn) {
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
    return new Withdrawn(in.getInt(), in.getAll(Decoder::getInt));
  }

  @Override
  public void encode(Encoder out) {
    out.putInt(flags).putAll(contexts, out::putInt);
  }
}
