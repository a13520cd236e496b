package io.kestrel.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StrandsTest {
  private static final int WINDOW_BYTES = 1000;
  private static final long PATIENCE_NANOS = 100;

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
        outbox.add(i, new Encoder().putRaw(bytes, 0, bytes.length), true);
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
    outbox.add(0, new Encoder().putLong(1), true);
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
    outbox.add(0, new Encoder().putBytes(new byte[3 * WINDOW_BYTES]), true);
    assertThat(acceptor.write(outbox)).isFalse();
    assertThat(unconfirmed.pieces).isEmpty();
    assertThat(acceptor.lose(unconfirmed)).isTrue();
    assertThat(acceptor.lose(wires.get(1))).isFalse();
  }

  @Test
  void whatAStalledConnectionHoldsComesOnAnotherAndOnlyOnce() {
    connect();
    connect();
    connect();
    wires.forEach(Wire::deliver);
    Outbox outbox = new Outbox();
    outbox.add(0, new Encoder().putBytes(new byte[WINDOW_BYTES]), true);
    int size = outbox.size();
    assertThat(dialler.write(outbox)).isTrue();
    List<Wire> others = wires.subList(1, wires.size());
    others.forEach(Wire::deliver);
    for (long now : new long[] {PATIENCE_NANOS - 1, PATIENCE_NANOS}) {
      assertThat(atAcceptor.size()).isZero();
      acceptor.mend(now);
      others.forEach(Wire::deliver);
      others.forEach(Wire::deliver);
    }
    assertThat(atAcceptor.size()).isEqualTo(size);
    wires.getFirst().deliver();
    assertThat(atAcceptor.size()).isEqualTo(size);
  }

  @Test
  void aPieceThatHasBeenWrittenOverIsNotSentAgain() {
    var sent = new SentPieces(7);
    Random random = new Random(1);
    List<byte[]> pieces = new ArrayList<>();
    for (int i = 0; i < 6000; i++) {
      byte[] piece = new byte[random.nextInt(i < 3000 ? 100 : Strands.PIECE_BYTES / 8)];
      random.nextBytes(piece);
      pieces.add(piece);
      sent.add(piece, piece.length);
      int earlier = Math.max(0, i - random.nextInt(3000));
      Decoder kept = sent.get(7 + earlier);
      if (kept != null || i - earlier < 200) {
        assertThat(kept.getRaw(kept.remaining())).isEqualTo(pieces.get(earlier));
      }
    }
    assertThat(sent.get(6)).isNull();
    assertThat(sent.get(7 + pieces.size())).isNull();
  }

  @Test
  void aPieceFromFarAheadIsRefused() {
    connect();
    byte[] piece = new Encoder().putLong(Long.MAX_VALUE).toBytes();
    assertThatThrownBy(() -> acceptor.onPiece(wires.get(1), new Decoder(piece), 0))
        .isInstanceOf(MalformedException.class);
  }

  private static Reassembly into(Encoder stream) {
    return new Reassembly(
        piece -> stream.putRaw(piece.array(), piece.position(), piece.remaining()), PATIENCE_NANOS);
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
        receiver.onPiece(other, new Decoder(pieces.remove()), 0);
      }
      inFlight = 0;
    }

    @Override
    public int room(boolean inWindow) {
      return inWindow ? WINDOW_BYTES - inFlight : Integer.MAX_VALUE;
    }

    @Override
    public void write(long number, byte[] bytes, int offset, int length) {
      inFlight += length;
      assertThat(inFlight).isLessThanOrEqualTo(WINDOW_BYTES);
      pieces.add(new Encoder().putLong(number).putRaw(bytes, offset, length).toBytes());
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }
}
