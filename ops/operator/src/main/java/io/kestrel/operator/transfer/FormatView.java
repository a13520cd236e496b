package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.read.ReadOptions;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What a format can say of a subscriber's service: what an export of it would be imported as.
 *
 * @param profile the name that the import would give; null if it would refuse the row
 * @param wholeProfile whether that profile would give the same service
 */
record FormatView(@Nullable String profile, boolean wholeProfile, List<StaticAddress> addresses) {
  private static final String IMSI = "001010000000001";
  private static final String KEY = "00".repeat(16);

  /** The profile is a resolved plan, so it names no APN of the catalogue. */
  static FormatView of(Format format, Profile profile, @Nullable Map<String, String> addresses)
      throws IOException {
    var text = new StringWriter();
    new RowWriter(format, text, List.of(profile), 1, Optional.empty())
        .write(
            new SubscriberWrite(
                IMSI, "", KEY, null, KEY, "8000", 0L, profile.name(), false, addresses, null));
    var file = new ByteArrayInputStream(text.toString().getBytes(UTF_8));
    if (!(RowReader.open(format, file, plain(format), (_, _) -> {}).next()
        instanceof Row.Good row)) {
      return new FormatView(null, false, List.of());
    }
    Profile read = requireNonNullElse(row.profile(), Profile.DEFAULT);
    return new FormatView(
        requireNonNullElse(row.write().profile(), read.name()),
        serviceOf(read).equals(serviceOf(profile)),
        row.write().addresses());
  }

  private static ReadOptions plain(Format format) {
    return new ReadOptions(
        format == Format.VENDOR ? OptionalInt.of(10) : OptionalInt.empty(),
        List.of(),
        Optional.empty(),
        Optional.empty(),
        false,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        0,
        false);
  }

  /** Without the name and the context ids, which an import makes up. */
  private static Profile serviceOf(Profile p) {
    return new Profile(
        "",
        p.uplinkBitsPerSecond(),
        p.downlinkBitsPerSecond(),
        p.accessRestrictions(),
        p.roaming(),
        p.sms(),
        p.periodicUpdateSeconds(),
        p.apns().stream().map(apn -> apn.withContextId(0)).toList(),
        p.attributes());
  }
}
