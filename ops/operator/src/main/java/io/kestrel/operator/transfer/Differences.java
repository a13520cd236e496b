package io.kestrel.operator.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ItemSpec;
import io.kestrel.api.Json;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.BackupReader;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Item;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Tells a dry run what a restore would change in a cluster. It shows no key. */
final class Differences {
  private final AdminClient api;
  private final Consumer<String> lines;
  private long added;
  private long changed;
  private long deleted;
  private long same;

  Differences(AdminClient api, Consumer<String> lines) {
    this.api = api;
    this.lines = lines;
  }

  void show(BackupFile backup, List<Item> items) throws IOException {
    Set<Item> stored = Set.copyOf(api.catalogue());
    for (Item item : items) {
      if (!stored.contains(item)) {
        lines.accept(ItemSpec.collectionOf(item.ref().kind()) + "/" + item.name() + " is put back");
      }
    }
    backup.read(
        "Compare",
        entries -> {
          entries.gather(Gatherers.windowFixed(RowStanding.MAX_ROWS)).forEach(this::compare);
          return entries;
        });
    lines.accept(
        "A restore would add %,d subscribers, change %,d and delete %,d. %,d would stay as they are."
            .formatted(added, changed, deleted, same));
  }

  private void compare(List<BackupReader.Entry> entries) {
    Iterator<RowStanding> standings =
        api.check(entries.stream().map(Differences::toWrite).toList()).iterator();
    entries.forEach(entry -> compare(entry, standings.next()));
  }

  private void compare(BackupReader.Entry entry, RowStanding now) {
    String imsi = Digits.unpack(entry.subscriber().imsi());
    String holder =
        now.numberHolder() == null || now.numberHolder().equals(imsi)
            ? ""
            : " (" + now.numberHolder() + " has its number now)";
    if (entry.deleted()) {
      if (now.stored() != null) {
        deleted++;
        lines.accept(imsi + " is deleted");
      }
    } else if (now.stored() == null) {
      added++;
      lines.accept(imsi + " is added" + holder);
    } else {
      List<String> fields =
          fields(
              now.stored(), SubscriberWrite.withoutSecrets(entry.subscriber().withImsData(null)));
      if (now.otherKeys()) {
        fields.add("the keys");
      }
      if (now.otherShData()) {
        fields.add("the Sh data");
      }
      if (fields.isEmpty()) {
        same++;
      } else {
        changed++;
        lines.accept(imsi + " changes " + String.join(", ", fields) + holder);
      }
    }
  }

  private static List<String> fields(SubscriberWrite stored, SubscriberWrite restored) {
    List<String> changes = new ArrayList<>();
    if (!stored.equals(restored)) {
      JsonNode from = Json.MAPPER.valueToTree(stored);
      JsonNode to = Json.MAPPER.valueToTree(restored);
      Set<String> names = new TreeSet<>();
      from.fieldNames().forEachRemaining(names::add);
      to.fieldNames().forEachRemaining(names::add);
      for (String name : names) {
        if (!shown(from, name).equals(shown(to, name))) {
          changes.add(name + " from " + shown(from, name) + " to " + shown(to, name));
        }
      }
    }
    return changes;
  }

  private static String shown(JsonNode row, String field) {
    return row.has(field) ? row.get(field).toString() : "none";
  }

  private static SubscriberWrite toWrite(BackupReader.Entry entry) {
    String imsi = Digits.unpack(entry.subscriber().imsi());
    return entry.deleted()
        ? new SubscriberWrite(imsi, null, null, null, null, null, null, null, null, null, null)
        : SubscriberWrite.of(
            entry
                .subscriber()
                .withImsData(
                    Objects.requireNonNullElse(entry.subscriber().imsData(), ImsData.NONE)),
            null);
  }
}
