package io.kestrel.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Times as people type them, for every command: 30ms, 1.5s, 10m, 1h, 7d. */
final class Durations {
  private static final Pattern FORM =
      Pattern.compile("(\\d{1,6}(?:\\.\\d+)?) ?(us|ms|s|m|min|h|d)");
  private static final Map<String, Long> MICROS =
      Map.of(
          "us",
          1L,
          "ms",
          1000L,
          "s",
          1_000_000L,
          "m",
          60_000_000L,
          "min",
          60_000_000L,
          "h",
          3_600_000_000L,
          "d",
          86_400_000_000L);

  private Durations() {}

  static Duration parse(String text) {
    Matcher form = FORM.matcher(text.equals("0") ? "0s" : text.toLowerCase(Locale.ROOT));
    if (!form.matches()) {
      throw new TypeConversionException("give a time with its unit, as in 30ms, 90s, 10m or 1h");
    }
    BigDecimal unit = BigDecimal.valueOf(MICROS.getOrDefault(form.group(2), 0L));
    return Duration.ofNanos(1000)
        .multipliedBy(new BigDecimal(form.group(1)).multiply(unit).longValue());
  }
}
