package io.kestrel.protocol;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An AMF, as a registration showed it. Callbacks that differ only by the SUPI are templates, so
 * that many subscribers share one such record.
 *
 * @param guami from {@link #guami(String, String, String)}
 * @param callback where a deregistration goes
 * @param dataCallback where a change of data goes, or empty until the AMF has subscribed
 */
public record Amf(String guami, String instanceId, String callback, String dataCallback) {
  public static final int MAX_CALLBACK = 1024;
  public static final int MAX_INSTANCE_ID = 64;
  private static final String SUPI = "{supi}";
  private static final Pattern ADDRESS = Pattern.compile("\\w+://[^/?#]*");
  public static final Pattern GUAMI = Pattern.compile("amf-\\d{5,6}-[0-9a-f]{6}");

  /** For a registration with this deregCallbackUri. */
  public static Amf of(long imsi, String guami, String instanceId, String uri) {
    return new Amf(guami, instanceId.toLowerCase(Locale.ROOT), template(imsi, uri), "");
  }

  /** The reverse of {@link #host}. */
  public static Amf of(Host host) {
    String rest = host.realm();
    int first = rest.indexOf(' ');
    int second = rest.indexOf(' ', first + 1);
    return second < 0
        ? new Amf(host.name(), "", "", "")
        : new Amf(
            host.name(),
            rest.substring(0, first),
            rest.substring(first + 1, second),
            rest.substring(second + 1));
  }

  /** The name by which operators know it, such as amf-00101-cafe00. */
  public static String guami(String mcc, String mnc, String amfId) {
    return "amf-" + mcc + mnc + "-" + amfId.toLowerCase(Locale.ROOT);
  }

  public static String template(long imsi, String uri) {
    return uri.replace(supiOf(imsi), SUPI);
  }

  public static String uri(long imsi, String template) {
    return template.replace(SUPI, supiOf(imsi));
  }

  public static boolean isTemplate(String callback) {
    return callback.contains(SUPI);
  }

  /** MCC and MNC. It is empty if the name is no GUAMI. */
  public String plmn() {
    int first = guami.indexOf('-') + 1;
    return guami.substring(first, Math.max(first, guami.lastIndexOf('-')));
  }

  public String amfId() {
    return guami.substring(guami.lastIndexOf('-') + 1);
  }

  /** As tables, notices and backups hold any peer. */
  public Host host() {
    return new Host(guami, instanceId + ' ' + callback + ' ' + dataCallback);
  }

  public Amf withDataCallback(String template) {
    return new Amf(guami, instanceId, callback, template);
  }

  /** The scheme, host and port of its callback. */
  public String address() {
    return callback.substring(0, pathStart());
  }

  /** With another {@link #address}. The path may name a context, and stays. */
  public Amf at(String address) {
    return new Amf(guami, instanceId, address + callback.substring(pathStart()), dataCallback);
  }

  /**
   * Whether a notice to the one could end a registration at the other. A restarted AMF has a new id
   * with its old callback, and one AMF may have several GUAMIs.
   */
  public boolean isSame(Amf other) {
    return guami.equals(other.guami)
        || instanceId.equals(other.instanceId)
        || callback.equals(other.callback);
  }

  /** Whether other subscribers can have this very record. */
  public boolean isShared() {
    return isTemplate(callback) && (dataCallback.isEmpty() || isTemplate(dataCallback));
  }

  public boolean isSound() {
    return GUAMI.matcher(guami).matches()
        && isWord(instanceId, MAX_INSTANCE_ID)
        && isWord(callback, MAX_CALLBACK)
        && (dataCallback.isEmpty() || isWord(dataCallback, MAX_CALLBACK));
  }

  /** Printable ASCII, without a space. */
  static boolean isWord(String text, int maxLength) {
    boolean fits = !text.isEmpty() && text.length() <= maxLength;
    for (int i = 0; fits && i < text.length(); i++) {
      fits = text.charAt(i) > ' ' && text.charAt(i) <= '~';
    }
    return fits;
  }

  private int pathStart() {
    Matcher address = ADDRESS.matcher(callback);
    return address.lookingAt() ? address.end() : 0;
  }

  private static String supiOf(long imsi) {
    return "imsi-" + Digits.unpack(imsi);
  }
}
