package io.kestrel.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the change feed's lines of JSON, which docs/changes.md describes. Each begins with its
 * type. A storm makes 75,000 a second, so it builds no trees.
 */
public final class ChangeLines {
  public static final String PATH = "/v1/changes";

  /** In the place of a cursor. */
  public static final String NOW = "now";

  // Types of lines, each of which has a field of the same name.
  public static final String CURSOR = "cursor";
  public static final String ERROR = "error";

  private static final DateTimeFormatter MILLIS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private interface Body {
    void write() throws IOException;
  }

  private final OutputStream out;
  private final JsonGenerator json;

  public ChangeLines(OutputStream out) throws IOException {
    this.out = out;
    json = Json.MAPPER.createGenerator(out).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
    json.setRootValueSeparator(null);
  }

  /** How a line of this type begins. */
  public static String startOf(String type) {
    return "{\"type\":\"" + type + '"';
  }

  /** A line that says where the reader stands. */
  public void mark(String type, long millis) {
    line(type, () -> time("time", millis));
  }

  /** {@code completeMillis} is 0 while the reader catches up. */
  public void cursor(String cursor, long completeMillis) {
    line(
        CURSOR,
        () -> {
          time("completeAt", completeMillis);
          text(CURSOR, cursor);
        });
    flush();
  }

  public void withheld(long imsi) {
    line("withheld", () -> digits("imsi", imsi));
  }

  public void error(String reason) {
    line(ERROR, () -> text(ERROR, reason));
    flush();
  }

  public void change(FeedEvent.Dated dated, long millis, Supplier<List<Item>> catalogue) {
    switch (dated.event()) {
      case FeedEvent.Stored(Kind kind, Subscriber subscriber) ->
          change("subscriber", kind, dated, millis, () -> stored(kind, subscriber));
      case FeedEvent.Deleted(long imsi) ->
          change("subscriber", Kind.DELETED, dated, millis, () -> digits("imsi", imsi));
      case FeedEvent.Registration now ->
          change("registration", now.kind(), dated, millis, () -> registration(now));
      case FeedEvent.ItemStored(Item item) ->
          change(
              "item",
              Kind.ITEM_STORED,
              dated,
              millis,
              () -> {
                name(item.ref());
                json.writePOJOField("item", ItemSpec.of(item));
              });
      case FeedEvent.ItemDeleted(Item.Ref item) ->
          change("item", Kind.ITEM_DELETED, dated, millis, () -> name(item));
      case FeedEvent.Catalogue _ -> {
        // Reading it may fail, which must leave no half line.
        Object all = CatalogueSpec.show(List.of(Item.Kind.values()), catalogue.get());
        change(
            "catalogue",
            Kind.CATALOGUE,
            dated,
            millis,
            () -> json.writePOJOField("catalogue", all));
      }
      case FeedEvent.Row _, FeedEvent.Location _ ->
          throw new IllegalArgumentException("a backup's events are never shown");
    }
  }

  private void change(String type, Kind kind, FeedEvent.Dated dated, long millis, Body body) {
    line(
        type,
        () -> {
          text("event", nameOf(kind));
          time("time", millis);
          json.writeNumberField("index", dated.index());
          flag("catchUp", dated.state());
          body.write();
        });
  }

  private static String nameOf(Kind kind) {
    return switch (kind) {
      case ADDED -> "added";
      case CHANGED, REKEYED, CATALOGUE, ROW, LOCATION -> "changed";
      case DELETED, ITEM_DELETED -> "deleted";
      case REGISTERED, NEW_DEVICE -> "registered";
      case PURGED -> "purged";
      case ENDED -> "ended";
      case ITEM_STORED -> "stored";
    };
  }

  private void stored(Kind kind, Subscriber subscriber) throws IOException {
    digits("imsi", subscriber.imsi());
    flag("keysChanged", kind == Kind.REKEYED);
    json.writeObjectFieldStart("subscriber");
    digits("msisdn", subscriber.msisdn());
    text("amf", HexFormat.of().toHexDigits((short) subscriber.amf()));
    text("profile", subscriber.profile());
    json.writeBooleanField("barred", subscriber.barred());
    json.writePOJOField("staticAddresses", SubscriberView.addressesOf(subscriber));
    for (Map.Entry<String, ?> own :
        JsonAttributes.of(subscriber.unreserved().attributes()).entrySet()) {
      json.writePOJOField(own.getKey(), own.getValue());
    }
    json.writeEndObject();
  }

  private void registration(FeedEvent.Registration now) throws IOException {
    digits("imsi", now.imsi());
    text("mme", now.mme().isEmpty() ? null : now.mme());
    text("visitedPlmn", Visits.plmn(now.visit()));
    text("rat", Visits.rat(now.visit()));
    text("registeredAt", Visits.time(now.visit()));
    digits("imeisv", now.device());
    flag("deviceChanged", now.kind() == Kind.NEW_DEVICE);
    digits("previousImeisv", now.formerDevice());
  }

  private void name(Item.Ref item) throws IOException {
    text("collection", ItemSpec.collectionOf(item.kind()));
    text("name", item.name());
  }

  private void line(String type, Body body) {
    try {
      json.writeStartObject();
      text("type", type);
      body.write();
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flush() {
    try {
      json.flush();
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  // These leave out a field that has no value.

  private void text(String field, @Nullable String value) throws IOException {
    if (value != null) {
      json.writeStringField(field, value);
    }
  }

  private void digits(String field, long packed) throws IOException {
    text(field, packed == Digits.NONE ? null : Digits.unpack(packed));
  }

  private void time(String field, long millis) throws IOException {
    text(field, millis == 0 ? null : MILLIS.format(Instant.ofEpochMilli(millis)));
  }

  private void flag(String field, boolean value) throws IOException {
    if (value) {
      json.writeBooleanField(field, true);
    }
  }
}
