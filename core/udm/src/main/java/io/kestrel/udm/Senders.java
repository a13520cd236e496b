package io.kestrel.udm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.udm.http.HttpRequest;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a write's identity and age, for which 5G has only optional headers (TS 29.500 5.2.3). A
 * timestamp is believed, unless the sender's promptest request of the last minute or two shows that
 * its clock is wrong.
 */
final class Senders {
  private static final int MAX_SENDERS = 4096;
  private static final long PERIOD_MILLIS = 60_000;
  private static final long JITTER_MILLIS = 200;
  private static final long STEADY_MILLIS = 1000;
  private static final long LATEST_COPY_MILLIS = Timings.DEFAULT.retransmissionNanos() / 1_000_000;
  private static final Pattern RETRANSMITTED = Pattern.compile("(?i)(^|;)\\s*retrans\\s*=\\s*true");
  private static final Pattern IDEMPOTENCY_KEY =
      Pattern.compile("(?i)(?:^|;)\\s*idempotency-key\\s*=\\s*([^;\\s]+)");
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss.SSS 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  /**
   * By how much our clock was ahead of a timestamp.
   *
   * @param sinceMillis the first timestamp that had about this lag
   * @param steady whether one of a second later has had it too, as no repeat or backlog would
   */
  private record Lag(long millis, long sinceMillis, boolean steady) {
    static final Lag NONE = new Lag(Long.MAX_VALUE / 2, 0, false);

    static Lag lesser(Lag one, Lag other) {
      return one.millis <= other.millis ? one : other;
    }
  }

  private final LongSupplier wallMillis;
  private final RandomGenerator random;

  // By sender, the least in this period and the last.
  private Map<String, Lag> leastLags = new HashMap<>();
  private Map<String, Lag> earlierLags = new HashMap<>();
  private long periodStartMillis;

  private String lastTimestamp = "";
  private @Nullable Instant lastTime;

  Senders(LongSupplier wallMillis, RandomGenerator random) {
    this.wallMillis = wallMillis;
    this.random = random;
  }

  UdmRequest.Sent of(HttpRequest request, String sender) {
    String info = request.requestInfo();
    Matcher named = IDEMPOTENCY_KEY.matcher(info);
    Instant sent = timeOf(request.senderTimestamp());
    String identity = named.find() ? named.group(1) : sent == null ? "" : request.senderTimestamp();
    long key =
        identity.isEmpty()
            ? random.nextLong()
            : Hashes.of(
                (sender + ' ' + identity + ' ' + request.method() + request.path())
                    .getBytes(UTF_8));

    boolean isCopy = RETRANSMITTED.matcher(info).find();
    long ageMillis = sent == null ? 0 : ageMillis(sender, sent.toEpochMilli(), isCopy);
    long ageNanos = Math.max(MILLISECONDS.toNanos(ageMillis), request.heldNanos());
    // A sender or a proxy may stamp each copy afresh, so a copy may be older than its stamp.
    if (isCopy && ageMillis <= LATEST_COPY_MILLIS) {
      return new UdmRequest.Sent(key, UdmRequest.Sent.UNKNOWN_AGE);
    }
    return new UdmRequest.Sent(key, Math.clamp(ageNanos, 0, UdmRequest.Sent.UNKNOWN_AGE));
  }

  /** A copy says nothing of its sender's clock. */
  private long ageMillis(String sender, long sentMillis, boolean isCopy) {
    long nowMillis = wallMillis.getAsLong();
    if (Math.abs(nowMillis - periodStartMillis) > PERIOD_MILLIS
        || leastLags.size() >= MAX_SENDERS) {
      periodStartMillis = nowMillis;
      earlierLags = leastLags;
      leastLags = new HashMap<>();
    }
    long lag = nowMillis - sentMillis;
    Lag least =
        Lag.lesser(
            leastLags.getOrDefault(sender, Lag.NONE), earlierLags.getOrDefault(sender, Lag.NONE));
    boolean holds = Math.abs(lag - least.millis) <= JITTER_MILLIS;
    boolean steady =
        least.steady || (holds && !isCopy && sentMillis - least.sinceMillis >= STEADY_MILLIS);
    Lag known = leastLags.getOrDefault(sender, Lag.NONE);
    if (!isCopy) {
      leastLags.put(
          sender,
          holds
              ? new Lag(Math.min(lag, known.millis), least.sinceMillis, steady)
              : Lag.lesser(known, new Lag(lag, sentMillis, false)));
    }
    // All that a sender has sent here may be late copies, so a lag that they can have is no offset.
    boolean isClockWrong = least.millis < 0 || (least.millis > LATEST_COPY_MILLIS && steady);
    return isClockWrong ? lag - least.millis : lag;
  }

  private @Nullable Instant timeOf(String timestamp) {
    if (!timestamp.equals(lastTimestamp)) {
      lastTimestamp = timestamp;
      try {
        lastTime =
            timestamp.length() == "Sat, 09 Jan 2027 23:56:41.616 GMT".length()
                ? TIMESTAMP.parse(timestamp, Instant::from)
                : null;
      } catch (DateTimeException _) {
        lastTime = null;
      }
    }
    return lastTime;
  }
}
