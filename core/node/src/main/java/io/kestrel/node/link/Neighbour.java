package io.kestrel.node.link;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Contact;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Heading;
import io.kestrel.raft.Message;
import io.kestrel.raft.Origin;
import io.kestrel.raft.Position;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Another shard at the far end of an open link, and what it has said that it hosts. */
public final class Neighbour implements Origin {
  public final KeyNews keyNews;
  final Link link;
  final ToShard.@Nullable Hosting[] hosted;
  final Contact contact;
  final Lineage.Acquaintance acquaintance;

  /** Whether we have sent it a {@link ToShard.Remembered}. */
  boolean reminded;

  /** Whether we have had its own. Until then our age would replace what it remembers. */
  boolean compared;

  /** Whether one of us has withdrawn. See {@link Neighbours#part}. */
  boolean parted;

  boolean flushesQuickly;
  boolean canWrite = true;
  int nearSites;
  long stampNanos;
  boolean listed;
  boolean remembers;
  private boolean toldThatWeRemember;
  int unnotedGrants;
  ToShard.@Nullable Missed missed;
  ToShard.@Nullable Missed toldMissed;
  final Echoes echoes = new Echoes();
  ToShard.Roster roster = new ToShard.Roster(List.of(), List.of(), List.of());
  final LastEnvelopes received;

  /** By partition, as {@link ToShard.Holds} has told us, and as we have told it. */
  private final Map<Integer, ToShard.Holds> logs = new HashMap<>();

  private Map<Integer, ToShard.Holds> toldLogs = Map.of();
  private final Outgoing outgoing;
  private final Queue<KeyCheck> keyChecks = new ArrayDeque<>();

  /** A link encodes a message at once, so one of these serves for all. */
  @SuppressWarnings("NullAway.Init")
  private static final class Outgoing implements Encodable {
    final LastEnvelopes sent;
    int partition;
    Heading heading;
    Message message;

    Outgoing(int partitions) {
      sent = new LastEnvelopes(partitions);
    }

    @Override
    public void encode(Encoder out) {
      sent.write(partition, heading, message, out);
    }

    @Override
    public String toString() {
      return new ToShard.Replication(partition, heading.around(message)).toString();
    }
  }

  /** Whether it has been found to hold a replica of one of ours since its last heartbeat. */
  boolean partner;

  long heartbeatNanos;

  Neighbour(Link link, int partitions, Contact contact, Lineage.Acquaintance acquaintance) {
    this.acquaintance = acquaintance;
    this.link = link;
    hosted = new ToShard.Hosting[partitions];
    this.contact = contact;
    keyNews = new KeyNews(link, partitions);
    received = new LastEnvelopes(partitions);
    outgoing = new Outgoing(partitions);
  }

  public Endpoint endpoint() {
    return link.peer();
  }

  /** Closes the link, if it is silent. What it has announced then counts no more. */
  public void closeIfSilent() {
    if (!contact.isHeard()) {
      link.close();
    }
  }

  public Release release() {
    return link.peerRelease();
  }

  public void send(ToShard message) {
    if (message instanceof ToShard.Replication(int partition, Envelope envelope)) {
      answer(partition, envelope);
    } else {
      link.send(message);
    }
  }

  @Override
  public void answer(int partition, Envelope envelope) {
    send(partition, envelope.heading(), envelope.message());
  }

  void send(int partition, Heading heading, Message message) {
    outgoing.partition = partition;
    outgoing.heading = heading;
    outgoing.message = message;
    link.send(outgoing);
  }

  public void tell(ToShard.Granted granted) {
    unnotedGrants++;
    send(granted);
  }

  public void sayThatWeRemember() {
    if (!toldThatWeRemember) {
      toldThatWeRemember = true;
      send(new ToShard.Remembers());
    }
  }

  /** Whether it has sent {@link ToShard.Remembers}. */
  public boolean remembers() {
    return remembers;
  }

  public boolean hasNotedAllGrants() {
    return unnotedGrants == 0;
  }

  public KeyCheck ask(ToShard.CheckKeys question) {
    var check = new KeyCheck(this::isGood, KeyCheck.Result.AWAITED);
    keyChecks.add(check);
    send(question);
    return check;
  }

  void onKeysChecked(boolean ended) {
    KeyCheck check = keyChecks.poll();
    if (check == null) {
      throw new MalformedException("no check of keys is open");
    }
    check.onAnswer(ended);
  }

  /** Whether its disk takes changes, by its last heartbeat. */
  public boolean canWrite() {
    return canWrite;
  }

  public boolean isGood() {
    return contact.isGood();
  }

  public boolean isWritable() {
    return link.isWritable();
  }

  /** Whether it has begun a replica that has neither a generation nor any keys. */
  public boolean hasAnEmptyReplica(int partition) {
    ToShard.Hosting hosting = hosted[partition];
    return hosting != null && hosting.generation() == 0 && hosting.keysIndex() == 0;
  }

  void onHolds(ToShard.Holds holds) {
    logs.compute(
        holds.partition(), (id, _) -> holds.equals(ToShard.Holds.nothing(id)) ? null : holds);
  }

  /** Sends what has changed since the last call. */
  public void tellLogs(Map<Integer, ToShard.Holds> ours) {
    if (!ours.equals(toldLogs)) {
      Stream.concat(toldLogs.keySet().stream(), ours.keySet().stream())
          .distinct()
          .filter(partition -> !Objects.equals(ours.get(partition), toldLogs.get(partition)))
          .forEach(
              partition -> send(ours.getOrDefault(partition, ToShard.Holds.nothing(partition))));
      toldLogs = ours;
    }
  }

  public boolean mayHostAny() {
    return !listed || Arrays.stream(hosted).anyMatch(Objects::nonNull);
  }

  /** Whether it has a replica, or one that has retired. */
  public boolean hasACopy(int partition) {
    return hosted[partition] != null || (!logs.isEmpty() && lastOf(partition) != null);
  }

  /** Whether it has a copy that is not known to end at this position, or before it. */
  public boolean mayBeAheadOf(int partition, Position ours) {
    Position theirs = lastOf(partition);
    return theirs == null ? hosted[partition] != null : theirs.isAheadOf(ours);
  }

  /** Where its log ends, if it has said so, and is in reach with a disk that works. */
  public @Nullable Position usableLog(int partition) {
    return canWrite && contact.isGood() ? lastOf(partition) : null;
  }

  public ToShard.@Nullable Hosting hosting(int partition) {
    return hosted[partition];
  }

  /** The generation of its replica, or -1 if it has none. */
  public long generation(int partition) {
    ToShard.Hosting hosting = hosted[partition];
    return hosting == null ? -1 : hosting.generation();
  }

  public Descent descent(int partition) {
    ToShard.Holds holds = logs.get(partition);
    return holds == null ? Descent.UNKNOWN : holds.descent();
  }

  private @Nullable Position lastOf(int partition) {
    ToShard.Holds holds = logs.get(partition);
    return holds == null ? null : holds.last();
  }
}
