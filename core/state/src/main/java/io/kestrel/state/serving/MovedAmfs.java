package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * An AMF may come back at another address, and its withdrawals would then hold phones back for
 * ever. So one that has failed goes to where the AMF was seen last.
 */
final class MovedAmfs {
  static final int CHUNK = 253;

  private static final int MAX_AMFS = 512;

  private record Seen(String guami, String address) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.putString(guami).putString(address);
    }
  }

  /** By GUAMI, the address of its last registration. The one that was longest ago is first. */
  private final SequencedMap<String, String> addresses = new LinkedHashMap<>();

  private final Registrar registrar;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;

  MovedAmfs(Registrar registrar, SubscriberTable subscribers, OwedNotices notices) {
    this.registrar = registrar;
    this.subscribers = subscribers;
    this.notices = notices;
  }

  /** Call it for each registration that takes effect. */
  void note(Amf amf) {
    addresses.putLast(amf.guami(), amf.address());
    if (addresses.size() > MAX_AMFS) {
      addresses.pollFirstEntry();
    }
  }

  /** Sends again each withdrawal for which this AMF, or else an MME, has to wait. */
  void pursue(Applying entry, int row, @Nullable Amf asker) {
    for (Owed owed : notices.of(subscribers.imsi(row))) {
      if (owed.kind() != Owed.Kind.AMF_WITHDRAWAL || !notices.scscfs.hasFailed(owed)) {
        continue;
      }
      Amf former = Amf.of(owed.target());
      if (asker != null && asker.isSame(former)) {
        resend(entry, row, owed, asker.address());
      } else if (owed.insistent()) {
        resend(
            entry,
            row,
            owed,
            entry.since(Level.V10)
                ? addresses.getOrDefault(former.guami(), former.address())
                : searchBefore10(former, row).address());
      }
    }
  }

  private void resend(Applying entry, int row, Owed owed, String address) {
    Amf former = Amf.of(owed.target());
    Amf moved = former.at(address);
    if (!moved.equals(former) && moved.isSound()) {
      registrar.owe(entry, row, owed.kind(), moved.host());
    } else {
      notices.scscfs.await(entry, owed.imsi(), owed.target().key());
    }
  }

  /** Its newest registration since the row's last. That missed an AMF with no template. */
  private Amf searchBefore10(Amf amf, int ofRow) {
    ServingTable table = registrar.table;
    if (table
        .shared()
        .filter(node -> node.host().name().equals(amf.guami()))
        .allMatch(node -> amf.at(Amf.of(node.host()).address()).equals(amf))) {
      return amf;
    }
    Amf last = amf;
    long lastIndex = table.writes.index(table.placeOf(ofRow));
    for (int place = 0; place < table.places(); place++) {
      // A restored record has had no write, and a purge is no registration.
      if (table.writes.index(place) > lastIndex) {
        int row = table.rowAt(place);
        NodeRegistration node = table.sinceIndex(row) > lastIndex ? table.node(row) : null;
        if (node != null && node.host().name().equals(amf.guami())) {
          last = Amf.of(node.host());
          lastIndex = table.sinceIndex(row);
        }
      }
    }
    return last;
  }

  void save(Chunks chunks) {
    chunks.addAll(
        CHUNK,
        addresses.entrySet().stream()
            .map(each -> new Seen(each.getKey(), each.getValue()))
            .toList());
  }

  void load(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      addresses.putLast(in.getString(), in.getString());
    }
  }
}
