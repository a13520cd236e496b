package io.kestrel.codec;

/** Eight bytes of a number that has seven bits in each, without a loop. */
final class VarLongs {
  /** In each byte, the bit which says that another follows. */
  static final long MORE = 0x8080808080808080L;

  private VarLongs() {}

  /** Takes the low 56 bits. {@link Long#expand} would be slow on many processors. */
  static long spread(long value) {
    long halves = value & 0xfffffffL | value << 4 & 0x0fffffff00000000L;
    long quarters = halves & 0x00003fff00003fffL | halves << 2 & 0x3fff00003fff0000L;
    return quarters & 0x007f007f007f007fL | quarters << 1 & 0x7f007f007f007f00L;
  }

  static long gather(long word) {
    long quarters = word & 0x007f007f007f007fL | (word & 0x7f007f007f007f00L) >>> 1;
    long halves = quarters & 0x00003fff00003fffL | (quarters & 0x3fff00003fff0000L) >>> 2;
    return halves & 0xfffffffL | (halves & 0x0fffffff00000000L) >>> 4;
  }
}
