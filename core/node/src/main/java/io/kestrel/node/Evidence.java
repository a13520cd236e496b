package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.state.Entries;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import java.util.HexFormat;

/** What a developer needs to apply a faulty entry again. Zeros stand for any keys. */
final class Evidence {
  private Evidence() {}

  static String of(Partition partition, Inquest inquest, String fault, Services shard) {
    PartitionState state = partition.log.state();
    var text = new StringBuilder();
    text.append("release: ").append(shard.settings.release().version());
    text.append("\nlevel: ").append(state.level().number());
    text.append("\npartition: ").append(partition.id());
    text.append("\nhalted at: ").append(Halts.nameOf(inquest));
    text.append("\nfault: ").append(fault.replace(" at ", "\n  at "));
    // Whatever has thrown may throw again.
    shard.context.bulkhead.run(() -> addEntry(text, partition.replica.commandAt(inquest.index)));
    if (!partition.replica.isStateInDoubt()) {
      shard.context.bulkhead.run(() -> addSubscriber(text, state, inquest.faulty.key()));
    }
    return text.append('\n').toString();
  }

  private static void addEntry(StringBuilder text, Decoder entry) {
    Command command = Entries.peek(entry, new Applying());
    switch (command) {
      case Command.Call(int _, Maintenance.ReplaceTokens _),
          Command.Call(int _, Provision.Swap _) -> {
        text.append("\nentry: withheld, since it has secrets");
        return;
      }
      case Command.Call(int site, Provision.Put put) ->
          command =
              new Command.Call(
                  site,
                  new Provision.Put(
                      blank(put.subscriber()),
                      put.expectedVersion(),
                      put.routedAway(),
                      put.date(),
                      put.otherVersion(),
                      put.kept()));
      default -> {}
    }
    text.append("\nentry: ").append(command);
    text.append("\nits bytes: ")
        .append(HexFormat.of().formatHex(Entries.withCommand(entry, command)));
  }

  private static void addSubscriber(StringBuilder text, PartitionState state, long imsi) {
    if (state.get(new Provision.Get(imsi, false), _ -> 0) instanceof Answer.Found found) {
      SubscriberState before = found.state();
      text.append("\nsubscriber before it: ").append(before);
      text.append("\nits record's bytes: ").append(hex(blank(before.subscriber())));
      text.append("\nnotices owed: ").append(state.notices.of(imsi));
    }
  }

  private static Subscriber blank(Subscriber subscriber) {
    return subscriber.withKeys(new byte[subscriber.keys().length]);
  }

  private static String hex(Encodable value) {
    return HexFormat.of().formatHex(Encoder.bytesOf(value));
  }
}
