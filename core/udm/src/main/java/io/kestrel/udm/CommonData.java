package io.kestrel.udm;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.protocol.Amf;
import io.kestrel.udm.http.JsonIn;
import io.kestrel.udm.http.JsonOut;
import io.kestrel.udm.http.Problem;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;

/** The types of TS 29.571 that several services read or write. */
final class CommonData {
  private static final Pattern MCC = Pattern.compile("\\d{3}");
  private static final Pattern MNC = Pattern.compile("\\d{2,3}");
  private static final Pattern SIX_HEX_DIGITS = Pattern.compile("\\p{XDigit}{6}");
  private static final Pattern INSTANCE_ID =
      Pattern.compile("[\\w-]{1," + Amf.MAX_INSTANCE_ID + "}");
  private static final Pattern DOMAIN = Pattern.compile("[\\w.-]{1,253}");
  private static final String NO_DIFFERENTIATOR = "ffffff";

  /** A PlmnId. */
  static final class PlmnId implements JsonIn.Members {
    private String mcc = "";
    private String mnc = "";

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "mcc" -> mcc = value.text(MCC, "3 digits");
        case "mnc" -> mnc = value.text(MNC, "2 or 3 digits");
        default -> {}
      }
    }

    String digits() {
      return required(mcc, "mcc") + required(mnc, "mnc");
    }
  }

  /** An AMF's name. */
  static final class Guami implements JsonIn.Members {
    final PlmnId plmn = new PlmnId();
    private String amfId = "";

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "plmnId" -> value.object(plmn);
        case "amfId" -> amfId = value.text(SIX_HEX_DIGITS, "6 hex digits");
        default -> {}
      }
    }

    String name() {
      required(amfId, "guami.amfId");
      return Amf.guami(
          required(plmn.mcc, "guami.plmnId.mcc"), required(plmn.mnc, "guami.plmnId.mnc"), amfId);
    }
  }

  /** A slice. */
  static final class Snssai implements JsonIn.Members {
    private String sst = "";
    private String sd = NO_DIFFERENTIATOR;

    @Override
    public void read(String name, JsonIn value) throws IOException {
      switch (name) {
        case "sst" -> sst = Integer.toString(value.number(0, 255));
        case "sd" -> sd = value.text(SIX_HEX_DIGITS, "6 hex digits").toLowerCase(Locale.ROOT);
        default -> {}
      }
    }

    /** As {@link Slices} has it. */
    String key() {
      return required(sst, "sst") + (sd.equals(NO_DIFFERENTIATOR) ? "" : "-" + sd);
    }
  }

  private CommonData() {}

  static String required(String value, String field) {
    if (value.isEmpty()) {
      throw Problem.missing(field);
    }
    return value;
  }

  static String instanceId(JsonIn value) throws IOException {
    return value.text(INSTANCE_ID, "a UUID");
  }

  static String domain(JsonIn value) throws IOException {
    String name = value.text(DOMAIN, "a domain name");
    return name.length() > 1 ? name.substring(0, Plmn.lengthOf(name)) : name;
  }

  static void putPlmn(JsonOut out, String digits) {
    out.object(
        "plmnId", _ -> out.put("mcc", digits.substring(0, 3)).put("mnc", digits.substring(3)));
  }

  /** Writes the members of an Snssai. */
  static void putSlice(JsonOut out, String key) {
    int dash = key.indexOf('-');
    out.put("sst", Integer.parseInt(dash < 0 ? key : key.substring(0, dash)))
        .put("sd", dash < 0 ? "" : key.substring(dash + 1));
  }
}
