package io.kestrel.node.lane;

import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Issuers;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.GivenInds;
import io.kestrel.store.Memory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneTest implements LaneDisk {
  private final Encoder disk = new Encoder();
  private final Lane lane = newLane();

  @Override
  public void keep(Encodable record) {
    disk.put(record);
  }

  @Override
  public void write(Encodable record, Runnable durable) {
    throw new AssertionError();
  }

  @Test
  void aTableOfAnySizeIsOfferedInPiecesThatFitAMessage() {
    Encoder out = new Encoder();
    // The ids have wrapped round, so the one that was given last is not the highest.
    for (int i = 100; i < 100 + 8191; i++) {
      out.put(new LaneRecord.MmeId(i % 8191 + 1, i));
    }
    for (int i = 0; i < 2 * 700_000; i++) {
      out.put(new LaneRecord.Slots(i / 2, i % 2, 8, 0));
    }
    byte[] records = out.put(new LaneRecord.Epoch(40, 3)).toBytes();
    lane.takeOver(records);
    assertThat(disk.toBytes()).isEqualTo(records);
    assertThat(lane.isOpen()).isFalse();

    List<byte[]> pieces = piecesOf(lane.table());
    assertThat(pieces).allMatch(piece -> piece.length < Link.MAX_MESSAGE_BYTES / 2);
    Lane successor = newLane();
    pieces.forEach(successor::takeOver);
    assertThat(piecesOf(successor.table())).containsExactlyElementsOf(pieces);
    assertThat(slotsIn(pieces)).isEqualTo(2 * 700_000);
  }

  @Test
  void aTableOutlivesItsLane() {
    lane.takeOver(Encoder.bytesOf(new LaneRecord.Slots(5, 1, 8, 0)));
    OfferedTable table = lane.table();
    lane.close();

    assertThat(slotsIn(piecesOf(table))).isOne();
    assertThat(lane.bytes()).isZero();
  }

  private static List<byte[]> piecesOf(OfferedTable table) {
    try (table) {
      return IntStream.range(0, table.pieces()).mapToObj(table::piece).toList();
    }
  }

  private static int slotsIn(List<byte[]> pieces) {
    int count = 0;
    for (byte[] piece : pieces) {
      for (var in = new Decoder(piece); in.remaining() > 0; ) {
        count += LaneRecord.decode(in) instanceof LaneRecord.Slots ? 1 : 0;
      }
    }
    return count;
  }

  private Lane newLane() {
    return new Lane(
        new Context(new Endpoint(NODE, 0, 1, 0), Timings.DEFAULT, new SplittableRandom(1)),
        new Memory(),
        this,
        IntStream::empty,
        () -> new GivenInds(new Memory()),
        false);
  }

  @Test
  void aKeptLaneLapsesOnceTheLogHasAnotherEpoch() {
    var epochs = new Epochs(new Epochs.Rules(32, 16));
    assertThat(lane.hasLapsed(epochs)).isFalse();
    lane.keep(epochs);
    assertThat(lane.isKept(epochs)).isTrue();

    epochs.report(new Command.ReportEpoch(0, 17, 1, Issuers.UNKNOWN));

    assertThat(lane.hasLapsed(epochs)).isTrue();
  }
}
