package io.kestrel.raft;

import io.kestrel.codec.Decoder;

/** One of each {@link Message.Usual}, to be filled again and again. */
public final class UsualMessages {
  final AppendEntries append = new AppendEntries();
  final Accepted accepted = new Accepted();
  final Forward forward = new Forward();
  final Probe probe = new Probe();
  final Confirmed confirmed = new Confirmed();

  /** Reads any message. A usual one lasts until the next is read. */
  public Message read(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case AppendEntries.TAG -> append.read(in);
      case Accepted.TAG -> accepted.read(in);
      case Forward.TAG -> forward.read(in);
      case Probe.TAG -> probe.set(in.getLong());
      case Confirmed.TAG -> confirmed.set(in.getLong(), in.getLong());
      default -> Message.decodeRare(tag, in);
    };
  }
}
