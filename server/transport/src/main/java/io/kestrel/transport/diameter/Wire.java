package io.kestrel.transport.diameter;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A socket of TCP or SCTP that never blocks, as an ordered stream of bytes. */
interface Wire {
  /** Where wires come from. */
  interface Source {
    int descriptor();

    InetSocketAddress address();

    /** Null if nobody waits. */
    @Nullable Wire accept() throws IOException;

    void close();
  }

  int descriptor();

  /** Whether a dial has succeeded by now. It throws if that has failed. */
  boolean finishConnect() throws IOException;

  /** From now on even a killed process leaves nothing behind to arrive late. */
  void open() throws IOException;

  List<InetAddress> localHosts() throws IOException;

  /** None if the peer has gone before they were known. */
  List<InetAddress> remoteHosts() throws IOException;

  /** Returns how many bytes it has read, or -1 at the end. If room is left, it has no more. */
  int read(ByteBuffer into) throws IOException;

  /** Writes as much as the kernel takes. */
  void write(ByteBuffer from) throws IOException;

  /** Whether health checks use this kind of socket. They connect, say nothing and reset. */
  boolean getsHealthChecks();

  /** Whether the kernel can tell {@link #undeliveredBytes}. If not, that counts as 0. */
  boolean showsDelivery();

  /** What the kernel holds that the peer has not acknowledged. */
  long undeliveredBytes();

  /** Those of them that are not yet on their way, for want of a window. */
  long unsentBytes();

  /** Has the kernel end the connection when bytes have waited this long. */
  void limitDelivery(long nanos) throws IOException;

  /** Unless it is orderly, this drops what is undelivered. */
  void close(boolean orderly);
}
