package io.kestrel.load.history;

import io.kestrel.check.Checker;
import io.kestrel.check.Conditions;
import io.kestrel.check.Event;
import io.kestrel.check.Fault;
import io.kestrel.check.Freshness;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Range;
import io.kestrel.check.Verdict;
import io.kestrel.load.history.HistoryWriter.Tag;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Reads what {@link HistoryWriter} wrote. */
public final class HistoryReader {
  private final DataInputStream in;
  private long nanos;
  private long lastCall;

  private HistoryReader(InputStream in) {
    this.in = new DataInputStream(new BufferedInputStream(in, HistoryWriter.BUFFER_BYTES));
  }

  /** Holds a file against the promises. */
  public static List<Verdict> check(Path file) throws IOException {
    try {
      // The checksum is at the end, and damage must not be mistaken for a violation.
      try (InputStream whole = open(file)) {
        whole.transferTo(OutputStream.nullOutputStream());
      }
      try (InputStream events = open(file)) {
        return new HistoryReader(events).replay(file);
      }
    } catch (EOFException e) {
      throw new IOException(file + " is cut short: its run did not finish", e);
    } catch (ZipException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException(file + " is damaged, or is not a history", e);
    }
  }

  private static InputStream open(Path file) throws IOException {
    return new GZIPInputStream(Files.newInputStream(file), HistoryWriter.BUFFER_BYTES);
  }

  private List<Verdict> replay(Path file) throws IOException {
    if (in.readInt() != HistoryWriter.MAGIC) {
      throw new IOException(file + " is not a history");
    }
    int version = in.readInt();
    if (version != HistoryWriter.VERSION) {
      throw new IOException(file + " has history format " + version + ", which is unknown here");
    }
    var checker = new Checker(conditions());
    for (Tag tag = constant(Tag.values()); tag != Tag.END; tag = constant(Tag.values())) {
      nanos += in.readLong();
      checker.accept(event(tag));
    }
    return checker.verdicts();
  }

  private Conditions conditions() throws IOException {
    var subscribers = new Range(in.readInt(), in.readInt());
    Conditions.Start start = constant(Conditions.Start.values());
    long stragglerNanos = in.readLong();
    long lastInstantsNanos = in.readLong();
    int flags = in.readByte();
    return new Conditions(
        subscribers,
        start,
        stragglerNanos,
        lastInstantsNanos,
        (flags & HistoryWriter.FAULTS_MARKED) != 0,
        in.readDouble(),
        (flags & HistoryWriter.LEAVES_INDS) != 0);
  }

  private Event event(Tag tag) throws IOException {
    return switch (tag) {
      case SENT -> {
        lastCall += in.readLong();
        yield new Event.Sent(
            nanos,
            lastCall,
            constant(Procedure.values()),
            in.readInt(),
            in.readInt(),
            in.readByte());
      }
      case ENDED ->
          new Event.Ended(
              nanos, lastCall - in.readLong(), constant(Outcome.values()), in.readInt());
      case VECTORS -> {
        long call = lastCall - in.readLong();
        long[] sqns = new long[in.readUnsignedByte()];
        for (int i = 0; i < sqns.length; i++) {
          sqns[i] = in.readLong();
        }
        yield new Event.Vectors(nanos, call, sqns);
      }
      case CHALLENGED ->
          new Event.Challenged(
              nanos, in.readInt(), in.readLong(), constant(Freshness.values()), in.readBoolean());
      case SIM_MOVED -> new Event.SimMoved(nanos, in.readInt());
      case CANCELLED -> new Event.Cancelled(nanos, in.readInt(), in.readInt());
      case MARKED -> new Event.Marked(nanos, constant(Fault.values()), in.readByte());
      case STALLED -> new Event.Stalled(nanos, in.readLong());
      case HELD_UP -> new Event.HeldUp(nanos, lastCall - in.readLong(), in.readLong());
      case QUIET -> new Event.Quiet(nanos);
      case END -> throw new IllegalArgumentException("the end is not an event");
    };
  }

  private <E> E constant(E[] constants) throws IOException {
    return constants[in.readUnsignedByte()];
  }
}
