package io.kestrel.diameter;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** The names of the applications that are commonly relayed. Any other goes by its number. */
public final class ApplicationIds {
  private static final int ACCOUNTING = 3;
  private static final int FIRST_OF_VENDORS = 1 << 24;
  private static final long RELAY = 0xffffffffL;

  /** Several interfaces may share an id. The first name is the one that we show. */
  private record Named(int id, List<String> names) {
    Named(int id, String... names) {
      this(id, List.of(names));
    }
  }

  /** From IANA's registry. All those of a vendor are 3GPP's. */
  private static final List<Named> ALL =
      List.of(
          new Named(1, "nasreq"),
          new Named(ACCOUNTING, "rf", "gz"),
          new Named(4, "gy", "ro", "credit-control"),
          new Named(5, "eap"),
          new Named(Application.CX.id(), "cx"),
          new Named(Application.SH.id(), "sh"),
          new Named(16777221, "zh"),
          new Named(16777236, "rx"),
          new Named(16777238, "gx"),
          new Named(16777250, "sta"),
          new Named(Application.S6A.id(), "s6a"),
          new Named(16777252, "s13"),
          new Named(16777255, "slg"),
          new Named(16777264, "swm"),
          new Named(Application.SWX.id(), "swx"),
          new Named(16777266, "gxx"),
          new Named(16777267, "s9"),
          new Named(16777272, "s6b"),
          new Named(Application.SLH.id(), "slh"),
          new Named(16777302, "sy"),
          new Named(16777303, "sd"),
          new Named(16777310, "s6m"),
          new Named(Application.S6C.id(), "s6c"),
          new Named(16777313, "sgd"),
          new Named(16777345, "s6t"),
          new Named(16777346, "t6a"));

  private ApplicationIds() {}

  /** Takes a name in any case, or a number. */
  public static int parse(String text) {
    if (text.matches("[0-9]{1,10}") && Long.parseLong(text) > 0 && Long.parseLong(text) < RELAY) {
      return Integer.parseUnsignedInt(text);
    }
    for (Named named : ALL) {
      if (named.names.contains(text.toLowerCase(Locale.ROOT))) {
        return named.id;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is no application; use its number, or one of %s"
            .formatted(
                text,
                ALL.stream()
                    .flatMap(named -> named.names.stream())
                    .sorted()
                    .collect(Collectors.joining(", "))));
  }

  public static String name(int id) {
    return find(id).map(named -> named.names.getFirst()).orElse(Integer.toUnsignedString(id));
  }

  /** Offers it in a CER or CEA. Only the id counts for a match (RFC 6733 5.3). */
  public static void putOffer(MessageWriter out, int id) {
    if (id >= FIRST_OF_VENDORS && find(id).isPresent()) {
      out.beginGroup(Avp.VENDOR_SPECIFIC_APPLICATION_ID)
          .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
          .putInt32(Avp.AUTH_APPLICATION_ID, id)
          .endGroup();
    } else {
      out.putInt32(id == ACCOUNTING ? Avp.ACCT_APPLICATION_ID : Avp.AUTH_APPLICATION_ID, id);
    }
  }

  private static Optional<Named> find(int id) {
    return ALL.stream().filter(named -> named.id == id).findFirst();
  }
}
