/**
 * The subscriber model, and what agents and nodes say to each other.
 *
 * <p>The usual messages between agents and shards also have layouts, such as {@link
 * io.kestrel.protocol.AirCall}, for code that makes no object for a message. Their records are
 * written and read through these too. Each {@code put} writes a tag and its fields. Each {@code
 * read} begins behind the tag, and fills an instance that its thread reuses. The drawings give
 * sizes in bytes, and + marks an {@linkplain io.kestrel.codec.Encoder#putAdded added field}.
 */
@NullMarked
package io.kestrel.protocol;

import org.jspecify.annotations.NullMarked;
