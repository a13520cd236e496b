/**
 * The layouts of the usual messages between agents and shards, for code that makes no object for a
 * message. The records of {@link io.kestrel.protocol} are written and read through these too.
 *
 * <p>Each {@code put} writes a tag and its fields. Each {@code read} begins behind the tag, and
 * fills an instance that its thread reuses. The drawings give sizes in bytes, and + marks an
 * {@linkplain io.kestrel.codec.Encoder#putAdded added field}.
 */
@NullMarked
package io.kestrel.protocol.flat;

import org.jspecify.annotations.NullMarked;
