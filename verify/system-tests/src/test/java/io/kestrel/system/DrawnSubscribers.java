package io.kestrel.system;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.ItemSpec;
import io.kestrel.api.Json;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Syntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A seeded catalogue, and subscribers that the API would take, with names that invite misreading.
 */
final class DrawnSubscribers {
  private static final Object[] NAMES = {
    "1", "0", "NO", "yes", "007", "1e5", "imsi", "ki", "xor", "encrypted", "srsran-qci7", "gold"
  };
  private static final Object[] RATES = {
    1, 999, 50_000_000, 500_000_000, 3_000_000_001L, Syntax.MAX_BITS_PER_SECOND
  };
  private static final List<String> SHARED_APNS = List.of("corp", "ims", "1", "iot.example");

  private final Random random;
  private final Map<Item.Ref, Item> catalogue = new LinkedHashMap<>();
  private int addresses;

  DrawnSubscribers(long seed) {
    random = new Random(seed);
    catalogue.put(Profile.DEFAULT.ref(), Profile.DEFAULT);
    SHARED_APNS.forEach(name -> define(Item.Kind.APN, name, apn(name)));
    for (Object name : NAMES) {
      define(Item.Kind.AGREEMENT, name.toString(), object().put("default", "deny"));
      define(Item.Kind.PROFILE, name.toString(), profile());
    }
  }

  List<Item> catalogue() {
    return List.copyOf(catalogue.values());
  }

  Subscriber subscriber(int index) {
    ObjectNode row = object().put("k", key()).put("opc", key());
    maybe(row, "msisdn", "4477009%05d".formatted(index), "1" + index);
    maybe(row, "amf", "0000", "9001", "1e10");
    maybe(row, "sqn", 32, random.nextLong(1L << 40));
    maybe(row, "profile", NAMES);
    maybe(row, "barred", true);
    maybe(row, "extraApns", some(SHARED_APNS));
    maybe(row, "extraBarring", some(List.of("international", "roamer-home-apns")));
    maybe(row, "roaming", true, false, oneOf(NAMES), oneOf(NAMES));
    maybeRates(row);
    maybe(row, "iccid", "89441%010d%03d0".formatted(index, random.nextInt(6)));
    // Not swapping: any write to such a SIM first ends its swap.
    maybe(row, "status", "stock", "swapped");
    if (row.path("status").asText().equals("swapped")) {
      row.put("swappedTo", "0010199%08d".formatted(index));
    }
    long imsi = Digits.pack("0010172%08d".formatted(index));
    Profile sold = requireNonNull(parse(row, imsi).soldPlan().resolve(catalogue::get));
    some(sold.apns()).forEach(apn -> addAddresses(row, apn));
    Subscriber subscriber = parse(row, imsi);
    ServiceRules.check(subscriber, null, catalogue::get);
    return subscriber;
  }

  private void addAddresses(ObjectNode row, Apn apn) {
    int n = ++addresses;
    List<String> carried =
        some(List.of("10.0.%d.%d".formatted(n >> 8, n & 255), "2001:DB8:%x::1".formatted(n)))
            .stream()
            .filter(address -> apn.carries(new StaticAddress(apn.name(), address)))
            .toList();
    if (!carried.isEmpty() && !apn.name().equals(Apn.WILDCARD)) {
      row.withObjectProperty("staticAddresses").put(apn.name(), String.join(",", carried));
    }
  }

  private ObjectNode profile() {
    ObjectNode profile = object();
    maybeRates(profile);
    maybe(profile, "accessRestrictions", 1, 48);
    maybe(profile, "sms", false);
    maybe(profile, "periodicUpdateSeconds", 0, 59, 3600);
    maybe(profile, "roaming", false, oneOf(NAMES));
    maybe(profile, "extraApns", some(SHARED_APNS));
    maybe(profile, "rfsp", 7);
    ArrayNode apns = profile.putArray("apns");
    some(List.of("internet", "ims", "Mms")).forEach(name -> apns.add(apn(name)));
    if (!apns.isEmpty() && random.nextBoolean()) {
      apns.add(apn(Apn.WILDCARD));
    }
    return profile;
  }

  private ObjectNode apn(String name) {
    ObjectNode apn = object().put("name", name);
    maybeRates(apn);
    maybe(apn, "pdnType", ApnSpec.PDN_TYPES.toArray());
    maybe(apn, "qci", 5, 7, 200);
    maybe(apn, "priorityLevel", 1, 15);
    maybe(apn, "mayPreempt", true, false);
    maybe(apn, "preemptable", true, false);
    maybe(apn, "gateway", "192.0.2.17");
    return apn;
  }

  private void define(Item.Kind kind, String name, ObjectNode fields) {
    Item item = Json.parse(Json.bytes(fields), ItemSpec.typeOf(kind)).toItem(name, null);
    ServiceRules.check(item, null);
    catalogue.put(item.ref(), item);
  }

  private void maybeRates(ObjectNode parent) {
    maybe(parent, "uplinkBitsPerSecond", RATES);
    maybe(parent, "downlinkBitsPerSecond", RATES);
  }

  private void maybe(ObjectNode parent, String field, Object... values) {
    if (random.nextBoolean()) {
      parent.set(field, Json.MAPPER.valueToTree(oneOf(values)));
    }
  }

  private Object oneOf(Object[] values) {
    return values[random.nextInt(values.length)];
  }

  private <T> List<T> some(List<T> values) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, random.nextInt(values.size() + 1));
  }

  private String key() {
    byte[] key = new byte[16];
    random.nextBytes(key);
    return HexFormat.of().formatHex(key);
  }

  private static Subscriber parse(ObjectNode row, long imsi) {
    return Json.parse(Json.bytes(row), SubscriberWrite.class).toSubscriber(imsi);
  }

  private static ObjectNode object() {
    return Json.MAPPER.createObjectNode();
  }
}
