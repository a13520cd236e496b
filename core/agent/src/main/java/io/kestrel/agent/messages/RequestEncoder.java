package io.kestrel.agent.messages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Host;
import java.util.random.RandomGenerator;

/** Starts the requests that the HSS sends. Each result is valid until the next call. */
public final class RequestEncoder {
  private static final int COUNTER_BITS = 22;

  /** With these, 4 minutes (RFC 6733 3) use three quarters of the ids. The rest are for cancels. */
  private static final long NANOS_AN_ID = 80_000;

  private static final long BURST_NANOS = 10_000_000_000L;

  private final MessageWriter out = new MessageWriter();
  private final byte[] origin;
  private final byte[] sessionPrefix;
  private final int endToEndPrefix;
  private long counter;
  private long paidCounter;
  private long paidNanos;
  private long debtNanos;

  /** All agents show one Origin-Host, so each thread has its own share of the End-to-End ids. */
  public RequestEncoder(Endpoint self, String hssHost, byte[] origin, RandomGenerator random) {
    this.origin = origin;
    sessionPrefix =
        (hssHost + ";" + Integer.toUnsignedString(random.nextInt()) + ";").getBytes(UTF_8);
    endToEndPrefix =
        (self.site() << 8 | (self.process() & 0xf) << 4 | self.thread() & 0xf) << COUNTER_BITS;
    counter = random.nextInt(1 << COUNTER_BITS);
    paidCounter = counter;
  }

  /** Whether a request that can wait may go now, without making an End-to-End id recur too soon. */
  public boolean hasIdsToSpare(long nowNanos) {
    long repaidNanos = Math.clamp(nowNanos - paidNanos, 0, debtNanos);
    debtNanos =
        Math.min(debtNanos - repaidNanos + (counter - paidCounter) * NANOS_AN_ID, BURST_NANOS);
    paidCounter = counter;
    paidNanos = nowNanos;
    return debtNanos < BURST_NANOS;
  }

  public MessageWriter begin(Command command, int hopByHopId, Host target) {
    return begin(command, hopByHopId, origin, target);
  }

  /** The same, in the name of another HSS. */
  public MessageWriter begin(Command command, int hopByHopId, Host hss, Host target) {
    byte[] sender =
        new MessageWriter()
            .putText(Avp.ORIGIN_HOST, hss.name())
            .putText(Avp.ORIGIN_REALM, hss.realm())
            .toBytes();
    return begin(command, hopByHopId, sender, target);
  }

  private MessageWriter begin(Command command, int hopByHopId, byte[] sender, Host target) {
    counter++;
    out.beginRequest(command, hopByHopId, endToEndPrefix | (int) counter & (1 << COUNTER_BITS) - 1);
    return DigitAvps.putNumbered(out, Avp.SESSION_ID, sessionPrefix, counter)
        .putNoStateMaintained()
        .putEncoded(sender)
        .putOctets(Avp.DESTINATION_HOST, target.nameOctets())
        .putOctets(Avp.DESTINATION_REALM, target.realmOctets());
  }
}
