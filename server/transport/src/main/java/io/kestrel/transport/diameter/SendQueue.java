package io.kestrel.transport.diameter;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Asks the kernel what a peer has not yet acknowledged. Netty's tcpInfo omits unsent bytes. */
final class SendQueue {
  private static final long SIOCOUTQ = 0x5411;
  private static final long SIOCOUTQNSD = 0x894B;
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.ADDRESS),
              Linker.Option.firstVariadicArg(2));

  private SendQueue() {}

  /** Loads this class, which takes too long to leave until a deadline is near. */
  static void prepare() {
    kernelBytes(-1, SIOCOUTQ);
  }

  /** The bytes in the channel's and the kernel's queues, or more. */
  static long undeliveredBytes(Channel channel) {
    return queuedBytes(channel, SIOCOUTQ);
  }

  /** Those of them that are not yet on their way, for want of a window. */
  static long unsentBytes(Channel channel) {
    return queuedBytes(channel, SIOCOUTQNSD);
  }

  /** Those that the kernel has yet to take. */
  static long channelBytes(Channel channel) {
    ChannelOutboundBuffer pending = channel.unsafe().outboundBuffer();
    return pending == null ? 0 : pending.totalPendingWriteBytes();
  }

  private static long queuedBytes(Channel channel, long request) {
    return channelBytes(channel) + kernelBytes(((UnixChannel) channel).fd().intValue(), request);
  }

  private static long kernelBytes(int descriptor, long request) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(ValueLayout.JAVA_INT);
      int status = (int) IOCTL.invokeExact(descriptor, request, bytes);
      return status == 0 ? bytes.get(ValueLayout.JAVA_INT, 0) : Integer.MAX_VALUE;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call ioctl", failure);
    }
  }
}
