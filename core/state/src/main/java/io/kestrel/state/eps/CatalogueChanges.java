package io.kestrel.state.eps;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.tariff.AgreementChange;
import io.kestrel.state.tariff.Items;
import io.kestrel.state.tariff.SharedItem;
import io.kestrel.state.tariff.Tariff;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operator's changes to the catalogue, and what they do to the plans that rest on it. */
final class CatalogueChanges {
  private final EpsPart state;

  CatalogueChanges(EpsPart state) {
    this.state = state;
  }

  Answer put(Applying entry, List<Item> wanted) {
    Items items = state.items;
    Map<Item.Ref, SharedItem> replaced = new HashMap<>();
    Answer answer = Answer.DONE;
    for (Item item : wanted) {
      SharedItem old = items.find(item.ref());
      answer = admit(entry, item, old);
      if (answer instanceof Answer.Refused) {
        break;
      }
      if (old != null && !old.item().equals(item)) {
        replaced.putIfAbsent(item.ref(), old);
        if (entry.since(Level.V5)
            && item instanceof Profile profile
            && profile.sms()
            && !((Profile) old.item()).sms()) {
          state.smsRegistrations.dropUnconfirmedOf(profile.name());
        }
      }
      items.put(item);
      if (old == null || !old.item().equals(item)) {
        state.subscribers.journal.onItem(entry, FeedEvent.Kind.ITEM_STORED, item);
      }
      if (!entry.since(Level.V7)) {
        state.plans.open(Plans.plain(item.name()));
      }
    }
    if (!replaced.isEmpty()) {
      revisePlans(entry, replaced);
    }
    return answer;
  }

  Answer delete(Applying entry, Item.Ref item, boolean onlyCloses) {
    if (state.items.find(item) == null) {
      return Answer.DONE;
    }
    if (inUse(item) || item.equals(Profile.DEFAULT.ref())) {
      return Refusal.CONFLICT.answer();
    }
    if (onlyCloses) {
      state.items.close(item);
    } else {
      state.items.remove(item);
      state.subscribers.journal.onItem(entry, FeedEvent.Kind.ITEM_DELETED, item);
      if (item.kind() == Item.Kind.PROFILE) {
        state.plans.drop(Plans.plain(item.name()));
      }
    }
    return Answer.DONE;
  }

  boolean inUse(Item.Ref item) {
    return state.plans.anyNames(item)
        || (item.kind() != Item.Kind.PROFILE && !state.items.naming(item::equals).isEmpty());
  }

  private Answer admit(Applying entry, Item item, @Nullable SharedItem old) {
    int growth = item.bytes() - (old == null ? 0 : old.encoded().length);
    if (growth > 0
        && state.items.bytes() + growth > Item.room(entry.since(Level.V7) ? Level.V7 : Level.V6)) {
      return Refusal.CONFLICT.answer();
    }
    return state.items.areOpen(item.references()) ? Answer.DONE : Refusal.UNKNOWN_PROFILE.answer();
  }

  private void revisePlans(Applying entry, Map<Item.Ref, SharedItem> replaced) {
    Items items = state.items;
    // A changed agreement is looked up at each use, so only profiles and APNs change a tariff.
    Predicate<Item.Ref> isChangedApn =
        ref -> ref.kind() == Item.Kind.APN && replaced.containsKey(ref);
    Set<String> profiles = new HashSet<>();
    for (Item.Ref ref : replaced.keySet()) {
      if (ref.kind() == Item.Kind.PROFILE) {
        profiles.add(ref.name());
      }
    }
    if (replaced.keySet().stream().anyMatch(isChangedApn)) {
      items.naming(isChangedApn).forEach(each -> profiles.add(each.name()));
    }
    Map<Agreements, AgreementChange> changes = new HashMap<>();
    // What a sweep from before level 8 withdraws was not noted.
    boolean notes =
        entry.since(Level.V8)
            && (!state.sentApns.isEmpty()
                || state.plans.all().stream()
                    .allMatch(slot -> slot.change == null || slot.change.contexts().isEmpty()));
    Set<Offer> lost = new HashSet<>();
    for (Plans.Slot slot : state.plans.all()) {
      Tariff before = slot.tariff;
      Attributes own = slot.plan.own();
      if (profiles.contains(slot.plan.profile())
          || (own.has(Attribute.EXTRA_APNS) && own.references().stream().anyMatch(isChangedApn))) {
        state.plans.setTariff(slot, items.resolve(slot.plan));
      } else if (!replaced.containsKey(before.agreement())) {
        continue;
      }
      AgreementChange abroad =
          changes.computeIfAbsent(
              new Agreements(before.agreement(), slot.tariff.agreement()),
              both ->
                  new AgreementChange(
                      replaced.getOrDefault(both.before, items.find(both.before)),
                      items.find(both.after)));
      var lostAbroad = new Withdrawn(0, abroad.lostContextsOf(before.profile()));
      if (entry.since(Level.V10) && abroad.deniesMore()) {
        lostAbroad = lostAbroad.and(Withdrawn.SOME_AMFS);
      }
      if (!before.profile().equals(slot.tariff.profile())) {
        state.plans.spread(
            slot,
            Withdrawn.between(before.profile(), slot.tariff.profile(), entry).and(lostAbroad),
            AgreementChange.EVERYWHERE,
            entry);
      } else if (abroad.reach() != 0) {
        state.plans.spread(slot, lostAbroad, abroad.reach(), entry);
      }
      for (Apn apn : before.profile().apns()) {
        if (notes && slot.change != null && slot.change.contexts().contains(apn.contextId())) {
          lost.add(new Offer(apn, before.agreement()));
        }
      }
    }
    state.sentApns.arrivals.clear();
    for (Offer offer : lost) {
      SharedItem agreement = replaced.getOrDefault(offer.agreement, items.find(offer.agreement));
      state.mmes.held().forEach(mme -> state.sentApns.note(mme, offer.apn, agreement));
    }
  }

  private record Offer(Apn apn, Item.@Nullable Ref agreement) {}

  private record Agreements(Item.@Nullable Ref before, Item.@Nullable Ref after) {}
}
