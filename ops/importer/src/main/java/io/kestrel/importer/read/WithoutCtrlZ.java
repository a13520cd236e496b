package io.kestrel.importer.read;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads as a blank the Ctrl-Z with which DOS's tools end a file. */
final class WithoutCtrlZ extends FilterInputStream {
  private static final int CTRL_Z = 0x1a;

  WithoutCtrlZ(InputStream in) {
    super(in);
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    return next == CTRL_Z ? ' ' : next;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count = in.read(bytes, offset, length);
    for (int i = offset; i < offset + count; i++) {
      if (bytes[i] == CTRL_Z) {
        bytes[i] = ' ';
      }
    }
    return count;
  }
}
