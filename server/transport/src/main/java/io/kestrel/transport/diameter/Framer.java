package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/** Cuts a stream into messages by the length in each header. */
final class Framer extends LengthFieldBasedFrameDecoder {
  Framer() {
    super(Message.MAX_BYTES, 1, 3, -4, 0);
  }

  @Override
  protected ByteBuf extractFrame(
      ChannelHandlerContext context, ByteBuf stream, int index, int length) {
    if (length < Message.HEADER_BYTES) {
      stream.skipBytes(stream.readableBytes());
      throw new CorruptedFrameException("a message is shorter than its header");
    }
    return stream.retainedSlice(index, length);
  }
}
