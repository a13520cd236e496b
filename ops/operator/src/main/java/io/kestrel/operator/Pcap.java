package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.api.Trace;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Writes messages as Wireshark's exported PDUs, in the order of their times. The addresses are made
 * up: 10.0.0.n is the nth agent, and each peer has one from 10.1.0.1 up.
 */
final class Pcap {
  private static final int MAGIC = 0xa1b2c3d4;
  private static final int VERSION_2_4 = 0x0002_0004;
  private static final int SNAP_BYTES = 1 << 18;
  private static final int LINKTYPE_WIRESHARK_UPPER_PDU = 252;
  private static final short TAG_DISSECTOR = 12;
  private static final short TAG_IPV4_SOURCE = 20;
  private static final short TAG_IPV4_DESTINATION = 21;
  private static final int TAGS_BYTES = 32;
  private static final byte[] DIAMETER = "diameter".getBytes(US_ASCII);
  private static final byte[] HTTP = Arrays.copyOf("http".getBytes(US_ASCII), DIAMETER.length);
  private static final int FIRST_AGENT = 0x0a00_0001;
  private static final int FIRST_PEER = 0x0a01_0001;

  private record Packet(int agent, Trace.Message message) {}

  private Pcap() {}

  static void write(List<List<Trace.Message>> byAgent, OutputStream target) throws IOException {
    List<Packet> packets =
        IntStream.range(0, byAgent.size())
            .boxed()
            .flatMap(agent ->
                byAgent.get(agent).stream()
                    .map(message -> new Packet(FIRST_AGENT + agent, message)))
            .sorted(Comparator.comparingLong(packet -> packet.message.epochMillis()))
            .toList();
    var out = new DataOutputStream(target);
    out.writeInt(MAGIC);
    out.writeInt(VERSION_2_4);
    out.writeLong(0);
    out.writeInt(SNAP_BYTES);
    out.writeInt(LINKTYPE_WIRESHARK_UPPER_PDU);
    Map<String, Integer> peers = new HashMap<>();
    for (Packet packet : packets) {
      Trace.Message message = packet.message;
      int peer = peers.computeIfAbsent(message.peer(), _ -> FIRST_PEER + peers.size());
      boolean isHttp = message.http().length > 0;
      byte[] bytes = isHttp ? message.http() : message.diameter();
      int length = TAGS_BYTES + bytes.length;
      out.writeInt((int) (message.epochMillis() / 1000));
      out.writeInt((int) (message.epochMillis() % 1000 * 1000));
      out.writeInt(length);
      out.writeInt(length);
      // Each tag has its length before its value, and a tag of zeros ends them.
      out.write(
          ByteBuffer.allocate(TAGS_BYTES)
              .putShort(TAG_DISSECTOR)
              .putShort((short) DIAMETER.length)
              .put(isHttp ? HTTP : DIAMETER)
              .putShort(TAG_IPV4_SOURCE)
              .putShort((short) Integer.BYTES)
              .putInt(message.inbound() ? peer : packet.agent)
              .putShort(TAG_IPV4_DESTINATION)
              .putShort((short) Integer.BYTES)
              .putInt(message.inbound() ? packet.agent : peer)
              .array());
      out.write(bytes);
    }
  }
}
