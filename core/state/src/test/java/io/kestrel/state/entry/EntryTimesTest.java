package io.kestrel.state.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.state.Entries;
import io.kestrel.state.Logged;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

public class EntryTimesTest {

  @Test
  void anIndexComesBackExactlyOrWhenFarOffALittleLower() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      long arrival = random.nextLong(1L << random.nextInt(1, 40));
      long index = Math.max(0, arrival + random.nextLong(-1L << i % 38, 1L << i % 38));
      byte[] entry = EntryTimes.reserve(new Encoder(), 0, 0).toBytes();
      new EntryTimes(arrival, false, index, index, index, 0).writeInto(entry, 0);
      var read = new Applying();
      EntryTimes.read(new Decoder(entry), read);
      long distance = Math.abs(arrival - index);
      long lowest = distance < 4_000_000 ? index : distance < 4_000_000_000L ? index - 1023 : 0;
      assertThat(read.quietIndex()).isBetween(Math.max(0, lowest), index);
      assertThat(read.retransmissionIndex()).isEqualTo(read.quietIndex());
      assertThat(read.expiredIndex()).isEqualTo(read.quietIndex());
    }
  }

  @Test
  void whatTheProposerKnewOutlastsTwoOwners() {
    byte[] entry = EntryTimes.reserve(new Encoder(), 0, 9_000_500).toBytes();
    new EntryTimes(9_000_000, false, 5, 6).writeInto(entry, 0);
    new EntryTimes(9_000_100, true, 7, 8).writeInto(entry, 0);
    var read = new Applying();
    EntryTimes.read(new Decoder(entry), read);
    assertThat(read.arrivalIndex()).isEqualTo(9_000_100);
    assertThat(read.retransmissionIndex()).isEqualTo(9_000_500);
  }

  @Test
  void bothLayoutsAreSkippedWhole() {
    byte[] entry = Logged.proposal(new Command.Sweep());
    new EntryTimes(1, false, 1, 1).writeInto(entry, 0);
    for (byte[] each : List.of(entry, Logged.earlierEntry(1, true, true, new Command.Sweep()))) {
      var in = new Decoder(each);
      EntryTimes.skip(in);
      assertThat(Entries.read(in, Entries.readLevel(in))).isEqualTo(new Command.Sweep());
    }
  }
}
