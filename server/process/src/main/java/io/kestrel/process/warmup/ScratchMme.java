package io.kestrel.process.warmup;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import io.kestrel.protocol.Digits;
import java.util.List;
import java.util.random.RandomGenerator;

/** An MME and SMS centre in one. Each attach is an AIR, a ULR and an SRR, and then the next. */
final class ScratchMme implements Peer.Handler {
  private static final int ATTACHES_AT_ONCE = 8;
  private static final int FLOOD_AIRS = 600;

  /** Added to the number of a subscriber, it marks a request that leads to no other. */
  private static final int ALONE = WarmUp.SUBSCRIBERS;

  private static final int HOME_PLMN = 0x00f110;
  private static final int EUTRAN = 1004;
  private static final int OVER_S6A = 1 << 1;

  final Peer peer;

  private final MessageWriter out = new MessageWriter();
  private final Connection connection;
  private final String host;
  private final byte[] origin;
  private final RandomGenerator random;
  private final Runnable attached;
  private int requests;

  ScratchMme(Connection connection, String host, RandomGenerator random, Runnable attached) {
    this.connection = connection;
    this.host = host;
    this.random = random;
    this.attached = attached;
    var self =
        new LocalNode(
            host,
            ScratchCluster.REALM,
            List.of(Application.S6A, Application.S6C),
            LocalNode.DEFAULT_WATCHDOG_NANOS);
    origin = self.origin();
    peer = new Peer(connection, self, this, System::nanoTime, random);
    peer.initiate();
  }

  @Override
  public void onOpen(RemoteNode remote) {
    for (int i = 0; i < ATTACHES_AT_ONCE; i++) {
      authenticate(anybody());
    }
    for (int i = 0; i < FLOOD_AIRS; i++) {
      authenticate(ALONE + anybody());
    }
  }

  /** Sends so many AIRs, with some ULRs and SRRs, whether or not earlier ones were answered. */
  void flood(int airs) {
    for (int i = 0; i < airs && peer.isOpen() && connection.isWritable(); i++) {
      authenticate(ALONE + anybody());
      if (i % 8 == 0) {
        register(ALONE + anybody());
        route(ALONE + anybody());
      }
    }
  }

  /** Each request's Hop-by-Hop id is the number of its subscriber. */
  @Override
  public void onMessage(Message message, long arrivedNanos) {
    if (message.isRequest()) {
      send(Envelope.of(message).beginAnswer(out, Result.SUCCESS).putEncoded(origin));
    } else if (message.hopByHopId() < ALONE) {
      goOn(message);
    }
  }

  @Override
  public void onClose() {}

  private void goOn(Message message) {
    if (message.command() == Command.AUTHENTICATION_INFORMATION) {
      register(message.hopByHopId());
    } else if (message.command() == Command.UPDATE_LOCATION) {
      route(random.nextInt(8) == 0 ? anybody() : message.hopByHopId());
    } else {
      if (Result.of(message).isSuccess()) {
        attached.run();
      }
      authenticate(anybody());
    }
  }

  private int anybody() {
    return random.nextInt(WarmUp.SUBSCRIBERS);
  }

  private void authenticate(int subscriber) {
    send(
        beginS6a(Command.AUTHENTICATION_INFORMATION, subscriber)
            .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
            .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, random.nextInt(1, 6))
            .putInt32(Avp.IMMEDIATE_RESPONSE_PREFERRED, 1)
            .endGroup());
  }

  private void register(int subscriber) {
    send(
        beginS6a(Command.UPDATE_LOCATION, subscriber)
            .putInt32(Avp.RAT_TYPE, EUTRAN)
            .putInt32(Avp.ULR_FLAGS, OVER_S6A)
            .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "1")
            .putInt32(Avp.SMS_REGISTER_REQUEST, 0));
  }

  private void route(int subscriber) {
    send(
        begin(Command.SEND_ROUTING_INFO_FOR_SM, subscriber)
            .putTbcd(Avp.MSISDN, Digits.unpack(WarmUp.FIRST_MSISDN + subscriber % ALONE))
            .putTbcd(Avp.SC_ADDRESS, "2"));
  }

  private MessageWriter beginS6a(Command command, int subscriber) {
    return begin(command, subscriber)
        .putText(Avp.USER_NAME, Digits.unpack(WarmUp.FIRST_IMSI + subscriber % ALONE))
        .putInt24(Avp.VISITED_PLMN_ID, HOME_PLMN);
  }

  private MessageWriter begin(Command command, int subscriber) {
    out.beginRequest(command, subscriber, ++requests);
    if (subscriber >= ALONE && random.nextInt(64) == 0) {
      out.markRetransmitted();
    }
    return out.putText(Avp.SESSION_ID, host + ";" + requests)
        .putApplication(command.application())
        .putNoStateMaintained()
        .putEncoded(origin)
        .putText(Avp.DESTINATION_REALM, ScratchCluster.REALM);
  }

  private void send(MessageWriter message) {
    connection.send(message.end());
  }
}
