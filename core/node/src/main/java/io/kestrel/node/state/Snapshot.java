package io.kestrel.node.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.Image;
import java.util.ArrayDeque;
import java.util.List;

/** A partition's state at one moment, as chunks of modest size. Each starts with its kind. */
final class Snapshot implements StateMachine.Source {
  private static final int ITEMS_PER_CHUNK = 512;

  private enum Kind {
    HEAD,
    EARLIER_SUBSCRIBERS,
    EARLIER_NUMBERS,
    NOTICES,
    ADDRESSES,
    WAIVER,
    UNLOCATED,
    COPIES,
    SIZES,
    EXTRAS,
    SUBSCRIBERS,
    NUMBERS,
    FORGOTTEN,
    RECOVERIES,
    REQUESTS,
    SWEEP_ENDS,
    UNLOCATED_SCOPE,
    FORMER_HSSES,
    AWAITED_NUMBERS,
    CLOSED_PROFILES,
    KEYS_INDEX,
    RETIRED_MMES
  }

  private final ArrayDeque<Encodable> others = new ArrayDeque<>();
  private final Image subscribers;
  private final Image extras;
  private final Image numbers;

  Snapshot(PartitionState state) {
    subscribers = state.subscribers.rows.image();
    extras = state.subscribers.extras.rows.image();
    numbers = state.numbers.rows.image();
    Encoder head = new Encoder().putEnum(Kind.HEAD);
    head.putInt(state.provisioned)
        .putInt(state.drainedSites)
        .putInt(state.movingSite)
        .putLong(state.notices.lastId);
    state.epochs.save(head);
    state.profiles.save(head);
    state.mmes.save(head);
    state.centres.save(head);
    others.add(out -> out.putRaw(head.array(), 0, head.size()));
    int subscriberRows = state.subscribers.size();
    int numberRows = state.numbers.rows.size();
    others.add(out -> out.putEnum(Kind.SIZES).putInt(subscriberRows).putInt(numberRows));
    long waiver = state.epochs.coveredWaiver;
    others.add(out -> out.putEnum(Kind.WAIVER).putLong(waiver));
    Encoder recoveries = new Encoder().putEnum(Kind.RECOVERIES);
    state.epochs.saveRecoveries(recoveries);
    others.add(out -> out.putRaw(recoveries.array(), 0, recoveries.size()));
    long forgottenIndex = state.notices.forgottenIndex;
    others.add(out -> out.putEnum(Kind.FORGOTTEN).putLong(forgottenIndex));
    addNow(Kind.KEYS_INDEX, out -> out.putLong(state.keysIndex));
    addNow(Kind.UNLOCATED, state.unlocated::save);
    Encodable requests = state.registrations.applied.earlier.saved();
    Encodable denied = state.registrations.denied.saved();
    others.add(out -> out.putEnum(Kind.REQUESTS).put(requests).put(denied));
    addNow(Kind.UNLOCATED_SCOPE, state.unlocated::saveScope);
    addNow(Kind.FORMER_HSSES, state.formerHsses::save);
    addNow(Kind.RETIRED_MMES, state.retiredMmes::save);
    addNow(Kind.CLOSED_PROFILES, state.profiles::saveClosed);
    addNow(Kind.SWEEP_ENDS, state.profiles::saveEnds);
    addInChunks(Kind.AWAITED_NUMBERS, state.messageWaiting.awaitedNumbers.all());
    addInChunks(Kind.NOTICES, state.notices.all());
    addInChunks(Kind.COPIES, state.notices.savedCopies());
    addInChunks(
        Kind.ADDRESSES,
        state.staticAddresses.entrySet().stream()
            .map(entry -> addresses(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Adds one chunk to a state that began empty. */
  static void load(PartitionState state, Decoder in) {
    int firstRow = state.subscribers.size();
    switch (in.getEnum(Kind.values())) {
      case HEAD -> {
        state.provisioned = in.getInt();
        state.drainedSites = in.getInt();
        state.movingSite = in.getInt();
        state.notices.lastId = in.getLong();
        state.epochs.load(in);
        state.profiles.load(in);
        state.mmes.load(in, ServingNode::decode);
        state.centres.load(in, ServiceCentre::decode);
      }
      case WAIVER -> state.epochs.coveredWaiver = in.getLong();
      case RECOVERIES -> state.epochs.loadRecoveries(in);
      case FORGOTTEN -> state.notices.forgottenIndex = in.getLong();
      case UNLOCATED -> state.unlocated.load(in);
      case REQUESTS -> {
        state.registrations.applied.earlier.load(in);
        state.registrations.denied.load(in);
      }
      case UNLOCATED_SCOPE -> state.unlocated.loadScope(in);
      case RETIRED_MMES -> state.retiredMmes.load(in);
      case CLOSED_PROFILES -> state.profiles.loadClosed(in);
      case KEYS_INDEX -> state.keysIndex = in.getLong();
      case SWEEP_ENDS -> state.profiles.loadEnds(in);
      case FORMER_HSSES -> state.formerHsses.load(in);
      case AWAITED_NUMBERS ->
          in.getAll(AwaitedNumbers.Awaited::decode)
              .forEach(state.messageWaiting.awaitedNumbers::add);
      case SIZES -> {
        state.subscribers.index.reserve(in.getInt());
        state.numbers.index.reserve(in.getInt());
      }
      case EXTRAS -> {
        state.subscribers.extras.rows.load(in);
        state.subscribers.extras.index.addLoaded();
      }
      case SUBSCRIBERS -> {
        state.subscribers.rows.load(in);
        state.onSubscribersLoaded(firstRow);
      }
      case EARLIER_SUBSCRIBERS -> {
        state.subscribers.loadEarlier(in);
        state.onSubscribersLoaded(firstRow);
      }
      case EARLIER_NUMBERS -> state.numbers.loadEarlier(in);
      case NUMBERS -> {
        state.numbers.rows.load(in);
        state.numbers.index.addLoaded();
      }
      case NOTICES -> in.getAll(Owed::decode).forEach(state.notices::load);
      case COPIES -> in.getAll(OwedNotices.SavedCopy::decode).forEach(state.notices::load);
      case ADDRESSES -> {
        for (int left = in.getInt(); left > 0; left--) {
          state.staticAddresses.put(in.getLong(), in.getAll(StaticAddress::decode));
        }
      }
    }
  }

  @Override
  public boolean hasNext() {
    return !others.isEmpty() || extras.hasNext() || subscribers.hasNext() || numbers.hasNext();
  }

  @Override
  public void next(Encoder out) {
    if (!others.isEmpty()) {
      out.put(others.remove());
    } else if (extras.hasNext()) {
      extras.next(out.putEnum(Kind.EXTRAS));
    } else if (subscribers.hasNext()) {
      subscribers.next(out.putEnum(Kind.SUBSCRIBERS));
    } else {
      numbers.next(out.putEnum(Kind.NUMBERS));
    }
  }

  @Override
  public void close() {
    subscribers.close();
    extras.close();
    numbers.close();
  }

  private static Encodable addresses(long imsi, List<StaticAddress> addresses) {
    return out -> out.putLong(imsi).putAll(addresses, out::put);
  }

  private void addNow(Kind kind, Encodable part) {
    Encoder chunk = new Encoder().putEnum(kind).put(part);
    others.add(out -> out.putRaw(chunk.array(), 0, chunk.size()));
  }

  private void addInChunks(Kind kind, List<? extends Encodable> items) {
    for (int from = 0; from < items.size(); from += ITEMS_PER_CHUNK) {
      List<? extends Encodable> part =
          items.subList(from, Math.min(items.size(), from + ITEMS_PER_CHUNK));
      others.add(out -> out.putEnum(kind).putAll(part, out::put));
    }
  }
}
