package io.kestrel.importer.read;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.ApiException;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Fields;
import io.kestrel.api.JsonAttributes;
import io.kestrel.api.ProfileSpec;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes a profile and static addresses of what Open5GS's own HSS would send for a document, and
 * notes whatever it cannot keep.
 */
final class Open5gsService {
  private static final int ENABLED = 2;
  private static final int MAX_RATE_UNIT = 4;
  private static final int PACKET_AND_CIRCUIT = 0;
  private static final int PACKET_ONLY = 2;
  private static final int SECONDS_A_MINUTE = 60;
  private static final int IPV4 = 1;
  private static final int IPV6 = 2;
  private static final int IPV4V6 = 3;
  private static final int MAX_SST = 255;

  /** TS 23.003 28.4.2. */
  private static final String NO_SD = "ffffff";

  private static final Pattern SD = Pattern.compile("(?:0[xX])?0*(\\p{XDigit}{1,6})");
  private static final Set<String> SLICE_FIELDS =
      Set.of("_id", "sst", "sd", "default_indicator", "session");
  private static final Set<String> SESSION_FIELDS =
      Set.of("_id", "name", "type", "qos", "ambr", "ue");

  private final Draft draft;

  /** False where the operator names the profile, which leaves only the addresses to read. */
  private final boolean wantsProfile;

  Open5gsService(Draft draft, boolean wantsProfile) {
    this.draft = draft;
    this.wantsProfile = wantsProfile;
  }

  void read(JsonNode document) {
    List<JsonNode> sessions = sessions(document);
    if (!document.has("slice")) {
      if (wantsProfile) {
        draft.note(
            "there is no slice, so a stored subscriber keeps its profile, and a new one gets 'default'");
      }
      return;
    }
    draft.staticAddresses = new TreeMap<>();
    sessions.forEach(this::readAddresses);
    if (wantsProfile) {
      ProfileSpec spec = profile(document, sessions);
      draft.profile = spec.toNamed("open5gs-" + Fields.fingerprint(spec.toNamed("open5gs")));
    }
  }

  private List<JsonNode> sessions(JsonNode document) {
    if (document.has("pdn")) {
      throw ApiException.invalid(
          "the document has the layout of Open5GS before 2.2: migrate it there first");
    }
    JsonNode slices = document.path("slice");
    if (slices.size() > 1) {
      draft.note("only the first slice is kept, so 5G loses the others");
    }
    List<JsonNode> sessions = new ArrayList<>();
    for (JsonNode session : slices.path(0).path("session")) {
      if (sessions.stream().anyMatch(other -> name(other).equals(name(session)))) {
        draft.note("a second session with the same name is dropped");
      } else {
        sessions.add(session);
        Open5gsReader.noteOtherFields(draft, session, "session.", SESSION_FIELDS);
      }
    }
    return sessions;
  }

  private ProfileSpec profile(JsonNode document, List<JsonNode> sessions) {
    Profile usual = Profile.DEFAULT;
    long uplink =
        or(rate(document, "uplink"), usual.uplinkBitsPerSecond(), "ambr.uplink", " bit/s");
    long downlink =
        or(rate(document, "downlink"), usual.downlinkBitsPerSecond(), "ambr.downlink", " bit/s");
    long mode = requireNonNullElse(Bson.number(document, "network_access_mode"), 0L);
    if (mode != PACKET_AND_CIRCUIT && mode != PACKET_ONLY) {
      throw ApiException.invalid("network_access_mode must be 0 or 2");
    }
    String timer = "subscribed_rau_tau_timer";
    int minutes =
        or(
            Bson.number(document, timer, 0, Integer.MAX_VALUE / SECONDS_A_MINUTE),
            usual.periodicUpdateSeconds() / SECONDS_A_MINUTE,
            timer,
            " minutes");
    if (sessions.isEmpty()) {
      draft.note(
          "there is no session, so a subscriber that gets this profile has no APN and cannot attach");
    }
    return new ProfileSpec(
        null,
        uplink,
        downlink,
        Bson.number(document, "access_restriction_data", 0, Integer.MAX_VALUE),
        null,
        mode == PACKET_AND_CIRCUIT,
        minutes * SECONDS_A_MINUTE,
        sessions.stream().map(session -> apn(session, uplink, downlink)).toList(),
        JsonAttributes.of(slice(document.path("slice").path(0))));
  }

