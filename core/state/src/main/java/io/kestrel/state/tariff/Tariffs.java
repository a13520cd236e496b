package io.kestrel.state.tariff;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy of each item, plan and tariff for all of a shard's partitions. It holds no state:
 * whatever it drops is worked out again.
 */
public final class Tariffs {
  private static final int MAX_KEPT = 1 << 16;
  private static final int VIEWS = 1 << 14;
  private static final int HOME = -1;

  /** In a view, it says that {@code agreement} is an STN-SR. */
  private static final int OWN_STN_SR = -2;

  private record Bytes(byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  private record View(Tariff whole, long agreement, int place, int features, Tariff narrowed) {}

  private final Map<Bytes, SharedItem> items = new HashMap<>();
  private final Map<Plan, Plan> plans = new HashMap<>();
  private final Map<Profile, Tariff> tariffs = new HashMap<>();
  private final @Nullable View[] views = new View[VIEWS];

  public Tariff share(Profile resolved) {
    return share(tariffs, resolved, Tariff::of);
  }

  public Plan share(Plan plan) {
    return share(plans, plan, first -> first);
  }

  SharedItem share(byte[] item) {
    return share(items, new Bytes(item), _ -> new SharedItem(Item.decode(new Decoder(item)), item));
  }

  /** What an MME is told of a tariff. A view that was used lately costs no allocation. */
  @SuppressWarnings("ReferenceEquality")
  Tariff at(
      int mmeFeatures,
      int visitedPlmn,
      boolean abroad,
      Tariff whole,
      @Nullable SharedItem agreement) {
    int place = abroad ? visitedPlmn : HOME;
    int features = mmeFeatures & whole.features();
    long terms = agreement == null ? 0 : agreement.fingerprint();
    int at =
        (int) Hashes.mix(((long) whole.hash() << Integer.SIZE) + ((long) features << 21) + place)
            & VIEWS - 1;
    View view = views[at];
    if (view == null
        || view.whole != whole
        || view.agreement != terms
        || view.place != place
        || view.features != features) {
      Profile profile = whole.profile();
      if (abroad) {
        Attributes conditions =
            agreement == null ? Attributes.NONE : agreement.conditionsIn(Digits.unpack(place));
        profile = Narrowing.abroad(profile, conditions, features);
      }
      view =
          new View(whole, terms, place, features, share(Narrowing.forFeatures(profile, features)));
      views[at] = view;
    }
    return view.narrowed;
  }

  /** A tariff that has no STN-SR does not allow SRVCC, and stays as it is. */
  @SuppressWarnings("ReferenceEquality")
  public Tariff withStnSr(Tariff whole, long stnSr) {
    int at = (int) Hashes.mix(whole.hash() + stnSr) & VIEWS - 1;
    View view = views[at];
    if (view == null
        || view.whole != whole
        || view.agreement != stnSr
        || view.place != OWN_STN_SR) {
      Profile profile = whole.profile();
      Attributes own = profile.attributes().with(Attribute.STN_SR, Digits.unpack(stnSr));
      boolean allowed = profile.attributes().has(Attribute.STN_SR);
      view =
          new View(
              whole,
              stnSr,
              OWN_STN_SR,
              0,
              allowed ? share(profile.with(profile.apns(), own)) : whole);
      views[at] = view;
    }
    return view.narrowed;
  }

  private static <K, V> V share(Map<K, V> kept, K key, Function<K, V> first) {
    if (kept.size() > MAX_KEPT) {
      kept.clear();
    }
    return kept.computeIfAbsent(key, first);
  }
}
