package io.kestrel.admin.cluster;

import io.kestrel.api.ApiException;
import io.kestrel.backup.Baselines;
import io.kestrel.client.Round;
import io.kestrel.client.SwapBreak;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one {@link Round} after another. */
public final class Rounds {
  private final Cluster cluster;
  private List<FeedPosition> positions;
  private Baselines baselines = new Baselines(List.of());

  private Rounds(Cluster cluster, List<FeedPosition> positions) {
    this.cluster = cluster;
    this.positions = positions;
  }

  /** Without a cursor, the first round finds nothing, and the later ones go on from it. */
  public static Rounds from(Cluster cluster, @Nullable String cursor) {
    return at(
        cluster,
        cursor == null
            ? Round.now(cluster.topology().partitions())
            : parse(cursor, in -> in.getAll(FeedPosition::decode)));
  }

  public static Rounds at(Cluster cluster, List<FeedPosition> positions) {
    cluster.require(Level.V7, "Reading changes");
    if (positions.size() != cluster.topology().partitions()
        || !positions.stream().allMatch(FeedPosition::isSound)) {
      throw lost();
    }
    return new Rounds(cluster, positions);
  }

  /** The rows that have changed. Every attach moves a phone, so that is far less than all. */
  public Round next() {
    return next(cluster.level().atLeast(Level.V10));
  }

  /** The same, and the phones that have moved, which only a continuous backup restores. */
  public Round nextWithMoves() {
    return next(false);
  }

  private Round next(boolean onlyRows) {
    long beganNanos = System.nanoTime();
    List<Answer> answers = cluster.askAll(Round.reads(positions, onlyRows));
    long tookNanos = System.nanoTime() - beganNanos;
    Round round =
        Round.of(
            answers.stream().map(answer -> Refusals.expect(answer, Feed.Changes.class)).toList(),
            tookNanos,
            cluster.timings());
    if (round.isLost()) {
      throw lost();
    }
    if (round.needsABreak()) {
      cluster.reactor().execute(() -> SwapBreak.askFor(cluster.arrivalAt(System.nanoTime())));
    }
    positions = round.next();
    baselines = Baselines.ofAnswers(round.answers());
    return round;
  }

  /** Those of the last round. */
  public Baselines baselines() {
    return baselines;
  }

  public String cursor() {
    return text(out -> out.putAll(positions, out::put));
  }

  public static String text(Encodable value) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Encoder.bytesOf(value));
  }

  public static <T> T parse(String text, Function<Decoder, T> decoder) {
    try {
      return decoder.apply(new Decoder(Base64.getUrlDecoder().decode(text)));
    } catch (IllegalArgumentException | MalformedException _) {
      throw badCursor();
    }
  }

  public static ApiException badCursor() {
    return ApiException.invalid("cursor must be that of an earlier answer");
  }

  private static ApiException lost() {
    return new ApiException(
        ApiException.CONFLICT,
        "this is another cluster than the one that was being read, or it has lost changes since: begin again");
  }
}
