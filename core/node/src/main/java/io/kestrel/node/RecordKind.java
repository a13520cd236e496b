package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.node.disk.GroupCommit;

/** Each record of the write-ahead log starts with its partition and one of these. */
enum RecordKind {
  /** An empty replica begins, in place of any earlier one. */
  CREATE,
  DROP,
  REPLICA,
  LANE,
  /** Has no effect. */
  FILLER,
  /** A copy that was handed over is now the site's replica. From level 7 on. */
  WAKE,
  /** A standby has every record, and becomes an heir. From level 7 on. */
  INHERIT,
  /** A superseded replica stays as a dormant copy. From level 8 on. */
  RETIRE,
  /** A dormant copy begins to ask for the replica's place. From level 8 on. */
  ROUSE;

  private static final RecordKind[] ALL = values();

  static RecordKind decode(Decoder in) {
    return in.getEnum(ALL);
  }

  void write(int partition, Encodable body, GroupCommit log) {
    Encoder out = log.records();
    body.encode(begin(partition, out));
    out.endFrame();
  }

  /** Writes a record's head, which {@link Encoder#endFrame} ends. */
  Encoder begin(int partition, Encoder out) {
    return out.beginFrame().putShort(partition).putEnum(this);
  }
}
