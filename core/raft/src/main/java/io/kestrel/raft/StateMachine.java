package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * The state that the log replicates.
 *
 * @param <R> the result of a command
 */
public interface StateMachine<R> {
  /** Lets the owner write what it knows of time into a command, just before it is appended. */
  void order(byte[] bytes, int commandOffset, long bornNanos);

  /**
   * Tells of a command that is about to be applied, so that its data can be fetched with that of
   * others.
   */
  void expect(Decoder command);

  /** Applies a committed command. Every replica must reach the same state and result. */
  R apply(long index, Decoder command);

  /** The last command has not thrown, so others may now hear of it. */
  default void onApplied() {}

  /** The state as of now. Later commands do not change it. */
  Source snapshot();

  /** Begins to build a state from a snapshot's chunks. */
  Sink restore();

  /** The chunks of a snapshot: at least one. */
  interface Source {
    boolean hasNext();

    void next(Encoder out);

    /** Whether a bug has hit it. Its last chunk is then void, and it never comes to an end. */
    default boolean hasFailed() {
      return false;
    }

    void close();
  }

  /** A state under construction. Exactly one of {@link #install} and {@link #abort} ends it. */
  interface Sink {
    /** The bytes are valid only during the call. */
    void accept(Decoder chunk);

    /** Whether the whole state may take the place of the present one. If not, it is sent again. */
    default boolean isAdmitted() {
      return true;
    }

    /** The state that has been built, for a checkpoint. */
    Source snapshot();

    void install();

    void abort();
  }
}
