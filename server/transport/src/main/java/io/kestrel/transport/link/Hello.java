package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.codec.Release;
import java.util.List;

/**
 * The first message each way. This layout never changes, though later versions may append to it.
 *
 * @param minVersion a wire version is a {@link Level}, and the two ranges must overlap
 * @param knowsPeer whether the sender's cluster file has the receiver
 * @param trunk drawn by the dialler, and the same on all connections of a trunk
 * @param links what the dialler asks a new trunk to carry, or the part of that which the other end
 *     takes on; none for a further connection
 * @param replacements how often the sender's host had been replaced when it started
 * @param peerReplacements the same for the receiver, by the sender's cluster file
 */
record Hello(
    int minVersion,
    int maxVersion,
    Endpoint from,
    Endpoint to,
    int partitions,
    long roundTripNanos,
    boolean knowsPeer,
    long trunk,
    List<TrunkPlan.Ends> links,
    int replacements,
    int peerReplacements,
    String releaseVersion)
    implements Encodable {

  static Hello of(
      Endpoint from,
      Endpoint to,
      LinkSettings settings,
      Level oldest,
      long trunk,
      List<TrunkPlan.Ends> links) {
    return new Hello(
        oldest.number(),
        Release.CURRENT.level().number(),
        from,
        to,
        settings.partitions(),
        settings.roundTripNanos(),
        settings.isMember().test(to),
        trunk,
        links,
        settings.replacements().applyAsInt(from),
        settings.replacements().applyAsInt(to),
        Release.CURRENT.version());
  }

  static Hello decode(Decoder in) {
    return new Hello(
        in.getShort(),
        in.getShort(),
        Endpoint.decode(in),
        Endpoint.decode(in),
        in.getInt(),
        in.getLong(),
        in.getBoolean(),
        // Versions before 5 end here, and must still be told why they are refused.
        in.remaining() > 0 ? in.getLong() : 0,
        in.remaining() > 0 ? in.getAll(TrunkPlan.Ends::decode) : List.of(),
        in.remaining() > 0 ? in.getInt() : 0,
        in.remaining() > 0 ? in.getInt() : 0,
        in.remaining() > 0 ? in.getString() : Release.OLDEST.version());
  }

  @Override
  public void encode(Encoder out) {
    out.putShort(minVersion).putShort(maxVersion).put(from).put(to);
    out.putInt(partitions).putLong(roundTripNanos).putBoolean(knowsPeer);
    out.putLong(trunk).putAll(links, out::put).putInt(replacements).putInt(peerReplacements);
    out.putString(releaseVersion);
  }

  /** That of a sender whose versions overlap with ours. */
  Release release() {
    return Release.of(releaseVersion, maxVersion);
  }

  /** Throws, with the reason, unless the peer's hello is a counterpart of ours. */
  void requireMatch(Hello theirs) {
    if (theirs.minVersion > maxVersion || theirs.maxVersion < minVersion) {
      throw new MalformedException(
          "it speaks wire versions %d to %d and we speak %d to %d; upgrade the older process"
              .formatted(theirs.minVersion, theirs.maxVersion, minVersion, maxVersion));
    }
    if (!theirs.from.equals(to)) {
      throw misdialled(to, theirs.from);
    }
    if (!theirs.to.equals(from)) {
      throw misdialled(theirs.to, from);
    }
    if (theirs.partitions != partitions || theirs.roundTripNanos != roundTripNanos) {
      throw new MalformedException(
          "it has %s and we have %s; give both the same cluster file"
              .formatted(theirs.terms(), terms()));
    }
  }

  private String terms() {
    return partitions + " partitions and a round trip of " + roundTripNanos / 1_000_000 + " ms";
  }

  private static MalformedException misdialled(Endpoint wanted, Endpoint reached) {
    return new MalformedException(
        "the address of %s shard %d leads to %s shard %d; check the cluster file"
            .formatted(
                wanted.commonName(), wanted.thread(), reached.commonName(), reached.thread()));
  }
}
