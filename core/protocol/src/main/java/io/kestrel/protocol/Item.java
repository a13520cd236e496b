package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * An item of the catalogue, which many subscribers share. Every partition has its own copy.
 *
 * <p>Its bytes begin with minus the ordinal of its kind, less one. A profile that level 6 can hold
 * lacks that mark, and begins with the length of its name.
 */
public sealed interface Item extends Encodable
    permits Profile, CatalogueApn, Agreement, ImsService {
  /** New kinds go last. */
  @SuppressWarnings("ImmutableEnumChecker") // The decoders have no state.
  enum Kind {
    PROFILE("profile", Profile::decodeWithAttributes),
    APN("APN", CatalogueApn::decode),
    AGREEMENT("roaming agreement", Agreement::decode),
    IMS("IMS service", ImsService::decode);

    /** For messages. */
    public final String noun;

    private final Function<Decoder, Item> decoder;

    Kind(String noun, Function<Decoder, Item> decoder) {
      this.noun = noun;
      this.decoder = decoder;
    }

    public Ref named(String name) {
      return new Ref(this, name);
    }

    Encoder begin(Encoder out) {
      return out.putInt(~ordinal());
    }
  }

  /** Names an item. Each kind has its own names. They sort by kind, and then by name. */
  record Ref(Kind kind, String name) implements Encodable, Comparable<Ref> {
    public static Ref decode(Decoder in) {
      String text = in.getString();
      int ordinal = text.isEmpty() ? 0 : text.charAt(0);
      return ordinal > 0 && ordinal < Kind.values().length
          ? Kind.values()[ordinal].named(text.substring(1))
          : Kind.PROFILE.named(text);
    }

    /**
     * A profile's is its name, as at level 6. Any other begins with its kind, as a control
     * character.
     */
    @Override
    public void encode(Encoder out) {
      out.putString(kind == Kind.PROFILE ? name : (char) kind.ordinal() + name);
    }

    @Override
    public int compareTo(Ref other) {
      return kind == other.kind ? name.compareTo(other.name) : kind.compareTo(other.kind);
    }

    @Override
    public String toString() {
      return kind.noun + " " + name;
    }
  }

  /** The most bytes that all items may have. At level 6 they travel in one message. */
  static int room(Level level) {
    return level.atLeast(Level.V7) ? 12 << 20 : 200_000;
  }

  /** Of one item, and about the most that one call or answer carries. */
  int MAX_BYTES = 200_000;

  Kind kind();

  String name();

  default Ref ref() {
    return kind().named(name());
  }

  /** The items that must exist for as long as this one does. Only a profile names any. */
  default List<Ref> references() {
    return List.of();
  }

  /** The lowest level that can hold it. */
  default Level level() {
    return Level.V7;
  }

  default int bytes() {
    return Encoder.bytesOf(this).length;
  }

  /** Changes with anything in the item. */
  default long fingerprint() {
    return UUID.nameUUIDFromBytes(Encoder.bytesOf(this)).getLeastSignificantBits();
  }

  static Item decode(Decoder in) {
    int ordinal = ~in.getInt();
    if (ordinal < 0) {
      in.rewind(in.position() - Integer.BYTES);
      return Profile.decodePlain(in);
    }
    if (ordinal >= Kind.values().length) {
      throw MalformedException.unknown("kind of item", ordinal);
    }
    return Kind.values()[ordinal].decoder.apply(in);
  }
}
