package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;

/** Each record of the write-ahead log starts with its partition and one of these. */
enum RecordKind {
  /** An empty replica begins, in place of any earlier one. */
  CREATE,
  DROP,
  REPLICA,
  LANE,
  /** Has no effect. */
  FILLER;

  private static final RecordKind[] ALL = values();

  static RecordKind decode(Decoder in) {
    return in.getEnum(ALL);
  }

  Encodable of(int partition, Encodable body) {
    return out -> out.putShort(partition).putEnum(this).put(body);
  }
}
