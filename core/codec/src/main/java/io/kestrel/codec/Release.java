package io.kestrel.codec;

/**
 * The program that a process runs.
 *
 * @param level the highest that it knows
 */
public record Release(String version, Level level) implements Encodable {
  public static final Release CURRENT = new Release("0.9.1", Level.LATEST);

  public static final Release PREVIOUS = new Release("0.9.0", Level.V9);

  /** The only release that has links with this one and does not state its version. */
  public static final Release OLDEST = new Release("0.7.0", Level.V6);

  /** A later release knows this one's highest level too, and that is all that matters here. */
  public static Release of(String version, int level) {
    return new Release(version, Level.of(Math.min(level, Level.LATEST.number())));
  }

  public static Release decode(Decoder in) {
    return of(in.getString(), in.getByte());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(version).putByte(level.number());
  }
}
