package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where the feed's lines go. A file is left with whole lines only, so that the next run can append
 * to it. What is cut off lies behind the cursor, and comes again.
 */
final class FeedOutput {
  private static final String LINE_START = "{\"type\":\"";

  /** A line can hold a whole catalogue. */
  private static final int MAX_LINE_BYTES = 64 << 20;

  private static final int STEP_BYTES = 8 << 10;

  /** Null for a pipe or a terminal. */
  private final @Nullable FileOutputStream file;

  private FeedOutput(@Nullable FileOutputStream file) {
    this.file = file;
  }

  /** It uses the descriptor itself, since another user may have opened the file for us. */
  static FeedOutput standard() throws IOException {
    Path path = Path.of("/dev/stdout");
    return Files.isRegularFile(path)
        ? into(new FileOutputStream(FileDescriptor.out), path)
        : new FeedOutput(null);
  }

  /** A kill or a power cut in the middle of a write may have left a part of a line. */
  static FeedOutput into(FileOutputStream file, Path path) throws IOException {
    if (Files.isReadable(path)) {
      try (var in = new RandomAccessFile(path.toFile(), "r")) {
        long start = startOfLastLine(in);
        String text = read(in, start, Math.min(in.length(), start + LINE_START.length()));
        if (!text.isEmpty() && LINE_START.startsWith(text)) {
          file.getChannel().truncate(start);
        }
      }
    }
    return new FeedOutput(file);
  }

  void print(byte[] lines) throws IOException {
    if (file == null) {
      System.out.writeBytes(lines);
      if (System.out.checkError()) {
        throw new IOException("the output takes no more lines");
      }
      return;
    }
    FileChannel channel = file.getChannel();
    long before = channel.size();
    try {
      file.write(lines);
    } catch (IOException e) {
      channel.truncate(before); // A full disk takes a part of a line.
      throw new IOException("the output takes no more lines: " + e.getMessage(), e);
    }
  }

  void sync() throws IOException {
    if (file != null) {
      file.getFD().sync();
    }
  }

  /** The file's length if it ends with a whole line, or with something too long to be a line. */
  private static long startOfLastLine(RandomAccessFile in) throws IOException {
    for (long end = in.length(); in.length() - end < MAX_LINE_BYTES; end -= STEP_BYTES) {
      long from = Math.max(0, end - STEP_BYTES);
      int found = read(in, from, end).lastIndexOf('\n');
      if (found >= 0 || from == 0) {
        return from + found + 1;
      }
    }
    return in.length();
  }

  private static String read(RandomAccessFile in, long from, long end) throws IOException {
    byte[] bytes = new byte[(int) (end - from)];
    in.seek(from);
    in.readFully(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
