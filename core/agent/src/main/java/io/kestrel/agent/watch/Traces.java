package io.kestrel.agent.watch;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Digits;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Copies the messages of chosen subscribers for a limited time, with the vectors masked. */
public final class Traces {
  private static final int MAX_TRACES = 8;
  private static final int MAX_MESSAGES = 10_000;

  /** Every secret is an OctetString, as is any AVP that we do not know. Only these are shown. */
  private static final EnumSet<Avp> HARMLESS_OCTETS =
      EnumSet.of(
          Avp.CLASS,
          Avp.PROXY_STATE,
          Avp.MIP6_HOME_LINK_PREFIX,
          Avp.VISITED_NETWORK_IDENTIFIER,
          Avp.CX_USER_DATA,
          Avp.MSISDN,
          Avp.SH_USER_DATA,
          Avp.SERVICE_INDICATION,
          Avp.VISITED_PLMN_ID,
          Avp.STN_SR,
          Avp.REGIONAL_SUBSCRIPTION_ZONE_CODE,
          Avp.MEID,
          Avp.TS_CODE,
          Avp.SGSN_NUMBER,
          Avp.E_UTRAN_CELL_GLOBAL_IDENTITY,
          Avp.TRACKING_AREA_IDENTITY,
          Avp.MME_NUMBER_FOR_MT_SMS,
          Avp.RESET_ID,
          Avp.EDRX_CYCLE_LENGTH_VALUE,
          Avp.LMSI,
          Avp.MSC_NUMBER,
          Avp.GMLC_NUMBER,
          Avp.IP_SM_GW_NUMBER,
          Avp.FRAMED_IP_ADDRESS,
          Avp.FRAMED_IPV6_PREFIX,
          Avp.SC_ADDRESS,
          Avp.SM_RP_SMEA);

  /** One whole message, to or from a peer: of Diameter, or one of 5G as the text of HTTP/1.1. */
  public record Traced(
      long wallMillis, String peer, boolean inbound, byte[] message, boolean http) {}

  private static final class Trace {
    final long imsi;
    final long msisdn;
    final long untilNanos;
    final Consumer<Traced> sink;
    int messages;

    Trace(long imsi, long msisdn, long untilNanos, Consumer<Traced> sink) {
      this.imsi = imsi;
      this.msisdn = msisdn;
      this.untilNanos = untilNanos;
      this.sink = sink;
    }

    boolean covers(long subscriber) {
      return subscriber != Digits.NONE && (subscriber == imsi || subscriber == msisdn);
    }
  }

  private final ArrayDeque<Trace> traces = new ArrayDeque<>();
  private final LongSupplier wallMillis;

  public Traces(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** Starts a trace. If there are too many, the oldest ends. */
  public void start(long imsi, long msisdn, long untilNanos, Consumer<Traced> sink) {
    if (traces.size() == MAX_TRACES) {
      traces.removeFirst();
    }
    traces.addLast(new Trace(imsi, msisdn, untilNanos, sink));
  }

  public void poll(long nowNanos) {
    traces.removeIf(trace -> nowNanos - trace.untilNanos >= 0);
  }

  public boolean areOn() {
    return !traces.isEmpty();
  }

  /** Offers a message about an IMSI or MSISDN. */
  public void offer(long subscriber, String peer, boolean inbound, byte[] bytes, int offset) {
    if (traces.isEmpty()) {
      return;
    }
    offer(
        subscriber,
        () -> {
          Message message = new Message().wrap(new Message().wrap(bytes, offset).copy(), 0);
          mask(message.avps(), Message.HEADER_BYTES, message.length());
          return new Traced(wallMillis.getAsLong(), peer, inbound, message.bytes(), false);
        });
  }

  /** Offers a message of 5G, whose secrets the caller has masked. */
  public void offerHttp(
      long imsi, String peer, boolean inbound, long agoNanos, Supplier<byte[]> text) {
    offer(
        imsi,
        () ->
            new Traced(
                wallMillis.getAsLong() - agoNanos / 1_000_000, peer, inbound, text.get(), true));
  }

  private void offer(long subscriber, Supplier<Traced> copy) {
    for (Trace trace : traces) {
      if (trace.covers(subscriber) && trace.messages < MAX_MESSAGES) {
        trace.messages++;
        trace.sink.accept(copy.get());
      }
    }
  }

  private static void mask(AvpReader avps, int start, int end) {
    try {
      while (avps.next()) {
        int dataEnd = avps.dataOffset() + avps.dataLength();
        if (avps.avp().isOctetString() && !HARMLESS_OCTETS.contains(avps.avp())) {
          Arrays.fill(avps.array(), avps.dataOffset(), dataEnd, (byte) 0);
        } else if (avps.avp().isGrouped()) {
          mask(avps.group(), avps.dataOffset(), dataEnd);
        }
      }
    } catch (DiameterException unreadable) {
      // Nobody can say where the secrets are.
      Arrays.fill(avps.array(), start, end, (byte) 0);
    }
  }
}
