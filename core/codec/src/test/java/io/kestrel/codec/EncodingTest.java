package io.kestrel.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EncodingTest {
  @Property(tries = 200, seed = "1")
  void whatIsWrittenIsReadBack(
      @ForAll long number, @ForAll byte[] bytes, @ForAll List<Integer> list) {
    Encoder out = new Encoder(0);
    out.putLong(number)
        .putSized(inner -> inner.putBytes(bytes).putShort(0xfffe))
        .putAll(list, out::putInt)
        .putString("é");

    Decoder in = new Decoder(out.toBytes());
    assertThat(in.getLong()).isEqualTo(number);
    Decoder sized = in.getSized();
    assertThat(sized.getBytes()).isEqualTo(bytes);
    assertThat(sized.getShort()).isEqualTo(0xfffe);
    assertThat(in.getAll(Decoder::getInt)).isEqualTo(list);
    assertThat(in.getString()).isEqualTo("é");
    assertThat(in.remaining()).isZero();
  }

  @Property(tries = 200, seed = "1")
  void aNumberOfAnyWidthTakesSevenBitsAByte(@ForAll long bits, @ForAll long next) {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      long number = (bits | Long.MIN_VALUE) >>> shift;
      Encoder byBytes = new Encoder();
      for (long rest = number; rest != 0; rest >>>= 7) {
        byBytes.putByte((int) (rest & 0x7f) | (rest >>> 7 == 0 ? 0 : 0x80));
      }
      assertThat(new Encoder(0).putVarLong(number).toBytes()).isEqualTo(byBytes.toBytes());
      assertThat(new Decoder(byBytes.toBytes()).getVarLong()).isEqualTo(number);

      Decoder followed = new Decoder(byBytes.putLong(next).toBytes());
      assertThat(followed.getVarLong()).isEqualTo(number);
      assertThat(followed.getLong()).isEqualTo(next);
    }
  }

  @Test
  void aLengthBeyondTheMessageIsRefusedBeforeAnythingIsAllocated() {
    for (int length : new int[] {-1, 5, Integer.MAX_VALUE}) {
      byte[] bytes = new Encoder().putInt(length).putInt(0).toBytes();
      assertThatThrownBy(() -> new Decoder(bytes).getBytes())
          .isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> new Decoder(bytes).getAll(Decoder::getByte))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aTranslatedTimeIsNeverLate() {
    long peerAhead = 5000;
    PeerClock clock = new PeerClock();
    clock.observe(100 + peerAhead, 130);
    assertThat(clock.toPeer(200)).isEqualTo(200 + peerAhead - 30);
  }
}
