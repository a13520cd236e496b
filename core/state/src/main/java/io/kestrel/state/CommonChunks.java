package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.TokenList;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.SavedNotices;
import io.kestrel.state.part.Chunks;
import java.util.List;

/**
 * The chunks of a snapshot that belong to no application, and the place of the parts' among them.
 */
final class CommonChunks {
  private static final int HEAD = 0;
  private static final int EARLIER_SUBSCRIBERS = 1;
  private static final int EARLIER_NUMBERS = 2;
  private static final int NOTICES = 3;
  private static final int ADDRESSES = 4;
  private static final int WAIVER = 5;
  private static final int COPIES = 7;
  private static final int SIZES = 8;
  private static final int EXTRAS = 9;
  private static final int SUBSCRIBERS = 10;
  private static final int NUMBERS = 11;
  private static final int FORGOTTEN = 12;
  private static final int RECOVERIES = 13;
  private static final int KEYS_INDEX = 20;

  // These came with level 7. The level comes first, so that a release without its level reads no
  // further.
  private static final int LEVEL = 22;
  private static final int DOUBT = 35;
  private static final int ISSUERS = 46;
  private static final int TOKENS = 103;

  private static final int LAST_WRITES = 23;

  private static final int ALERTS = 26;

  // From level 8 on.
  private static final int UNWAIVED_LOSS = 140;

  // From level 9 on.
  private static final int GIVEN_INDS = 47;
  private static final int KEY_HISTORY = 48;
  private static final int QUARANTINE = 220;
  private static final int RELEASES = 221;
  private static final int COMPARISONS = 215;

  // From level 10 on.
  private static final int VOID_INDEX = 222;

  private CommonChunks() {}

  static void save(PartitionState state, Chunks chunks) {
    if (state.level.atLeast(Level.V7)) {
      chunks.add(LEVEL, out -> out.putByte(state.level.number()));
    }
    chunks.add(
        HEAD,
        out -> {
          out.putInt(state.subscribers.provisioned)
              .putInt(state.drainedSites)
              .putInt(state.movingSite)
              .putLong(state.notices.lastId);
          state.epochs.save(out);
          state.eps.saveHead(out, state.level);
        });
    chunks.add(
        SIZES, out -> out.putInt(state.subscribers.size()).putInt(state.numbers.rows.size()));
    chunks.add(WAIVER, out -> out.putLong(state.epochs.coveredWaiver));
    chunks.add(RECOVERIES, state.epochs::saveRecoveries);
    chunks.add(FORGOTTEN, out -> out.putLong(state.notices.forgottenIndex));
    chunks.add(KEYS_INDEX, out -> out.putLong(state.keysIndex()));
    if (state.keyHistory.afterIndex() < state.keysIndex()) {
      chunks.add(KEY_HISTORY, state.keyHistory.since(0));
    }
    if (state.epochs.hasUnwaivedLoss) {
      chunks.add(UNWAIVED_LOSS, _ -> {});
    }
    if (state.numbers.doubt() != 0) {
      chunks.add(DOUBT, out -> out.putLong(state.numbers.doubt()));
    }
    if (state.tokens.version() != 0) {
      chunks.add(TOKENS, state.tokens);
    }
    if (state.subscribers.voidIndex != 0) {
      chunks.add(VOID_INDEX, out -> out.putLong(state.subscribers.voidIndex));
    }
    state.quarantine.save(QUARANTINE, RELEASES, chunks);
    if (state.comparisons.likeness().index() != 0) {
      chunks.add(COMPARISONS, state.comparisons::save);
    }
    Parts.of(state).forEach(part -> part.save(chunks));
    chunks.addAll(NOTICES, state.notices.saved.all());
    chunks.addAll(COPIES, state.notices.saved.copies());
    if (state.level.atLeast(Level.V7)) {
      chunks.add(ISSUERS, out -> state.epochs.saveIssuers(out, state.level));
      chunks.addAll(ALERTS, state.notices.saved.alerts());
    }
    chunks.addAll(
        ADDRESSES,
        state.subscribers.staticAddresses.entrySet().stream()
            .map(entry -> addresses(entry.getKey(), entry.getValue()))
            .toList());
    chunks.addRows(EXTRAS, state.subscribers.extras.rows);
    chunks.addRows(SUBSCRIBERS, state.subscribers.rows);
    chunks.addRows(NUMBERS, state.numbers.rows);
    chunks.addRows(LAST_WRITES, state.subscribers.lastWrites.rows);
    chunks.addRows(GIVEN_INDS, state.givenInds.rows);
    state.subscribers.graves.save(chunks);
  }

