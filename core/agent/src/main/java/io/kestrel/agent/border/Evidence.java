package io.kestrel.agent.border;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the traffic has shown of partners and relays, where the settings say nothing. All threads
 * share it, and from level 8 the agents tell each other, so that all judge a peer alike.
 */
public final class Evidence {
  /** Once a kind is full, what is not in it counts as unknown. */
  private static final int MAX_OF_A_KIND = 1 << 16;

  /** Agents tell each other these by their positions. */
  public enum Kind {
    /** By six digits of an IMSI: the realm of the last ULR of our MMEs. */
    REALM_OF_IMSIS,
    /** By a host that we relay for, or whose name says nothing: a relay that has carried it. */
    RELAY_OF_HOST,
    /** By a peer: it has carried another host. */
    RELAY
  }

  private static final Kind[] KINDS = Kind.values();

  /** Of two for one key, the higher version counts. */
  public record Fact(Kind kind, long key, long version, String name) implements Encodable {
    public static Fact decode(Decoder in) {
      return new Fact(in.getEnum(KINDS), in.getLong(), in.getLong(), in.getString());
    }

    @Override
    public void encode(Encoder out) {
      out.putEnum(kind).putLong(key).putLong(version).putString(name);
    }
  }

  private static final BinaryOperator<Fact> LATER =
      BinaryOperator.maxBy(Comparator.comparingLong(Fact::version).thenComparing(Fact::name));

  private final Map<Kind, Map<Long, Fact>> facts = new EnumMap<>(Kind.class);
  private final Queue<Fact> news = new ConcurrentLinkedQueue<>();
  private volatile boolean awaited;

  public Evidence() {
    for (Kind kind : KINDS) {
      facts.put(kind, new ConcurrentHashMap<>());
    }
  }

  /** Says whether this process has just started, and has yet to hear what the others know. */
  public void setAwaited(boolean awaited) {
    this.awaited = awaited;
  }

  /** Has a partner try again or elsewhere, in place of a verdict that rests on ignorance. */
  void requireHeard() {
    if (awaited) {
      throw new DiameterException(Result.UNABLE_TO_DELIVER);
    }
  }

  /** In lower case. */
  public @Nullable String nameOf(Kind kind, long key) {
    Fact fact = of(kind).get(key);
    return fact == null ? null : fact.name;
  }

  public boolean has(Kind kind, long key) {
    return of(kind).containsKey(key);
  }

  /** Notes what this process has seen. The name is empty for a kind that has none. */
  public void learn(Kind kind, long key, String name) {
    Fact last = of(kind).get(key);
    if (last == null || !last.name.equalsIgnoreCase(name)) {
      var fact =
          new Fact(kind, key, last == null ? 0 : last.version + 1, name.toLowerCase(Locale.ROOT));
      if (merge(fact)) {
        news.add(fact);
      }
    }
  }

  /** Takes another agent's word. Returns whether there was room. */
  public boolean merge(Fact fact) {
    Map<Long, Fact> known = of(fact.kind);
    boolean fits = known.size() < MAX_OF_A_KIND || known.containsKey(fact.key);
    if (fits) {
      known.merge(fact.key, fact, LATER);
    }
    return fits;
  }

  public void takeOver(Evidence earlier) {
    earlier.all().forEach(this::merge);
    if (earlier.awaited) {
      awaited = true;
    }
  }

  public boolean hasNews() {
    return !news.isEmpty();
  }

  /** What has been learnt since any thread last asked. */
  public List<Fact> takeNews() {
    List<Fact> taken = new ArrayList<>();
    for (Fact next; (next = news.poll()) != null; ) {
      taken.add(next);
    }
    return taken;
  }

  public List<Fact> all() {
    return facts.values().stream().flatMap(known -> known.values().stream()).toList();
  }

  private Map<Long, Fact> of(Kind kind) {
    return Objects.requireNonNull(facts.get(kind));
  }
}
