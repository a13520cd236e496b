package io.kestrel.load.report;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A line plot over the seconds of a run, as SVG. */
final class Plot {
  private static final int WIDTH = 1000;
  private static final int HEIGHT = 240;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 24;
  private static final int BOTTOM = HEIGHT - 24;
  private static final int MAX_LABELLED_MARKERS = 12;
  private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73");

  /** A value for each second. NaN leaves a gap. */
  record Series(String name, double[] values) {}

  record Marker(double seconds, String label) {}

  private final List<Series> series;
  private final boolean logarithmic;
  private final int seconds;
  private final double step;
  private final double top;
  private final StringBuilder svg = new StringBuilder();

  /** A logarithmic plot begins at 0.1. */
  Plot(List<Series> series, boolean logarithmic) {
    this.series = series;
    this.logarithmic = logarithmic;
    seconds = Math.max(1, series.getFirst().values().length);
    double highest =
        series.stream()
            .flatMapToDouble(line -> Arrays.stream(line.values()))
            .filter(Double::isFinite)
            .map(this::scaled)
            .reduce(1, Math::max);
    step = logarithmic ? 1 : roundStep(highest / 5);
    top = Math.ceil(highest / step) * step;
  }

  String svg(List<Marker> markers) {
    svg.append("<svg viewBox='0 0 " + WIDTH + " " + HEIGHT + "' role='img'>");
    for (double level = 0; level <= top; level += step) {
      line(LEFT, y(level), RIGHT, y(level), "stroke='#ddd'");
      double value = logarithmic ? Math.pow(10, level - 1) : level;
      String label = String.format(Locale.ROOT, value > 0 && value < 1 ? "%.1f" : "%,.0f", value);
      text(LEFT - 6, y(level) + 4, "text-anchor='end'", label);
    }
    for (int second = 0; second <= seconds; second += (int) roundStep(seconds / 10.0)) {
      text(x(second), HEIGHT - 6, "text-anchor='middle'", second + " s");
    }
    for (int i = 0; i < markers.size(); i++) {
      double x = x(markers.get(i).seconds());
      line(x, TOP, x, BOTTOM, "stroke='#888' stroke-dasharray='3'");
      if (markers.size() <= MAX_LABELLED_MARKERS) {
        text(x + 3, TOP + 12 + 13 * (i % 4), "fill='#555'", markers.get(i).label());
      }
    }
    for (int i = 0; i < series.size(); i++) {
      text(
          LEFT + 60 * i,
          14,
          "font-weight='bold' fill='" + COLOURS.get(i) + "'",
          series.get(i).name());
      path(series.get(i).values(), COLOURS.get(i));
    }
    return svg.append("</svg>\n").toString();
  }

  /** For the text of an element. */
  static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }

  private void path(double[] values, String colour) {
    svg.append("<path fill='none' stroke-width='1.5' stroke='").append(colour).append("' d='");
    for (int i = 0; i < values.length; i++) {
      if (!Double.isNaN(values[i])) {
        svg.append(i == 0 || Double.isNaN(values[i - 1]) ? 'M' : 'L');
        svg.append(Math.round(x(i + 0.5))).append(' ').append(Math.round(y(scaled(values[i]))));
      }
    }
    svg.append("'/>");
  }

  private void line(double x1, double y1, double x2, double y2, String style) {
    svg.append(
        String.format(Locale.ROOT, "<path d='M%.0f %.0fL%.0f %.0f' %s/>", x1, y1, x2, y2, style));
  }

  private void text(double x, double y, String style, String text) {
    svg.append(
        String.format(
            Locale.ROOT, "<text x='%.0f' y='%.0f' %s>%s</text>", x, y, style, escape(text)));
  }

  private double scaled(double value) {
    return logarithmic ? Math.max(0, Math.log10(value) + 1) : value;
  }

  private double x(double second) {
    return LEFT + (RIGHT - LEFT) * second / seconds;
  }

  private double y(double level) {
    return BOTTOM - (BOTTOM - TOP) * level / top;
  }

  /** The next of 1, 2, 5, 10, 20 and so on. */
  private static double roundStep(double least) {
    double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, least))));
    return power * (least <= power ? 1 : least <= 2 * power ? 2 : least <= 5 * power ? 5 : 10);
  }
}
