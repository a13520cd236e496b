package io.kestrel.importer.write;

import static java.util.Objects.requireNonNull;

import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.TransportKey;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Slices;
import io.kestrel.protocol.StaticAddress;
import java.io.IOException;
import java.io.Writer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes subscribers in a format. Every value has passed {@link Fields}, so none needs quoting, and
 * none can begin a spreadsheet's formula.
 */
public final class RowWriter {
  /** Open5GS refuses a subscriber with more (OGS_MAX_NUM_OF_SESS). */
  public static final int OPEN5GS_SESSIONS = 4;

  private static final List<Attribute> OWN = Attribute.Scope.SUBSCRIBER.attributes();

  private final Format format;
  private final Writer out;
  private final Map<Item.Ref, Item> catalogue;
  private final Optional<TransportKey> transportKey;

  /** Writes the header. The count is for a vendor file's. */
  public RowWriter(
      Format format,
      Writer out,
      List<? extends Item> items,
      long count,
      Optional<TransportKey> transportKey)
      throws IOException {
    this.format = format;
    this.out = out;
    catalogue = items.stream().collect(Collectors.toMap(Item::ref, item -> item));
    this.transportKey = transportKey;
    out.write(
        switch (format) {
          case CSV ->
              "imsi,msisdn,"
                  + (transportKey.isPresent() ? "eki,eopc" : "ki,opc")
                  + ",amf,sqn,profile,barred,static_addresses,"
                  + OWN.stream()
                      .map(each -> each.field.replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT))
                      .collect(Collectors.joining(","))
                  + "\n";
          case VENDOR ->
              "*HEADER DESCRIPTION\nQuantity: "
                  + count
                  + "\nTransport_key: "
                  + (transportKey.isPresent() ? 1 : 0)
                  + "\n*OUTPUT VARIABLES\nvar_Out: IMSI/KI/OPC/AMF/SQN\n";
          case SRSRAN -> "# Name,Auth,IMSI,Key,OP_Type,OP/OPc,AMF,SQN,QCI,IP_alloc\n";
          case OPEN5GS -> "";
        });
  }

  /** The row has every field but, perhaps, the keys. */
  public void write(SubscriberWrite row) throws IOException {
    String k = key(row.k());
    String opc = key(row.opc());
    long sqn = requireNonNull(row.sqn());
    List<StaticAddress> addresses = row.addresses();
    out.write(
        switch (format) {
          case CSV ->
              String.join(
                  ",",
                  row.imsi(),
                  row.msisdn(),
                  k,
                  opc,
                  row.amf(),
                  Long.toString(sqn),
                  row.profile(),
                  String.valueOf(row.barred()),
                  addresses.stream()
                      .map(each -> each.apn() + "=" + each.address())
                      .collect(Collectors.joining(" ")),
                  ownCells(row.own()));
          case VENDOR -> String.join(" ", row.imsi(), k, opc, row.amf(), Long.toString(sqn));
          case SRSRAN -> {
            Apn apn =
                profile(row).apns().stream().findFirst().orElse(Profile.DEFAULT.apns().getFirst());
            yield String.join(
                ",",
                "ue" + row.imsi(),
                "mil",
                row.imsi(),
                k,
                "opc",
                opc,
                row.amf(),
                HexFormat.of().toHexDigits(sqn, 12),
                Integer.toString(apn.qci()),
                addresses.stream()
                    .filter(each -> each.apn().equals(apn.name()) && !each.isIpv6())
                    .map(StaticAddress::address)
                    .findFirst()
                    .orElse("dynamic"));
          }
          case OPEN5GS -> Open5gsDocument.of(row, k, opc, profile(row), addresses).toString();
        });
    out.write('\n');
  }

  /**
   * The APNs of each slice. Open5GS's HSS gives an MME those of the first, so that has them all. A
   * further slice with none is left out.
   */
  public static Map<String, List<Apn>> open5gsSlices(Profile profile) {
    List<Apn> apns = profile.apns().stream().limit(OPEN5GS_SESSIONS).toList();
    Map<String, List<Apn>> slices = new LinkedHashMap<>();
    for (String slice : Slices.of(profile)) {
      List<Apn> own = apns.stream().filter(apn -> Slices.of(profile, apn).contains(slice)).toList();
      if (slices.isEmpty()) {
        slices.put(slice, apns);
      } else if (!own.isEmpty()) {
        slices.put(slice, own);
      }
    }
    return slices;
  }

  /** Takes a row that another writer of this format has written. */
  public void copy(String line) throws IOException {
    out.write(line);
    out.write('\n');
  }

  private Profile profile(SubscriberWrite row) {
    return requireNonNull(row.plan().resolve(catalogue::get));
  }

  private static String ownCells(Attributes own) {
    return OWN.stream()
        .map(each -> own.text(each).replace(',', ' '))
        .collect(Collectors.joining(","));
  }

  private String key(@Nullable String hex) {
    return hex == null ? "" : transportKey.map(key -> key.encrypt(hex)).orElse(hex);
  }
}
