package io.kestrel.backup;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where each partition stood when a backup read its rows.
 *
 * <p>A bound means something only beside its partition's total surcharge at that moment. The
 * difference is the row's <i>net SEQ</i>, which no restore and no waiver changes. See
 * journal/one-rule-for-restored-sqns.md.
 */
public record Baselines(List<Baseline> partitions) implements Encodable {
  /** A bound's remainder by this is the mark by which its cluster knows it. */
  public static final long MARK_SEQS = 1 << 16;

  /**
   * One partition's.
   *
   * @param boundSeq as in {@link Feed.Changes}, or 0 if it is unknown
   * @param announced as in {@link Feed.Changes}
   */
  public record Baseline(Surcharge surcharge, long boundSeq, Surcharge announced) {
    public Baseline(Surcharge surcharge, long boundSeq) {
      this(surcharge, boundSeq, Surcharge.NONE);
    }
  }

  public static Baselines ofSurcharges(List<Surcharge> each) {
    return new Baselines(each.stream().map(surcharge -> new Baseline(surcharge, 0)).toList());
  }

  public static Baselines ofAnswers(List<Feed.Changes> each) {
    return new Baselines(
        each.stream()
            .map(answer -> new Baseline(answer.surcharge(), answer.boundSeq(), answer.announced()))
            .toList());
  }

  public Baseline of(long imsi) {
    return partitions.get(partitionOf(imsi));
  }

  public int partitionOf(long imsi) {
    return new Topology(partitions.size(), List.of()).partitionOf(imsi);
  }

  public Surcharge highest() {
    return partitions.stream().map(Baseline::surcharge).reduce(Surcharge.NONE, Surcharge::max);
  }

  /** No total falls, so later ones correct format 4, which gives every partition the highest. */
  public Baselines atMost(Baselines later) {
    return new Baselines(
        IntStream.range(0, Math.max(partitions.size(), later.partitions.size()))
            .mapToObj(at -> {
              Baseline own = partitions.get(at % partitions.size());
              Surcharge limit = later.partitions.get(at % later.partitions.size()).surcharge;
              return limit.totalSeqs() < own.surcharge.totalSeqs()
                  ? new Baseline(limit, own.boundSeq)
                  : own;
            })
            .toList());
  }

  public long totalSeqs(long imsi) {
    return of(imsi).surcharge.totalSeqs();
  }

  public long netSeq(Subscriber row) {
    return row.seq() - totalSeqs(row.imsi());
  }

  static Baselines decode(Decoder frame) {
    return new Baselines(
        frame.getAll(in ->
            new Baseline(
                new Surcharge(in.getVarLong(), in.getVarLong()),
                in.getVarLong(),
                new Surcharge(in.getVarLong(), in.getVarLong()))));
  }

  @Override
  public void encode(Encoder out) {
    out.putAll(
        partitions,
        one ->
            out.putVarLong(one.surcharge.seqs())
                .putVarLong(one.surcharge.totalSeqs())
                .putVarLong(one.boundSeq)
                .putVarLong(one.announced.seqs())
                .putVarLong(one.announced.totalSeqs()));
  }
}
