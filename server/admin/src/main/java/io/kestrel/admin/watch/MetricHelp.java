package io.kestrel.admin.watch;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The help texts in metrics.properties. */
final class MetricHelp {
  private static final Properties TEXTS = new Properties();

  static {
    try (InputStream in = MetricHelp.class.getResourceAsStream("metrics.properties")) {
      TEXTS.load(requireNonNull(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private MetricHelp() {}

  /** A node of another release may report a figure that has none, so its name must do. */
  static String of(String metric) {
    String key = metric.replaceFirst("^hss_", "");
    return TEXTS.getProperty(key, key.replace('_', ' '));
  }

  /** Every metric's text, by its whole name. */
  static SortedMap<String, String> all() {
    SortedMap<String, String> all = new TreeMap<>();
    TEXTS.stringPropertyNames().forEach(key -> all.put("hss_" + key, of(key)));
    return all;
  }

  static Gauge.Builder<Supplier<Number>> gauge(String metric, Supplier<Number> value) {
    return Gauge.builder(metric, value).description(of(metric));
  }
}
