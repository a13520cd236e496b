package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.Fields;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.TransportKey;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A row as {@code hss import --show} prints it. */
final class ShownRow {
  private final StringJoiner text = new StringJoiner(" ");
  private final boolean update;

  private ShownRow(boolean update) {
    this.update = update;
  }

  static String of(SubscriberWrite write, boolean update) {
    Subscriber row = write.toSubscriber(Fields.imsi(write.imsi()));
    var shown = new ShownRow(update);
    shown.add("imsi", write.imsi(), Digits.unpack(row.imsi()));
    shown.add("msisdn", write.msisdn(), Digits.unpack(row.msisdn()));
    shown.add("keys", write.k(), checkValues(row.keys()));
    shown.add("amf", write.amf(), "%04x".formatted(row.amf()));
    shown.add("sqn", write.sqn(), requireNonNullElse(write.sqn(), 0L));
    shown.add("profile", write.profile(), row.profile());
    shown.add("barred", write.barred(), row.barred());
    shown.add(
        "addresses",
        write.staticAddresses(),
        requireNonNullElse(write.staticAddresses(), Map.of()));
    for (Attribute each : Attribute.Scope.SUBSCRIBER.attributes()) {
      Object given = write.attributes().get(each.field);
      if (each == Attribute.STATUS) {
        shown.add(each.field, given, row.status().name().toLowerCase(Locale.ROOT));
      } else if (given != null) {
        shown.add(each.field, given, row.attributes().text(each));
      }
    }
    return shown.text.toString();
  }

  private void add(String field, @Nullable Object given, Object value) {
    text.add(field + "=" + (update && given == null ? "as-stored" : value));
  }

  private static String checkValues(byte[] keys) {
    int half = keys.length / 2;
    return half == 0
        ? "none"
        : TransportKey.checkValue(Arrays.copyOf(keys, half))
            + "/"
            + TransportKey.checkValue(Arrays.copyOfRange(keys, half, keys.length));
  }
}
