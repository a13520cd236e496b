package io.kestrel.codec;

/** A value with a binary form. */
@FunctionalInterface
public interface Encodable {
  void encode(Encoder out);
}
