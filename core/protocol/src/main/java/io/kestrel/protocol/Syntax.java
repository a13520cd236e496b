package io.kestrel.protocol;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import java.net.InetAddress;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that an {@link Attribute} can have, and how each becomes an AVP. A value is text, with
 * commas between the elements of a list.
 *
 * @param expected what an element must be, for an error's message
 * @param spelling gives an element's one spelling, or null if it is wrong
 * @param bitNames for a mask, the name of each bit from 0
 * @param names the kind of item that an element names
 */
public record Syntax(
    Shape shape,
    int maxElements,
    String expected,
    Function<String, @Nullable String> spelling,
    Writer writer,
    List<String> bitNames,
    Item.@Nullable Kind names) {
  /** Its type in JSON. */
  public enum Shape {
    TEXT,
    NUMBER,
    /** False is the same as absent. */
    FLAG,
    FLAG_OR_TEXT,
    TEXTS,
    /** An object. Each element is a name, "=" and a number. */
    NUMBERS_BY_NAME
  }

  /** Writes one element. */
  public interface Writer {
    void put(MessageWriter out, Avp avp, String element);
  }

  /** What Extended-Max-Requested-BW can hold: 32 bits of kbit/s. */
  public static final long MAX_BITS_PER_SECOND = 0xffff_ffffL * 1000;

  private static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";
  private static final String APN_PATTERN = "(?=.{1,63}$)\\w[\\w-]*(\\.[\\w-]+)*";
  private static final Map<String, Integer> EDRX_RAT_TYPES =
      Map.of("wb-eutran", 1004, "nb-iot", 1005, "lte-m", 1007);
  private static final int STATIC_ALLOCATION = 0;
  private static final int SCEF_BASED_DELIVERY = 1;

  public static final Syntax NAME =
      text("1 to 63 letters, digits, dots, hyphens or underscores", NAME_PATTERN, same -> same);

  /** A network identifier (TS 23.003 9.1), in lower case since its case means nothing. */
  public static final Syntax APN =
      text(
          "up to 63 letters, digits and hyphens, in labels with dots between",
          APN_PATTERN,
          Syntax::lower);

  /** The bits of Access-Restriction-Data (TS 29.272 7.3.31). */
  public static final Syntax RATS =
      bits(
          0,
          ("utran geran gan i-hspa wb-eutran non-3gpp-handover nb-iot enhanced-coverage nr-secondary"
                  + " unlicensed-secondary nr lte-m wb-eutran-except-lte-m"
                  + " wb-eutran-leo wb-eutran-meo wb-eutran-geo wb-eutran-othersat"
                  + " nb-iot-leo nb-iot-meo nb-iot-geo nb-iot-othersat"
                  + " lte-m-leo lte-m-meo lte-m-geo lte-m-othersat"
                  + " nr-leo nr-meo nr-geo nr-othersat nr-redcap nr-eredcap")
              .split(" "));

  static final Syntax APN_OR_WILDCARD =
      text("the name of an APN, or *", "\\*|" + APN_PATTERN, Syntax::lower);
  static final Syntax PLMN = text("an MCC and an MNC, as 5 or 6 digits", "\\d{5,6}", same -> same);

  /** Vendors fill a card's ten octets up with F (TS 102 221 13.2). */
  static final Syntax ICCID =
      text(
          "18 to 20 digits that begin with 89",
          "(?=.{18,20}$)89\\d{16,18}[fF]*",
          digits -> lower(digits).replace("f", ""));

  static final Syntax IMSI = text("6 to 15 digits", "\\d{6,15}", same -> same);
  static final Syntax STATUS =
      text(
          "active, stock, swapping or swapped",
          "(?i)active|stock|swapping|swapped",
          status -> status.equalsIgnoreCase("active") ? "" : lower(status));
  static final Syntax RATE = number(1, MAX_BITS_PER_SECOND);
  static final Syntax FLAG =
      text("true or false", "true|false", flag -> flag.equals("true") ? flag : "")
          .shaped(Shape.FLAG, 1)
          .writing((out, avp, _) -> out.putInt32(avp, 1));

  /** Bit 1 of Core-Network-Restrictions. */
  static final Syntax NO_5GC = FLAG.writing((out, avp, _) -> out.putInt32(avp, 1 << 1));

  static final Syntax SLICE =
      text(
          "an SST from 0 to 255, or that with a hyphen and an SD of 6 hex digits",
          "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(-\\p{XDigit}{6})?",
          slice -> lower(slice).replace("-ffffff", "")); // TS 23.003 28.4.2: that SD means none.

  static final Syntax FLAG_OR_NAME =
      text("true, false or a name", NAME_PATTERN, name -> isFlag(name) ? lower(name) : name)
          .shaped(Shape.FLAG_OR_TEXT, 1);
  static final Syntax HEX_TEXT =
      text("4 hex digits", "\\p{XDigit}{4}", hex -> hex.toUpperCase(Locale.ROOT));
  static final Syntax HEX_OCTETS =
      HEX_TEXT.writing((out, avp, hex) -> out.putOctets(avp, HexFormat.of().parseHex(hex)));
  static final Syntax E164 =
      text(
              "up to 15 digits that begin with a country code",
              "\\+?[1-9]\\d{0,14}",
              number -> number.replace("+", ""))
          .writing(MessageWriter::putTbcd);

  /** Its length keeps the largest subscription within one Diameter message. */
  static final Syntax DOMAIN =
      text(
          "a domain name of up to 100 characters",
          "(?=.{1,100}$)(\\p{Alnum}[\\p{Alnum}-]*\\.)*\\p{Alpha}[\\p{Alnum}-]*",
          Syntax::lower);

  static final Syntax HOST =
      new Syntax(
          Shape.TEXT,
          1,
          "a host name with its domain, of up to 100 characters",
          Syntax::host,
          MessageWriter::putText,
          List.of(),
          null);
  static final Syntax SCEF =
      DOMAIN.writing((out, avp, host) ->
          out.putInt32(Avp.NON_IP_DATA_DELIVERY_MECHANISM, SCEF_BASED_DELIVERY).putText(avp, host));
  static final Syntax GATEWAY =
      new Syntax(
          Shape.TEXT,
          1,
          "an IP address, or a host name with its domain, of up to 100 characters",
          Syntax::gateway,
          Syntax::putGateway,
          List.of(),
          null);
  static final Syntax EDRX =
      text(
              "wb-eutran, nb-iot or lte-m, with a value from 0 to 15",
              "(wb-eutran|nb-iot|lte-m)=(1[0-5]|\\d)",
              Syntax::lower)
          .shaped(Shape.NUMBERS_BY_NAME, EDRX_RAT_TYPES.size())
          .writing(Syntax::putEdrx);

  /** The value's one spelling, or null if it is wrong. A list is sorted, and has nothing twice. */
  public @Nullable String canonical(String value) {
    Set<String> elements = new TreeSet<>();
    for (String element : split(value)) {
      String spelt = spelling.apply(element);
      if (spelt == null) {
        return null;
      }
      elements.add(spelt);
    }
    return elements.size() > maxElements ? null : String.join(",", elements);
  }

  public int bitsOf(String value) {
    return split(value).stream().mapToInt(name -> 1 << bitNames.indexOf(name)).sum();
  }

  /** The value that stands for these bits. */
  public String ofBits(int bits) {
    return IntStream.range(0, bitNames.size())
        .filter(bit -> (bits >> bit & 1) != 0)
        .mapToObj(bitNames::get)
        .sorted()
        .collect(Collectors.joining(","));
  }

  public static List<String> split(String value) {
    return value.isEmpty() ? List.of() : List.of(value.split(",", -1));
  }

  public static boolean isFlag(String text) {
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
  }

  List<Item.Ref> referencesIn(String value) {
    return names == null || (shape == Shape.FLAG_OR_TEXT && isFlag(value))
        ? List.of()
        : split(value).stream().map(names::named).toList();
  }

  void put(MessageWriter out, Avp avp, String value) {
    if (bitNames.isEmpty()) {
      split(value).forEach(element -> writer.put(out, avp, element));
    } else {
      out.putInt32(avp, bitsOf(value));
    }
  }

  static Syntax text(String expected, String regex, UnaryOperator<String> spelling) {
    Pattern pattern = Pattern.compile(regex);
    return new Syntax(
        Shape.TEXT,
        1,
        expected,
        text -> pattern.matcher(text).matches() ? spelling.apply(text) : null,
        MessageWriter::putText,
        List.of(),
        null);
  }

  static Syntax number(long least, long most) {
    Pattern digits = Pattern.compile("0|[1-9]\\d{0,17}");
    return new Syntax(
        Shape.NUMBER,
        1,
        "a whole number from " + least + " to " + most,
        text ->
            digits.matcher(text).matches()
                    && Long.parseLong(text) >= least
                    && Long.parseLong(text) <= most
                ? text
                : null,
        (out, avp, number) -> out.putInt32(avp, (int) Long.parseLong(number)),
        List.of(),
        null);
  }

  static Syntax bits(int first, String... names) {
    List<String> known = List.of(names);
    return new Syntax(
        Shape.TEXTS,
        names.length,
        "one of " + String.join(", ", known),
        text -> known.contains(lower(text)) ? lower(text) : null,
        MessageWriter::putText,
        Stream.concat(Collections.nCopies(first, "").stream(), known.stream()).toList(),
        null);
  }

  Syntax list(int most) {
    return shaped(Shape.TEXTS, most);
  }

  Syntax naming(Item.Kind kind) {
    return new Syntax(shape, maxElements, expected, spelling, writer, bitNames, kind);
  }

  private Syntax shaped(Shape other, int most) {
    return new Syntax(other, most, expected, spelling, writer, bitNames, names);
  }

  private Syntax writing(Writer other) {
    return new Syntax(shape, maxElements, expected, spelling, other, bitNames, names);
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  private static @Nullable String gateway(String text) {
    return StaticAddress.isLiteral(text) ? lower(text) : host(text);
  }

  private static @Nullable String host(String text) {
    return text.contains(".") ? DOMAIN.spelling.apply(text) : null;
  }

  /** TS 29.272 7.3.43: a node's realm is that of its network, with which its name usually ends. */
  public static String realmOf(String host) {
    int ofNetwork = Math.max(host.lastIndexOf(".epc.mnc"), host.lastIndexOf(".ims.mnc"));
    return host.substring(Math.max(host.indexOf('.'), ofNetwork) + 1);
  }

  private static void putGateway(MessageWriter out, Avp avp, String gateway) {
    out.beginGroup(avp);
    if (StaticAddress.isLiteral(gateway)) {
      out.putAddress(Avp.MIP_HOME_AGENT_ADDRESS, InetAddress.ofLiteral(gateway).getAddress());
    } else {

      out.beginGroup(Avp.MIP_HOME_AGENT_HOST)
          .putText(Avp.DESTINATION_REALM, realmOf(gateway))
          .putText(Avp.DESTINATION_HOST, gateway)
          .endGroup();
    }
    out.endGroup().putInt32(Avp.PDN_GW_ALLOCATION_TYPE, STATIC_ALLOCATION);
  }

  /** The RAT-Types for which a profile has no eDRX. */
  public static List<Integer> radiosWithoutEdrx(Profile profile) {
    List<String> given = profile.attributes().list(Attribute.EDRX);
    return EDRX_RAT_TYPES.entrySet().stream()
        .filter(radio -> given.stream().noneMatch(each -> each.startsWith(radio.getKey() + "=")))
        .map(Map.Entry::getValue)
        .sorted()
        .toList();
  }

  private static void putEdrx(MessageWriter out, Avp avp, String element) {
    String[] parts = element.split("=", 2);
    out.beginGroup(avp)
        .putInt32(Avp.RAT_TYPE, Objects.requireNonNull(EDRX_RAT_TYPES.get(parts[0])))
        .putOctets(Avp.EDRX_CYCLE_LENGTH_VALUE, new byte[] {Byte.parseByte(parts[1])})
        .endGroup();
  }
}
