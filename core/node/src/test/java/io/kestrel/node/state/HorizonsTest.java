package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HorizonsTest {
  /** An entry as formats 1 to 4 had it, whose three indexes are the same. */
  static byte[] earlierEntry(long index, boolean stale, boolean guardsReports, Command command) {
    return new Encoder()
        .putLong(index)
        .putByte((stale ? 1 : 0) | (guardsReports ? 2 : 0))
        .putLong(index)
        .putLong(index)
        .put(command)
        .toBytes();
  }

  @Test
  void anIndexComesBackExactlyOrWhenFarOffALittleLower() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      long arrival = random.nextLong(1L << random.nextInt(1, 40));
      long index = Math.max(0, arrival + random.nextLong(-1L << i % 38, 1L << i % 38));
      byte[] entry = Horizons.reserve(new Encoder(), 0, 0).toBytes();
      new Horizons(arrival, false, index, index, index, true, true, true, 0).writeInto(entry, 0);
      Horizons read = Horizons.decode(new Decoder(entry));
      long distance = Math.abs(arrival - index);
      long lowest = distance < 4_000_000 ? index : distance < 4_000_000_000L ? index - 1023 : 0;
      assertThat(read.quietIndex()).isBetween(Math.max(0, lowest), index);
      assertThat(read.retransmissionIndex()).isEqualTo(read.quietIndex());
      assertThat(read.expiredIndex()).isEqualTo(read.quietIndex());
    }
  }

  @Test
  void whatTheProposerKnewOutlastsTwoOwners() {
    byte[] entry = Horizons.reserve(new Encoder(), 0, 9_000_500).toBytes();
    new Horizons(9_000_000, false, 5, 6).writeInto(entry, 0);
    new Horizons(9_000_100, true, 7, 8).writeInto(entry, 0);
    Horizons read = Horizons.decode(new Decoder(entry));
    assertThat(read.arrivalIndex()).isEqualTo(9_000_100);
    assertThat(read.retransmissionIndex()).isEqualTo(9_000_500);
  }

  @Test
  void bothLayoutsAreSkippedWhole() {
    byte[] entry = Horizons.reserve(new Encoder(), 0, 0).put(new Command.Sweep()).toBytes();
    new Horizons(1, false, 1, 1).writeInto(entry, 0);
    for (byte[] each : List.of(entry, earlierEntry(1, true, true, new Command.Sweep()))) {
      var in = new Decoder(each);
      Horizons.skip(in);
      assertThat(Command.decode(in)).isEqualTo(new Command.Sweep());
    }
  }
}
