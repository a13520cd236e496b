package io.kestrel.agent.messages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Writes the requests that the HSS sends. Each result is valid until the next call. */
public final class RequestEncoder {
  private static final int MME_UPDATE_PROCEDURE = 0;
  private static final int SUBSCRIPTION_WITHDRAWAL = 2;
  private static final int CLR_OVER_S6A = 1;
  private static final int REATTACH_REQUIRED = 1 << 1;
  private static final int REMOVE_SMS_REGISTRATION = 1 << 6;
  private static final int COUNTER_BITS = 22;

  /** With these, 4 minutes (RFC 6733 3) use three quarters of the ids. The rest are for cancels. */
  private static final long NANOS_AN_ID = 80_000;

  private static final long BURST_NANOS = 10_000_000_000L;

  private final MessageWriter out = new MessageWriter();
  private final byte[] origin;
  private final SubscriptionEncoder subscriptions;
  private final byte[] sessionPrefix;
  private final int endToEndPrefix;
  private long counter;
  private long paidCounter;
  private long paidNanos;
  private long debtNanos;

  /** All agents show one Origin-Host, so each thread has its own share of the End-to-End ids. */
  public RequestEncoder(
      Endpoint self,
      String hssHost,
      byte[] origin,
      SubscriptionEncoder subscriptions,
      RandomGenerator random) {
    this.origin = origin;
    this.subscriptions = subscriptions;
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

  public MessageWriter cancelLocation(int hopByHopId, Host mme, long imsi, Notice.Cancel cancel) {
    return begin(Command.CANCEL_LOCATION, hopByHopId, mme, imsi)
        .putInt32(
            Avp.CANCELLATION_TYPE,
            cancel.withdrawal() ? SUBSCRIPTION_WITHDRAWAL : MME_UPDATE_PROCEDURE)
        .putInt32(Avp.CLR_FLAGS, CLR_OVER_S6A | (cancel.reattach() ? REATTACH_REQUIRED : 0))
        .end();
  }

  public MessageWriter insertData(int hopByHopId, Host mme, long imsi, Notice.Update update) {
    begin(Command.INSERT_SUBSCRIBER_DATA, hopByHopId, mme, imsi);
    out.putEncoded(Features.OURS);
    if (update.withdrawsSms()) {
      out.putInt32(Avp.IDR_FLAGS, REMOVE_SMS_REGISTRATION);
    }
    subscriptions.put(out, update.subscription());
    return out.end();
  }

  public MessageWriter deleteData(int hopByHopId, Host mme, long imsi, Notice.Update update) {
    begin(Command.DELETE_SUBSCRIBER_DATA, hopByHopId, mme, imsi)
        .putEncoded(Features.OURS)
        .putInt32(Avp.DSR_FLAGS, update.withdrawn());
    update.withdrawnContexts().forEach(context -> out.putInt32(Avp.CONTEXT_IDENTIFIER, context));
    // TS 29.272 7.3.25: only the services that are named are withdrawn.
    if (update.withdrawsSms()) {
      out.putEncoded(SubscriptionEncoder.smsCodes(update.subscription()));
    }
    return out.end();
  }

  public MessageWriter alert(int hopByHopId, Host centre, long imsi, Notice.Alert alert) {
    begin(Command.ALERT_SERVICE_CENTRE, hopByHopId, centre)
        .putTbcd(Avp.SC_ADDRESS, Digits.unpack(alert.centreAddress()))
        .beginGroup(Avp.USER_IDENTIFIER);
    if (alert.msisdn() == Digits.NONE) {
      out.putText(Avp.USER_NAME, Digits.unpack(imsi));
    } else {
      out.putTbcd(Avp.MSISDN, Digits.unpack(alert.msisdn()));
    }
    return out.endGroup().end();
  }

  /** With no prefixes, it covers all subscribers whose ULA came from this HSS; null means us. */
  public MessageWriter reset(
      int hopByHopId, @Nullable Host hss, Host mme, List<String> imsiPrefixes) {
    byte[] sender =
        hss == null
            ? origin
            : new MessageWriter()
                .putText(Avp.ORIGIN_HOST, hss.name())
                .putText(Avp.ORIGIN_REALM, hss.realm())
                .toBytes();
    begin(Command.RESET, hopByHopId, sender, mme);
    imsiPrefixes.forEach(prefix -> out.putText(Avp.USER_ID, prefix));
    return out.end();
  }

  private MessageWriter begin(Command command, int hopByHopId, Host mme, long imsi) {
    return DigitAvps.putText(begin(command, hopByHopId, mme), Avp.USER_NAME, imsi);
  }

  private MessageWriter begin(Command command, int hopByHopId, Host target) {
    return begin(command, hopByHopId, origin, target);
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
