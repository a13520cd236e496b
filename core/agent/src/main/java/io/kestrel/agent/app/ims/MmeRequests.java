package io.kestrel.agent.app.ims;

import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Host;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The IDRs that change no subscription, but ask something of an MME (TS 29.272 5.2.2.1). */
public final class MmeRequests {
  // IDR-Flags (7.3.103).
  public static final int T_ADS = 1 << 1;
  public static final int USER_STATE = 1 << 2;
  public static final int LOCATION = 1 << 3;
  public static final int PAGING = 1 << 4;
  private static final int PCSCF_RESTORATION = 1 << 8;

  // Their features: two of list 1, and one of list 2 (7.3.10).
  public static final int T_ADS_FEATURE = 1 << 27;
  private static final int STATE_AND_LOCATION_FEATURE = 1 << 28;
  private static final int PCSCF_RESTORATION_FEATURE = 1 << 16;

  /** A call is waiting, and can go on without the answer. */
  private static final long PATIENCE_NANOS = 1_000_000_000;

  private static final long PAGING_NANOS = 8_000_000_000L;

  private final Supplier<PeerRequests> peers;

  public MmeRequests(Supplier<PeerRequests> peers) {
    this.peers = peers;
  }

  /** {@code done} is as in {@link PeerRequests#ask}. */
  public void ask(Host mme, long imsi, int flags, Consumer<@Nullable Message> done) {
    peers
        .get()
        .ask(
            mme,
            Command.INSERT_SUBSCRIBER_DATA,
            (flags & PAGING) == 0 ? PATIENCE_NANOS : PAGING_NANOS,
            body(imsi, flags),
            done);
  }

  /** Has the phone register in the IMS again, until the cluster is finalized to level 10. */
  public void restorePcscf(Host mme, long imsi) {
    peers.get().tell(mme, Command.INSERT_SUBSCRIBER_DATA, body(imsi, PCSCF_RESTORATION));
  }

  private static Consumer<MessageWriter> body(long imsi, int flags) {
    return out -> {
      DigitAvps.putText(out, Avp.USER_NAME, imsi);
      FeatureLists.put(out, 1, T_ADS_FEATURE | STATE_AND_LOCATION_FEATURE);
      FeatureLists.put(out, 2, PCSCF_RESTORATION_FEATURE);
      out.beginGroup(Avp.SUBSCRIPTION_DATA).endGroup().putInt32(Avp.IDR_FLAGS, flags);
    };
  }
}
