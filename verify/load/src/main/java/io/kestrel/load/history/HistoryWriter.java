package io.kestrel.load.history;

import io.kestrel.check.Conditions;
import io.kestrel.check.Event;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Writes one pool's history. The file is gzip, which also brings the checksum. Inside, big-endian:
 *
 * <pre>
 * "KHIS" | version 4 | the fields of Conditions, with both flags in the first | events | END 1
 * event: tag 1 | nanoseconds since the last event 8 | the other fields of its record
 * </pre>
 *
 * A call id is written as its distance from that of the last call to begin, and a constant as its
 * position in one byte.
 */
public final class HistoryWriter implements Consumer<Event>, AutoCloseable {
  public static final String SUFFIX = ".history";

  static final int MAGIC = 0x4b484953;
  static final int VERSION = 1;
  static final int BUFFER_BYTES = 16 << 10;

  // The flags of the conditions.
  static final int FAULTS_MARKED = 1;
  static final int LEAVES_INDS = 1 << 1;

  enum Tag {
    END,
    SENT,
    ENDED,
    VECTORS,
    CHALLENGED,
    SIM_MOVED,
    CANCELLED,
    MARKED,
    QUIET,
    STALLED,
    HELD_UP
  }

  private final DataOutputStream out;
  private long lastNanos;
  private long lastCall;

  /** Creates the file, which must not exist. */
  public HistoryWriter(Path file, Conditions conditions) throws IOException {
    var gzip =
        new GZIPOutputStream(
            Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), BUFFER_BYTES) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        };
    out = new DataOutputStream(new BufferedOutputStream(gzip, BUFFER_BYTES));
    out.writeInt(MAGIC);
    out.writeInt(VERSION);
    out.writeInt(conditions.subscribers().first());
    out.writeInt(conditions.subscribers().count());
    out.writeByte(conditions.start().ordinal());
    out.writeLong(conditions.stragglerNanos());
    out.writeLong(conditions.lastInstantsNanos());
    out.writeByte(
        (conditions.faultsMarked() ? FAULTS_MARKED : 0)
            | (conditions.leavesIndsToHlr() ? LEAVES_INDS : 0));
    out.writeDouble(conditions.splitFailureShare());
  }

  @Override
  public void accept(Event event) {
    try {
      write(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (out) {
      out.writeByte(Tag.END.ordinal());
    }
  }

  private void write(Event event) throws IOException {
    switch (event) {
      case Event.Sent sent -> {
        begin(Tag.SENT, event);
        out.writeLong(sent.call() - lastCall);
        lastCall = sent.call();
        out.writeByte(sent.procedure().ordinal());
        out.writeInt(sent.subject());
        out.writeInt(sent.party());
        out.writeByte(sent.site());
      }
      case Event.Ended ended -> {
        begin(Tag.ENDED, event);
        out.writeLong(lastCall - ended.call());
        out.writeByte(ended.outcome().ordinal());
        out.writeInt(ended.value());
      }
      case Event.Vectors vectors -> {
        begin(Tag.VECTORS, event);
        out.writeLong(lastCall - vectors.call());
        out.writeByte(vectors.sqns().length);
        for (long sqn : vectors.sqns()) {
          out.writeLong(sqn);
        }
      }
      case Event.Challenged challenge -> {
        begin(Tag.CHALLENGED, event);
        out.writeInt(challenge.subscriber());
        out.writeLong(challenge.sqn());
        out.writeByte(challenge.verdict().ordinal());
        out.writeBoolean(challenge.afterResynchronisation());
      }
      case Event.SimMoved moved -> {
        begin(Tag.SIM_MOVED, event);
        out.writeInt(moved.subscriber());
      }
      case Event.Cancelled cancel -> {
        begin(Tag.CANCELLED, event);
        out.writeInt(cancel.subscriber());
        out.writeInt(cancel.mme());
      }
      case Event.Marked mark -> {
        begin(Tag.MARKED, event);
        out.writeByte(mark.fault().ordinal());
        out.writeByte(mark.site());
      }
      case Event.Stalled stall -> {
        begin(Tag.STALLED, event);
        out.writeLong(stall.forNanos());
      }
      case Event.HeldUp held -> {
        begin(Tag.HELD_UP, event);
        out.writeLong(lastCall - held.call());
        out.writeLong(held.forNanos());
      }
      case Event.Quiet _ -> begin(Tag.QUIET, event);
    }
  }

  private void begin(Tag tag, Event event) throws IOException {
    out.writeByte(tag.ordinal());
    out.writeLong(event.nanos() - lastNanos);
    lastNanos = event.nanos();
  }
}