  /** The usual slice needs no field, so that such a profile suits a cluster without 5G. */
  private Attributes slice(JsonNode slice) {
    if (slice.isMissingNode()) {
      return Attributes.NONE;
    }
    Open5gsReader.noteOtherFields(draft, slice, "slice.", SLICE_FIELDS);
    int sst = or(Bson.number(slice, "sst", 0, MAX_SST), 1, "slice.sst", "");
    // Open5GS reads it as a hex number, however it was typed.
    String text = slice.path("sd").isNumber() ? null : Bson.text(slice, "sd");
    if (slice.path("sd").isNumber()) {
      draft.note("slice.sd is dropped, since it is a number and not a string of hex digits");
    }
    Matcher typed = SD.matcher(requireNonNullElse(text, NO_SD));
    if (!typed.matches()) {
      throw ApiException.invalid("slice.sd must be up to 6 hex digits");
    }
    String sd = "%06x".formatted(Integer.parseInt(typed.group(1), 16));
    String name = sd.equals(NO_SD) ? "" + sst : sst + "-" + sd;
    return Attributes.NONE.with(Attribute.SLICES, name.equals("1") ? "" : name);
  }

  /** A session without a rate of its own is limited by the subscriber's alone. */
  private ApnSpec apn(JsonNode session, long ueUplink, long ueDownlink) {
    var usual = Profile.DEFAULT.apns().getFirst();
    JsonNode qos = session.path("qos");
    JsonNode arp = qos.path("arp");
    return new ApnSpec(
        name(session),
        null,
        ApnSpec.PDN_TYPES.get(or(type(session), IPV4V6, "session.type", " (IPv4v6)") - 1),
        or(Bson.number(qos, "index", 1, 254), usual.qci(), "qos.index", ""),
        or(
            Bson.number(arp, "priority_level", 1, 15),
            usual.priorityLevel(),
            "arp.priority_level",
            ""),
        isEnabled(arp, "pre_emption_capability"),
        isEnabled(arp, "pre_emption_vulnerability"),
        or(rate(session, "uplink"), ueUplink, "session.ambr.uplink", " bit/s"),
        or(rate(session, "downlink"), ueDownlink, "session.ambr.downlink", " bit/s"),
        Map.of());
  }

  private void readAddresses(JsonNode session) {
    int type = requireNonNullElse(type(session), IPV4V6);
    readAddress(session, type != IPV6, "ipv4", "addr");
    readAddress(session, type != IPV4, "ipv6", "addr6");
  }

  private void readAddress(JsonNode session, boolean carried, String field, String olderField) {
    JsonNode ue = session.path("ue");
    String address = Bson.text(ue, ue.hasNonNull(field) ? field : olderField);
    if (address != null && carried) {
      draft.addAddress(name(session), address);
    } else if (address != null) {
      draft.note("ue." + field + " is dropped, since the session's type has no use for it");
    }
  }

  private <T extends Number> T or(@Nullable T value, T otherwise, String field, String unit) {
    if (value == null) {
      draft.note(field + " is missing, and becomes " + otherwise + unit);
    }
    return requireNonNullElse(value, otherwise);
  }

  private static String name(JsonNode session) {
    return requireNonNullElse(Bson.text(session, "name"), "").toLowerCase(Locale.ROOT);
  }

  private static @Nullable Integer type(JsonNode session) {
    return Bson.number(session, "type", IPV4, IPV4V6);
  }

  private static boolean isEnabled(JsonNode arp, String field) {
    return requireNonNullElse(Bson.number(arp, field), 0L) == ENABLED;
  }

  private static @Nullable Long rate(JsonNode parent, String direction) {
    JsonNode rate = parent.path("ambr").path(direction);
    if (Bson.isBlank(rate)) {
      return null;
    }
    Long value = Bson.number(rate, "value");
    Integer unit = Bson.number(rate, "unit", 0, MAX_RATE_UNIT);
    if (value == null || unit == null) {
      throw ApiException.invalid("an ambr needs a value and a unit");
    }
    return (long) (value * Math.pow(1000, unit));
  }
}
