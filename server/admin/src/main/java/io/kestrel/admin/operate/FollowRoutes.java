package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.admin.cluster.Rounds;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.BackupPiece;
import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Point;
import io.kestrel.client.Round;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Hashes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.PublicKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Serves a continuous backup. The cursor holds all its state, so any agent can take over. */
public final class FollowRoutes {
  /** The time from one piece to the next, while the follower keeps up. */
  static final long PERIOD_MILLIS = 500;

  private static final long MAX_AGE_MILLIS = TimeUnit.DAYS.toMillis(365);

  /** In place of a hash: only the full backup has stated baselines. */
  private static final long OF_THE_FULL_BACKUP = 1;

  /**
   * What the follower has.
   *
   * @param firstBounds each partition's when the full backup began. Once a part states baselines,
   *     they are less its totals.
   * @param catalogue a hash of the partitions' digests
   * @param wholeMillis the time of the last piece at which a restore may stop
   * @param baselines a hash of the last that a piece has stated, or 0
   * @param follower the id that the logs have been given, or 0
   * @param level the lowest of any partition when the full backup began
   */
  private record Cursor(
      List<FeedPosition> positions,
      List<Long> firstBounds,
      long catalogue,
      long wholeMillis,
      long baselines,
      int follower,
      int level)
      implements Encodable {
    private static final int BASELINES = 1;
    private static final int FOLLOWER = 2;
    private static final int LEVEL = 3;

    static Cursor decode(Decoder in) {
      return new Cursor(
          in.getAll(FeedPosition::decode),
          in.getAll(Decoder::getVarLong),
          in.getLong(),
          in.getLong(),
          in.getAdded(BASELINES, 0),
          (int) in.getAdded(FOLLOWER, 0),
          (int) in.getAdded(LEVEL, Level.V8.number()));
    }

    @Override
    public void encode(Encoder out) {
      out.putAll(positions, out::put)
          .putAll(firstBounds, out::putVarLong)
          .putLong(catalogue)
          .putLong(wholeMillis)
          .putAdded(BASELINES, baselines, 0)
          .putAdded(FOLLOWER, follower, 0)
          .putAdded(LEVEL, level, Level.V8.number());
    }
  }

  private final Cluster cluster;
  private final FollowerReports reports;
  private final Supplier<Optional<PublicKey>> publicKey;

  public FollowRoutes(Cluster cluster, Supplier<Optional<PublicKey>> publicKey) {
    this.cluster = cluster;
    reports = new FollowerReports(cluster);
    this.publicKey = publicKey;
  }

  public void start(Context http) {
    KnownLedgers.tell(http, new KnownLedgers(cluster).with(http));
    Round now = Rounds.from(cluster, null).next();
    boolean statesTotals = cluster.level().atLeast(Level.V8);
    var cursor =
        new Cursor(
            now.next(),
            statesTotals ? lessTotals(boundsOf(now), now) : boundsOf(now),
            0,
            System.currentTimeMillis(),
            statesTotals ? OF_THE_FULL_BACKUP : 0,
            0,
            levelOf(now));
    http.json(new BackupPiece.Start(SqnMark.idOf(cluster), Rounds.text(cursor)));
  }

  public void piece(Context http) throws IOException, InterruptedException {
    PublicKey key = BackupRoute.readKey(publicKey);
    Cursor from =
        Rounds.parse(Objects.requireNonNullElse(http.queryParam("cursor"), ""), Cursor::decode);
    if (from.firstBounds.size() != from.positions.size()) {
      throw Rounds.badCursor();
    }
    Rounds rounds = Rounds.at(cluster, from.positions);
    List<Integer> ledgers = new KnownLedgers(cluster).with(http);
    long ageMillis = Math.clamp(System.currentTimeMillis() - from.wholeMillis, 0, MAX_AGE_MILLIS);
    int follower = reports.idOf(http.header(BackupPiece.FOLLOWER));
    if (follower != from.follower) {
      reports.enrol(follower, from.positions);
    }
    reports.report(follower, from.positions, ageMillis);
    Thread.sleep(Math.max(0, PERIOD_MILLIS - ageMillis));

    Round round = rounds.nextWithMoves();
    var sealed = new ByteArrayOutputStream();
    Level level = cluster.level();
    var piece = new BackupWriter(sealed, key, Instant.now(), level);
    long baselines = level.atLeast(Level.V8) ? Hashes.of(Encoder.bytesOf(rounds.baselines())) : 0;
    if (baselines != from.baselines) {
      piece.writeBaselines(rounds.baselines());
    }
    var scan =
        new BackupScan(
            cluster::askAll,
            cluster::askInTurn,
            from.positions.size(),
            piece,
            cluster.sqnMark()::putOn);
    scan.copy(round);
    long catalogue = catalogueOf(round);
    if (catalogue != from.catalogue) {
      scan.copyWholeCatalogue();
    }
    Instant now = Instant.now();
    String label = Objects.requireNonNullElse(http.queryParam("label"), "");
    // A restore adds the rise of the totals that pieces state, so the lift leaves that out.
    List<Long> bounds = baselines == 0 ? boundsOf(round) : lessTotals(boundsOf(round), round);
    List<Long> firstBounds =
        baselines != 0 && from.baselines == 0
            ? lessTotals(from.firstBounds, round)
            : from.firstBounds;
    piece.writeLedgers(ledgers);
    piece.writePoint(new Point(label, now, round.whole(), lift(firstBounds, bounds)));
    piece.finish();
    var next =
        new Cursor(
            round.next(),
            firstBounds,
            catalogue,
            round.whole() ? now.toEpochMilli() : from.wholeMillis,
            baselines,
            follower,
            from.level);
    Permit.of(http).require();
    http.json(
        new BackupPiece(
            sealed.toByteArray(), Rounds.text(next), round.whole(), levelOf(round) > from.level));
  }

  public void end(Context http) {
    cluster.require(Level.V7, "A continuous backup");
    reports.end(new Caller(http), reports.idOf(http.queryParam("follower")));
    http.json(Map.of("following", false));
  }

  private int levelOf(Round round) {
    return round.answers().stream()
        .mapToInt(one -> one.level().number())
        .reduce(cluster.level().number(), Math::min);
  }

  private static List<Long> boundsOf(Round round) {
    return round.answers().stream().map(Feed.Changes::boundSeq).toList();
  }

  private static List<Long> lessTotals(List<Long> bounds, Round round) {
    return IntStream.range(0, bounds.size())
        .mapToObj(at -> bounds.get(at) - round.answers().get(at).surcharge().totalSeqs())
        .toList();
  }

  private static long lift(List<Long> first, List<Long> now) {
    return IntStream.range(0, now.size())
        .mapToLong(at -> now.get(at) - first.get(at))
        .reduce(0, Math::max);
  }

  private static long catalogueOf(Round round) {
    return round.answers().stream()
        .mapToLong(Feed.Changes::catalogueDigest)
        .reduce(1, (hash, digest) -> Hashes.mix(hash) + digest);
  }
}
