package io.kestrel.transport.diameter;

import com.sun.nio.sctp.AssociationChangeNotification;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.sctp.SctpMessage;
import java.io.IOException;

/** Reads all streams, and writes to stream 0 in order, as a CLR must not overtake a ULA. */
final class SctpPayloads extends ChannelDuplexHandler {
  /** RFC 6733 2.1.1. */
  private static final int DIAMETER_PAYLOAD = 46;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    context.fireChannelRead(((SctpMessage) message).content());
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    var _ = context.write(new SctpMessage(DIAMETER_PAYLOAD, 0, (ByteBuf) bytes), promise);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof AssociationChangeNotification change) {
      switch (change.event()) {
        case COMM_LOST -> context.fireExceptionCaught(new IOException("its association was lost"));
        // The association would go on, with a peer that has forgotten its capabilities exchange.
        case RESTART -> context.fireExceptionCaught(new IOException("it has restarted"));
        case COMM_UP, CANT_START, SHUTDOWN -> {}
      }
    }
  }
}
