package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The requests by which a reader follows a partition's changes. They need level 7. */
public sealed interface Feed extends Request.Partitioned {
  /** The partition whose copy of the catalogue speaks for all. */
  int CATALOGUE_PARTITION = 0;

  /** What a reader wants. */
  enum Scope {
    /** Subscribers without their keys, and the catalogue. */
    PROVISIONING,
    /** Those, and each registration that names another device than the last. */
    DEVICES,
    /** Those, and every other change of a registration. */
    REGISTRATIONS,
    /** A {@link FeedEvent.Row} or a {@link FeedEvent.Location} for each change, and no other. */
    BACKUP
  }

  Scope scope();

  /**
   * Answered with {@link Changes}.
   *
   * @param onlyRows whether a backup does without {@link FeedEvent.Location}s; it needs level 10
   */
  record Read(int partition, Scope scope, FeedPosition from, boolean onlyRows) implements Feed {
    private static final int ONLY_ROWS = 1;

    public Read(int partition, Scope scope, FeedPosition from) {
      this(partition, scope, from, false);
    }

    @Override
    public Operation operation() {
      return Operation.READ_CHANGES;
    }

    static Read decode(Decoder in) {
      return new Read(
          in.getShort(),
          in.getEnum(Scope.values()),
          FeedPosition.decode(in),
          in.getAdded(ONLY_ROWS, 0) != 0);
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putEnum(scope).put(from);
      out.putAdded(ONLY_ROWS, onlyRows ? 1 : 0, 0);
    }
  }

  /**
   * Has a replica keep events for a reader that may turn to it. Answered with {@link Answer.Done}.
   */
  record Watch(int partition, Scope scope) implements Feed {
    @Override
    public Operation operation() {
      return Operation.WATCH_CHANGES;
    }

    static Watch decode(Decoder in) {
      return new Watch(in.getShort(), in.getEnum(Scope.values()));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putShort(partition).putEnum(scope);
    }
  }

  /**
   * Some of the changes after a position.
   *
   * @param more false if the reader now has all that was acknowledged before it asked
   * @param reset whether the position is of another history, so that the reader must begin again
   * @param missed whether states take the place of events that the replica no longer has
   * @param scannedRows how many rows it took a look at
   * @param nowNanos by the clock of the events' times
   * @param boundSeq that of a subscriber with offset 0; every bound rises with it
   * @param surcharge none from a node of release 0.8.0
   * @param announced what a restore may raise the surcharge to, with no further notice
   * @param swapping whether an entry since the position may have been a step of a SIM swap
   */
  record Changes(
      FeedPosition next,
      boolean more,
      boolean reset,
      boolean missed,
      int scannedRows,
      long nowNanos,
      long boundSeq,
      long catalogueDigest,
      byte[] records,
      Surcharge surcharge,
      Surcharge announced,
      boolean swapping,
      Level level,
      Withheld withheld)
      implements Answer.OfFeed {
    static final int TAG = 90;
    private static final int SURCHARGE = 1;
    private static final int TOTAL_SURCHARGE = 2;
    private static final int ANNOUNCED = 3;
    private static final int TOTAL_ANNOUNCED = 4;
    private static final int NO_SWAP = 5;
    private static final int LEVEL = 6;

    /** Decodes them, which is no work for a thread that serves Diameter. */
    public List<FeedEvent.Dated> events() {
      return events(_ -> true);
    }

    public List<FeedEvent.Dated> events(Predicate<FeedEvent.Kind> wanted) {
      List<FeedEvent.Dated> events = new ArrayList<>();
      for (var record = new FeedRecord(records); record.exists(); record.advance()) {
        if (wanted.test(record.kind())) {
          events.add(record.decode());
        }
      }
      return events;
    }

    static Changes decode(Decoder in) {
      return new Changes(
          FeedPosition.decode(in),
          in.getBoolean(),
          in.getBoolean(),
          in.getBoolean(),
          in.getInt(),
          in.getLong(),
          in.getLong(),
          in.getLong(),
          in.getBytes(),
          new Surcharge(in.getAdded(SURCHARGE, 0), in.getAdded(TOTAL_SURCHARGE, 0)),
          new Surcharge(in.getAdded(ANNOUNCED, 0), in.getAdded(TOTAL_ANNOUNCED, 0)),
          in.getAdded(NO_SWAP, 0) == 0,
          Level.of((int) in.getAdded(LEVEL, Level.V8.number())),
          Withheld.addedTo(in));
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).put(next).putBoolean(more).putBoolean(reset).putBoolean(missed);
      out.putInt(scannedRows).putLong(nowNanos).putLong(boundSeq).putLong(catalogueDigest);
      out.putBytes(records);
      out.putAdded(SURCHARGE, surcharge.seqs(), 0)
          .putAdded(TOTAL_SURCHARGE, surcharge.totalSeqs(), 0)
          .putAdded(ANNOUNCED, announced.seqs(), 0)
          .putAdded(TOTAL_ANNOUNCED, announced.totalSeqs(), 0)
          .putAdded(NO_SWAP, swapping ? 0 : 1, 0)
          .putAdded(LEVEL, level.number(), Level.V8.number());
      withheld.addTo(out);
    }
  }
}
