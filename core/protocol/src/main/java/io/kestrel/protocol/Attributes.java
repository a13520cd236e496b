package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.diameter.MessageWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Some {@link Attribute}s, each with a value in the one spelling that its {@link Syntax} gives. */
public record Attributes(Map<Attribute, String> values) implements Encodable {
  public static final Attributes NONE = new Attributes(Map.of());

  public Attributes {
    values = values.isEmpty() ? Map.of() : Collections.unmodifiableMap(new EnumMap<>(values));
  }

  public boolean isEmpty() {
    return values.isEmpty();
  }

  public boolean has(Attribute attribute) {
    return values.containsKey(attribute);
  }

  /** Empty if it is absent. */
  public String text(Attribute attribute) {
    return values.getOrDefault(attribute, "");
  }

  public List<String> list(Attribute attribute) {
    return Syntax.split(text(attribute));
  }

  public long number(Attribute attribute, long absent) {
    return has(attribute) ? Long.parseLong(text(attribute)) : absent;
  }

  /** For a list of names that stand for bits. */
  public int bits(Attribute attribute) {
    return attribute.syntax.bitsOf(text(attribute));
  }

  /** An empty value removes it. */
  public Attributes with(Attribute attribute, String value) {
    Map<Attribute, String> changed = new EnumMap<>(Attribute.class);
    changed.putAll(values);
    changed.put(attribute, value);
    changed.remove(attribute, "");
    return new Attributes(changed);
  }

  public Attributes without(Attribute attribute) {
    return has(attribute) ? with(attribute, "") : this;
  }

  public Attributes only(Attribute... kept) {
    Attributes some = NONE;
    for (Attribute each : kept) {
      some = some.with(each, text(each));
    }
    return some;
  }

  /** The lowest level that can hold them, which is 7 at least. */
  Level level() {
    Level highest = Level.V7;
    for (Attribute each : values.keySet()) {
      highest = highest.atLeast(each.level()) ? highest : each.level();
    }
    return highest;
  }

  /** The items of the catalogue that they name. */
  public List<Item.Ref> references() {
    List<Item.Ref> named = new ArrayList<>();
    values.forEach((attribute, value) -> named.addAll(attribute.syntax.referencesIn(value)));
    return named;
  }

  /** Adds the AVPs of those that have one. */
  public void putAvps(MessageWriter out) {
    values.forEach((attribute, value) -> attribute.put(out, value));
  }

  /** It checks each value, so that none that reaches a log can fail where it is used. */
  public static Attributes decode(Decoder in) {
    Map<Attribute, String> values = new EnumMap<>(Attribute.class);
    for (int left = in.getByte(); left > 0; left--) {
      Attribute attribute = Attribute.withTag(in.getByte());
      String value = in.getString();
      if (value.isEmpty() || !value.equals(attribute.syntax.canonical(value))) {
        throw new MalformedException("a wrong value of " + attribute.field);
      }
      values.put(attribute, value);
    }
    return values.isEmpty() ? NONE : new Attributes(values);
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(values.size());
    values.forEach((attribute, value) -> out.putByte(attribute.tag).putString(value));
  }
}
