package io.kestrel.agent;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The far end of a connection to the agent. */
final class TestPeer implements Connection {
  final String host;
  final ArrayDeque<Message> inbox = new ArrayDeque<>();
  final Connection.Listener agent;
  String originHost;
  String originRealm = Rig.REALM;
  String destinationRealm = Rig.REALM;
  List<String> certified = List.of();
  List<byte[]> addresses = List.of();
  boolean tls;
  boolean writable = true;
  boolean behind;
  long queuedBytes;
  boolean isKeptRead;
  boolean delivers = true;
  boolean closed;
  boolean isReadInFull;
  int lastId;
  long deadlineNanos;
  Consumer<Message> ifLate;
  private final Rig rig;

  TestPeer(Rig rig, String host, Function<Connection, Connection.Listener> opened) {
    this.rig = rig;
    this.host = host;
    originHost = host;
    agent = opened.apply(this);
  }

  MessageWriter base(Command command) {
    lastId++;
    return origin(new MessageWriter().beginRequest(command, lastId, lastId));
  }

  MessageWriter cer() {
    return base(Command.CAPABILITIES_EXCHANGE)
        .putAddress(Avp.HOST_IP_ADDRESS, new byte[4])
        .putInt32(Avp.VENDOR_ID, 0)
        .putText(Avp.PRODUCT_NAME, "test");
  }

  /** Its Session-Id comes late, as some relays send it. */
  MessageWriter request(Command command) {
    return base(command)
        .putText(Avp.SESSION_ID, "session;" + lastId)
        .putNoStateMaintained()
        .putText(Avp.DESTINATION_REALM, destinationRealm);
  }

  MessageWriter request(Command command, String imsi) {
    return request(command).putText(Avp.USER_NAME, imsi);
  }

  MessageWriter air(String imsi) {
    return request(Command.AUTHENTICATION_INFORMATION, imsi)
        .putInt24(Avp.VISITED_PLMN_ID, 0x00f110);
  }

  MessageWriter ulr(String imsi) {
    return ulr(imsi, 0x00f110, 1004, 0x22);
  }

  MessageWriter ulr(String imsi, int plmn, int ratType, int flags) {
    return request(Command.UPDATE_LOCATION, imsi)
        .putInt32(Avp.RAT_TYPE, ratType)
        .putInt32(Avp.ULR_FLAGS, flags)
        .putInt24(Avp.VISITED_PLMN_ID, plmn);
  }

  MessageWriter answer(Message request, Result result) {
    return origin(Envelope.of(request).beginAnswer(new MessageWriter(), result));
  }

  void write(MessageWriter message) {
    write(message.end().toBytes(), rig.nowNanos);
  }

  void write(byte[] message, long arrivedNanos) {
    agent.onMessage(new Message().wrap(message, 0), arrivedNanos);
  }

  /** All arrive in one read. */
  void writeTogether(List<byte[]> messages) {
    var stream = new ByteArrayOutputStream();
    messages.forEach(stream::writeBytes);
    byte[] bytes = stream.toByteArray();
    var view = new Message();
    for (int at = 0; at < bytes.length; at = view.offset() + view.length()) {
      agent.onMessage(view.wrap(bytes, at, bytes.length), rig.nowNanos);
    }
  }

  Message read() {
    return inbox.remove();
  }

  Result result() {
    return Result.of(read());
  }

  static MessageWriter withFeatures(MessageWriter out, int vendor, int listId, int list) {
    return out.beginGroup(Avp.SUPPORTED_FEATURES)
        .putInt32(Avp.VENDOR_ID, vendor)
        .putInt32(Avp.FEATURE_LIST_ID, listId)
        .putInt32(Avp.FEATURE_LIST, list)
        .endGroup();
  }

  /** The first AVP along a path of groups. */
  static AvpReader at(Message message, Avp... path) {
    AvpReader avps = message.avps().require(path[0]);
    for (int i = 1; i < path.length; i++) {
      avps = avps.group().require(path[i]);
    }
    return avps;
  }

  /** The data of every such AVP, in hex. */
  static List<String> all(AvpReader avps, Avp avp) {
    List<String> found = new ArrayList<>();
    while (avps.find(avp)) {
      found.add(HexFormat.of().formatHex(avps.octets()));
    }
    return found;
  }

  private MessageWriter origin(MessageWriter out) {
    return out.putText(Avp.ORIGIN_HOST, originHost).putText(Avp.ORIGIN_REALM, originRealm);
  }

  @Override
  public byte[] localAddress() {
    return new byte[] {127, 0, 0, 1};
  }

  @Override
  public List<byte[]> remoteAddresses() {
    return addresses;
  }

  @Override
  public boolean isTls() {
    return tls || !certified.isEmpty();
  }

  @Override
  public List<String> certifiedNames() {
    return certified;
  }

  @Override
  public void send(MessageWriter sent) {
    Message message = new Message().wrap(sent.toBytes(), 0);
    if (message.length() != sent.length() || sent.length() % 4 != 0) {
      throw new AssertionError("the agent sent a message of the wrong length");
    }
    if (!closed) {
      inbox.add(message);
    }
  }

  @Override
  public void sendBy(MessageWriter sent, long deadlineNanos, Consumer<Message> ifLate) {
    this.deadlineNanos = deadlineNanos;
    this.ifLate = ifLate;
    send(sent);
  }

  @Override
  public boolean hasDelivered(long position) {
    return delivers;
  }

  @Override
  public void readInFull() {
    isReadInFull = true;
  }

  @Override
  public void keepReading(boolean on) {
    isKeptRead = on;
  }

  @Override
  public boolean isBehind() {
    return behind;
  }

  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public void reset() {
    closed = true;
  }
}
