package io.kestrel.state.ims;

import static io.kestrel.codec.Level.V8;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.ShSubscription.Data;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.ims.ShSubscriptions.Held;
import java.util.ArrayList;
import java.util.List;

/** The rules for the requests of application servers (TS 29.328 6.1). */
final class ShRules {
  private final ImsPart state;

  ShRules(ImsPart state) {
    this.state = state;
  }

  /** UDR. */
  Answer pull(int row, ImsProfile profile, List<String> serviceIndications) {
    List<RepositoryData> documents =
        serviceIndications.isEmpty()
            ? List.of()
            : state.repository.of(row).stream()
                .filter(each -> serviceIndications.contains(each.serviceIndication()))
                .toList();
    return answer(row, profile, documents);
  }

  private Answer answer(int row, ImsProfile profile, List<RepositoryData> documents) {
    ServingNode mme = state.eps.servingMme(row);
    return new ShAnswer(
        profile.identities(),
        new ImsData(state.queries.registration(row), stnSr(row), documents, List.of())
            .withNodes(state.eps.gatewayOf(row)),
        mme == null ? null : mme.host(),
        state.eps.srvccOf(row),
        state.eps.mayBeElsewhere(row));
  }

  /** A PUR for repository data is a compare-and-set (6.1.2.1). */
  Answer update(Applying entry, int row, ImsRequest.Update pur) {
    RepositoryData document = pur.document();
    List<RepositoryData> all = state.repository.of(row);
    RepositoryData stored = Repository.find(all, document.serviceIndication());
    if (document.sequenceNumber() != (stored == null ? 0 : stored.nextSequenceNumber())) {
      // Its own original may be what has used the number.
      return pur.retransmitted() ? Refusal.OLD_COPY.answer() : Outcome.OUT_OF_SYNC.answer();
    }
    if (stored == null && document.isEmpty()) {
      return Outcome.OPERATION_NOT_ALLOWED.answer();
    }
    all.remove(stored);
    if (!document.isEmpty()) {
      all.add(document);
    }
    if (!RepositoryData.fit(all)) {
      return Outcome.TOO_MUCH_DATA.answer();
    }
    state.subscriptions.keepOnly(entry, row, pur.key(), current(entry, row, pur.wallSeconds()));
    if (stored != null && document.isEmpty()) {
      state.deletions.add(entry, row, stored);
    }
    state.repository.store(
        entry,
        row,
        all,
        held ->
            held.subject().serviceIndication().equals(document.serviceIndication())
                && held.server().key() != pur.serverKey());
    state.subscribers.journal.touch(entry, row);
    return Outcome.SUCCESS.answer();
  }

  /** 6.1.2.1: only an STN-SR that the operator has provisioned can be replaced. */
  Answer setStnSr(Applying entry, int row, ImsRequest.SetStnSr pur) {
    if (stnSr(row) == Digits.NONE) {
      return Outcome.OPERATION_NOT_ALLOWED.answer();
    }
    if (pur.retransmitted()) {
      entry.ageAsRetransmission();
    }
    if (stnSr(row) != pur.stnSr() && state.eps.stnSrIndex(row) > entry.stragglerIndex()) {
      return Refusal.STRAGGLER.answer();
    }
    state.eps.setStnSr(entry, row, pur.stnSr());
    state.subscribers.journal.touch(entry, row);
    return Outcome.SUCCESS.answer();
  }

  boolean changesNothing(int row, ImsRequest.Subscribe snr) {
    List<Held> all = state.subscriptions.of(row);
    for (ShSubscription wish : snr.subscriptions()) {
      Held held = Held.of(wish, state.subscribers.msisdn(row), 0);
      Held stored = held.findIn(all);
      if (snr.ends()
          ? state.subscriptions.findAlike(held, all) != null
          : stored == null || stored.expirySeconds() != wish.expirySeconds()) {
        return false;
      }
    }
    return true;
  }

  /** SNR (6.1.3.1). */
  Answer subscribe(Applying entry, int row, ImsProfile profile, ImsRequest.Subscribe snr) {
    List<Held> all = current(entry, row, snr.wallSeconds());
    List<RepositoryData> documents = state.repository.of(row);
    List<RepositoryData> named = new ArrayList<>();
    for (ShSubscription wish : snr.subscriptions()) {
      Held held = Held.of(wish, profile.msisdn(), entry.site());
      all.removeIf(each -> state.subscriptions.areAlike(held, each));
      if (snr.ends()) {
        continue;
      }
      all.add(held);
      if (wish.data() == Data.REPOSITORY_DATA) {
        RepositoryData document = Repository.find(documents, wish.serviceIndication());
        if (document == null) {
          return Outcome.SUBSCRIBED_DATA_ABSENT.answer();
        }
        named.add(document);
      }
    }
    // A server renews its subscription at each registration, which no backup need hear of.
    if (!all.equals(state.subscriptions.of(row))) {
      if (!state.subscriptions.hasRoomFor(entry, all)) {
        return Outcome.CANNOT_BE_NOTIFIED.answer();
      }
      state.subscriptions.keepOnly(entry, row, snr.key(), all);
      state.subscribers.journal.touch(entry, row);
    }
    return answer(row, profile, named);
  }

  /**
   * Replicas read no clock, so a subscription is dropped when requests bring a later time. From
   * level 8 on that takes two sites, since one may have the wrong date.
   */
  private List<Held> current(Applying entry, int row, long wallSeconds) {
    List<Held> all = state.subscriptions.of(row);
    all.replaceAll(held -> held.seenAt(entry.site(), wallSeconds));
    all.removeIf(held -> Integer.bitCount(held.expiredAt()) > (entry.since(V8) ? 1 : 0));
    return all;
  }

  private long stnSr(int row) {
    long provisioned = Digits.pack(state.eps.profileOf(row).attributes().text(Attribute.STN_SR));
    long own = state.eps.ownStnSr(row);
    return provisioned == Digits.NONE || own == Digits.NONE ? provisioned : own;
  }
}
