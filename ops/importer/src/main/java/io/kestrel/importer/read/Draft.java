package io.kestrel.importer.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.kestrel.aka.Sqn;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.TransportKey;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A row's values as the file has them, and the checks that all formats share. A field that the file
 * does not speak of is null, and an update leaves it alone.
 */
final class Draft {
  private static final Pattern SCIENTIFIC = Pattern.compile("[0-9]([.,][0-9]+)?[eE]\\+?[0-9]+");

  /** No dot is among them, since a spreadsheet writes one into a number that it has damaged. */
  private static final Pattern NUMBER_MARKS =
      Pattern.compile("(?<=\\d)\\h*\\(0\\)|(?<=[\\d)])\\h*\\p{Pd}|[\\h()]");

  private static final Pattern HEX_PREFIX = Pattern.compile("^0[xX]");

  /** As data tools write a column with gaps. More zeros could be thousands. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("\\.0$");

  @Nullable String imsi;
  @Nullable String iccid;
  @Nullable String msisdn;
  @Nullable String k;
  @Nullable String op;
  @Nullable String opc;
  @Nullable String amf;
  @Nullable Long sqn;
  @Nullable String profileName;
  @Nullable Profile profile;
  @Nullable Boolean barred;
  @Nullable Map<String, String> staticAddresses;
  final Map<String, JsonNode> attributes = new LinkedHashMap<>();
  private final Set<String> notes = new LinkedHashSet<>();

  /** Has a format fill in a draft, and makes any complaint, its own or the format's, a bad row. */
  static Row read(long line, ReadOptions options, Consumer<Draft> fill) {
    try {
      var draft = new Draft();
      fill.accept(draft);
      return draft.finish(line, options);
    } catch (ApiException e) {
      return new Row.Bad(line, e.reason());
    }
  }

  /** Tells the operator of something that affects service, and is not stored as the file has it. */
  void note(String text) {
    notes.add(text);
  }

  void setNumbers(List<String> numbers) {
    List<String> plain =
        numbers.stream()
            .map(each -> NUMBER_MARKS.matcher(each).replaceAll(""))
            .filter(each -> !each.isEmpty())
            .toList();
    long count =
        plain.size() < 2
            ? plain.size()
            : plain.stream().map(each -> each.replace("+", "")).distinct().count();
    if (count > 1) {
      throw ApiException.invalid(
          "the row has "
              + count
              + " numbers, and a subscriber can have one: leave only the msisdn that is to get its texts");
    }
    msisdn = plain.isEmpty() ? "" : plain.getFirst();
  }

  void addAddress(String apn, String address) {
    if (staticAddresses == null) {
      staticAddresses = new TreeMap<>();
    }
    staticAddresses.merge(Fields.apn(apn), address, (first, second) -> first + "," + second);
  }

  static long sqn(String text, int radix) {
    String digits = (radix == 16 ? HEX_PREFIX : ZERO_FRACTION).matcher(text).replaceFirst("");
    try {
      return Fields.inRange("sqn", Long.parseLong(digits, radix), 0, Fields.MAX_SQN);
    } catch (NumberFormatException e) {
      throw ApiException.invalid(
          "sqn is not a " + (radix == 16 ? "hexadecimal" : "decimal") + " whole number");
    }
  }

  private Row finish(long line, ReadOptions options) {
    long packedImsi = checkNumbers(options.homePrefixes());
    options.transportKey().ifPresent(key -> decrypt(key, options.clearOpc()));
    if (k != null && op == null && opc == null) {
      op =
          options
              .op()
              .orElseThrow(() ->
                  ApiException.invalid(
                      "the row has neither op nor opc; for a batch's OP, use --op-file"));
    }
    if (options.seqJump() > 0) {
      // With IND 0, the cluster cannot take it for a bound that it showed, which raises nothing.
      sqn = Sqn.of(Fields.seqOf(requireNonNullElse(sqn, 0L)), 0) + Sqn.of(options.seqJump(), 0);
    }
    if (iccid != null) {
      keepIccid(iccid);
    }
    options
        .status()
        .ifPresent(status ->
            attributes.putIfAbsent(
                Attribute.STATUS.field, TextNode.valueOf(status.name().toLowerCase(Locale.ROOT))));
    String name = options.profile().orElse(profile == null ? profileName : profile.name());
    var write =
        new SubscriberWrite(imsi, msisdn, k, op, opc, amf, sqn, name, barred, staticAddresses, line)
            .with(attributes);
    write.toSubscriber(packedImsi);
    Profile defined = options.profile().isPresent() ? null : profile;
    if (defined != null) {
      ServiceRules.check(defined, null);
    }
    return new Row.Good(line, write, defined, List.copyOf(notes));
  }

  /**
   * A card works without one, so an odd ICCID does not cost its row. A filling F is left for the
   * cluster to remove, since it shows that no spreadsheet took the cell for a number.
   */
  private void keepIccid(String text) {
    String digits = NUMBER_MARKS.matcher(text).replaceAll("");
    if (Attribute.ICCID.syntax.spelling().apply(digits) == null) {
      note("an iccid is stored only if it is " + Attribute.ICCID.syntax.expected());
    } else {
      attributes.put(Attribute.ICCID.field, TextNode.valueOf(digits));
    }
  }

  private void decrypt(TransportKey key, boolean clearOpc) {
    k = k == null ? null : key.decrypt("k", k);
    if (!clearOpc) {
      op = op == null ? null : key.decrypt("op", op);
      opc = opc == null ? null : key.decrypt("opc", opc);
    }
  }

  private long checkNumbers(List<String> homePrefixes) {
    refuseScientific("imsi", imsi);
    refuseScientific("msisdn", msisdn);
    refuseScientific("iccid", iccid);
    long packed = Fields.imsi(imsi);
    String digits = requireNonNull(imsi);
    if (homePrefixes.isEmpty() && digits.length() < Digits.MAX_DIGITS) {
      throw ApiException.invalid(
          "imsi has "
              + digits.length()
              + " digits, not 15: a spreadsheet may have dropped leading zeros. If it is right, name its network with --home-prefix");
    }
    if (!homePrefixes.isEmpty() && homePrefixes.stream().noneMatch(digits::startsWith)) {
      throw ApiException.invalid(
          "imsi does not begin with "
              + String.join(" or ", homePrefixes)
              + ": a spreadsheet may have dropped leading zeros");
    }
    return packed;
  }

  private static void refuseScientific(String field, @Nullable String text) {
    if (text != null && SCIENTIFIC.matcher(text).matches()) {
      throw ApiException.invalid(
          field
              + " was damaged by a spreadsheet (it is in scientific notation): export the column as text from its source");
    }
  }
}
