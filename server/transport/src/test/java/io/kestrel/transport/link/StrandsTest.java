package io.kestrel.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StrandsTest {
  private static final int WINDOW_BYTES = 1000;

  private final Encoder atDialler = new Encoder();
  private final Encoder atAcceptor = new Encoder();
  private final Strands dialler = new Strands(true, () -> widen = true, into(atDialler));
  private final Strands acceptor = new Strands(true, null, into(atAcceptor));
  private final List<Wire> wires = new ArrayList<>();
  private boolean widen;

  @Test
  void bothStreamsArriveInOrderWhicheverConnectionIsHeldUp() {
    for (Strands sender : List.of(acceptor, dialler)) {
      Random random = new Random(1);
      Outbox outbox = new Outbox();
      Encoder sent = new Encoder();
      if (wires.isEmpty()) {
        connect();
      }
      for (int i = 0; i < 100; i++) {
        byte[] bytes = new byte[1 + random.nextInt(5000)];
        random.nextBytes(bytes);
        outbox.add(i, new Encoder().putRaw(bytes, 0, bytes.length));
        sent.putInt(bytes.length + Short.BYTES).putShort(i).putRaw(bytes, 0, bytes.length);
      }
      while (!sender.write(outbox) || wires.stream().anyMatch(wire -> !wire.pieces.isEmpty())) {
        wires.get(random.nextInt(wires.size())).deliver();
        if (widen) {
          widen = false;
          connect();
        }
      }
      assertThat((sender.equals(dialler) ? atAcceptor : atDialler).toBytes())
          .isEqualTo(sent.toBytes());
      assertThat(sender.count()).isBetween(4, Strands.MOST);
    }
  }

  @Test
  void trafficThatFitsOneWindowUsesOneConnection() {
    connect();
    connect();
    wires.forEach(Wire::deliver);
    Outbox outbox = new Outbox();
    outbox.add(0, new Encoder().putLong(1));
    assertThat(dialler.write(outbox)).isTrue();
    assertThat(wires.stream().map(wire -> wire.pieces.size())).containsExactly(1, 0, 0, 0);
    assertThat(widen).isFalse();
  }

  @Test
  void aConnectionThatTheDiallerNeverTookOnCarriesNothingAndMayGo() {
    connect();
    var unconfirmed = new Wire(dialler);
    acceptor.add(unconfirmed);
    Outbox outbox = new Outbox();
    outbox.add(0, new Encoder().putBytes(new byte[3 * WINDOW_BYTES]));
    assertThat(acceptor.write(outbox)).isFalse();
    assertThat(unconfirmed.pieces).isEmpty();
    assertThat(acceptor.lose(unconfirmed)).isTrue();
    assertThat(acceptor.lose(wires.get(1))).isFalse();
  }

  @Test
  void aPieceThatComesTwiceIsRefused() {
    connect();
    for (long number : new long[] {0, 5}) {
      byte[] piece = new Encoder().putLong(number).putByte(1).toBytes();
      acceptor.onPiece(wires.get(1), new Decoder(piece));
      assertThatThrownBy(() -> acceptor.onPiece(wires.get(1), new Decoder(piece)))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static Consumer<Decoder> into(Encoder stream) {
    return piece -> stream.putRaw(piece.array(), piece.position(), piece.remaining());
  }

  private void connect() {
    if (dialler.count() < Strands.MOST) {
      var forth = new Wire(acceptor);
      var back = new Wire(dialler);
      forth.other = back;
      back.other = forth;
      wires.addAll(List.of(forth, back));
      acceptor.add(back);
      dialler.add(forth);
    }
  }

  /** One direction of a connection, which takes a window and holds it until it is told. */
  private static final class Wire implements Strands.Strand {
    final ArrayDeque<byte[]> pieces = new ArrayDeque<>();
    final Strands receiver;
    Wire other;
    int inFlight;

    Wire(Strands receiver) {
      this.receiver = receiver;
    }

    void deliver() {
      while (!pieces.isEmpty()) {
        receiver.onPiece(other, new Decoder(pieces.remove()));
      }
      inFlight = 0;
    }

    @Override
    public int room(boolean inWindow) {
      return inWindow ? WINDOW_BYTES - inFlight : Integer.MAX_VALUE;
    }

    @Override
    public int write(long number, Outbox outbox, int bytes) {
      inFlight += bytes;
      assertThat(inFlight).isLessThanOrEqualTo(WINDOW_BYTES);
      ByteBuf piece = Unpooled.buffer().writeLongLE(number);
      int left = outbox.moveTo(piece, bytes);
      pieces.add(ByteBufUtil.getBytes(piece));
      return left;
    }

    @Override
    public void signal(long number) {
      pieces.add(new Encoder().putLong(number).toBytes());
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }
}
