package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * The items of the catalogue from one to another, both included.
 *
 * @param showsUse whether the answer says which are in use, which takes a look at every profile
 */
public record Selection(Item.Ref first, Item.Ref last, boolean showsUse) implements Encodable {
  private static final String AFTER_ALL_NAMES = "~";

  public static final Selection EVERYTHING =
      new Selection(
          Item.Kind.PROFILE.named(""),
          List.of(Item.Kind.values()).getLast().named(AFTER_ALL_NAMES),
          false);

  /** For the digest and the room alone. */
  public static final Selection NOTHING = of(Item.Kind.PROFILE.named(""));

  public static Selection of(Item.Ref item) {
    return new Selection(item, item, false);
  }

  public static Selection of(Item.Kind kind) {
    return new Selection(kind.named(""), kind.named(AFTER_ALL_NAMES), false);
  }

  public Selection withUse() {
    return new Selection(first, last, true);
  }

  public Selection after(Item item) {
    return new Selection(item.kind().named(item.name() + " "), last, showsUse);
  }

  public boolean has(Item.Ref item) {
    return first.compareTo(item) <= 0 && item.compareTo(last) <= 0;
  }

  static Selection decode(Decoder in) {
    return new Selection(Item.Ref.decode(in), Item.Ref.decode(in), in.getBoolean());
  }

  @Override
  public void encode(Encoder out) {
    out.put(first).put(last).putBoolean(showsUse);
  }
}