  /** Adds one chunk to a state that began empty. */
  static void load(PartitionState state, Decoder in) {
    int firstRow = state.subscribers.size();
    int kind = in.getByte();
    switch (kind) {
      case LEVEL -> state.level = Level.of(in.getByte());
      case HEAD -> {
        state.subscribers.provisioned = in.getInt();
        state.drainedSites = in.getInt();
        state.movingSite = in.getInt();
        state.notices.lastId = in.getLong();
        state.epochs.load(in);
        state.eps.loadHead(in);
      }
      case WAIVER -> state.epochs.coveredWaiver = in.getLong();
      case RECOVERIES -> state.epochs.loadRecoveries(in);
      case UNWAIVED_LOSS -> state.epochs.hasUnwaivedLoss = true;
      case ISSUERS -> state.epochs.loadIssuers(in, state.level);
      case FORGOTTEN -> state.notices.forgottenIndex = in.getLong();
      case KEYS_INDEX -> {
        state.keyHistory = new KeyHistory(KeyHistory.Span.unknownUpTo(in.getLong()));
        state.endedKeys.noteForAll(state.keysIndex());
      }
      case KEY_HISTORY -> state.keyHistory = new KeyHistory(KeyHistory.Span.decode(in));
      case RELEASES -> state.quarantine.loadRelease(in);
      case QUARANTINE -> {
        state.quarantine.load(in);
        state.hasQuarantine = state.quarantine.size() > 0;
      }
      case DOUBT -> state.numbers.beginDoubt(in.getLong());
      case TOKENS -> state.tokens = TokenList.decode(in);
      case VOID_INDEX -> state.subscribers.voidIndex = in.getLong();
      case COMPARISONS -> state.comparisons.load(in);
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
        onRowsLoaded(state, firstRow);
      }
      case EARLIER_SUBSCRIBERS -> {
        state.subscribers.loadEarlier(in);
        onRowsLoaded(state, firstRow);
      }
      case LAST_WRITES -> state.subscribers.lastWrites.rows.load(in);
      case GIVEN_INDS -> state.givenInds.rows.load(in);
      case EARLIER_NUMBERS -> state.numbers.loadEarlier(in);
      case NUMBERS -> {
        state.numbers.rows.load(in);
        state.numbers.index.addLoaded();
      }
      case NOTICES -> in.getAll(Owed::decode).forEach(state.notices.saved::load);
      case COPIES -> in.getAll(SavedNotices.Copy::decode).forEach(state.notices.saved::load);
      case ALERTS -> in.getAll(SavedNotices.Alert::decode).forEach(state.notices.saved::load);
      case ADDRESSES -> {
        for (int left = in.getInt(); left > 0; left--) {
          state.subscribers.staticAddresses.put(in.getLong(), in.getAll(StaticAddress::decode));
        }
      }
      default -> {
        if (!state.subscribers.graves.load(kind, in)
            && Parts.of(state).stream().noneMatch(part -> part.load(kind, in))) {
          throw MalformedException.unknown("kind of chunk", kind);
        }
      }
    }
  }

  private static void onRowsLoaded(PartitionState state, int firstRow) {
    state.subscribers.onRowsLoaded(firstRow);
    Parts.of(state).forEach(part -> part.onRowsLoaded(firstRow));
  }

  private static Encodable addresses(long imsi, List<StaticAddress> addresses) {
    return out -> out.putLong(imsi).putAll(addresses, out::put);
  }
}
