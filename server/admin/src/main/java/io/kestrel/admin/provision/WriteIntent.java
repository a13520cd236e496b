package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.api.ImsDataSpec;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Refuses a write that would not do to the stored record what its sender means. */
final class WriteIntent {
  private WriteIntent() {}

  /** Only a sale, which gives a SIM in stock a number, activates it without saying so. */
  static void checkStatus(SubscriberWrite body, Subscriber wanted, Subscriber stored) {
    boolean sells =
        stored.status() == SimStatus.STOCK
            && wanted.msisdn() != Digits.NONE
            && wanted.msisdn() != stored.msisdn();
    if (wanted.status() != stored.status()
        && !sells
        && !body.attributes().containsKey(Attribute.STATUS.field)) {
      throw new ApiException(
          ApiException.CONFLICT,
          "this would activate a SIM that is in stock or swapped: give its status");
    }
  }

  static boolean hasAService(Subscriber sim) {
    return sim.status() == SimStatus.ACTIVE || sim.status() == SimStatus.SWAPPING;
  }

  /**
   * Whether a write of a SIM in a swap is meant for its customer, and not for its card. That goes
   * by the fields that it gives, since an earlier write may have changed the service since.
   */
  static boolean meansTheService(SubscriberWrite body, Subscriber wanted) {
    return wanted.status() == SimStatus.ACTIVE
        || (wanted.status() == SimStatus.SWAPPING
            && (body.msisdn() != null
                || body.profile() != null
                || body.barred() != null
                || body.staticAddresses() != null
                || body.ims() != null
                || !Set.of(Attribute.ICCID.field).containsAll(body.attributes().keySet())));
  }

  /** Such a write, for the new SIM. Only a bar, a plan and addresses can follow the service. */
  static Subscriber moved(
      SubscriberWrite body,
      UnaryOperator<Subscriber> over,
      Subscriber old,
      @Nullable SubscriberState next) {
    if (next != null && next.subscriber().status() == SimStatus.ACTIVE) {
      Subscriber service =
          old.withServiceOf(next.subscriber()).becoming(SimStatus.SWAPPING, old.successor());
      Subscriber wanted = over.apply(service);
      if (wanted.status() == SimStatus.SWAPPING
          && wanted.msisdn() == old.msisdn()
          && wanted.msisdn() == service.msisdn() // The new SIM may have been renumbered since.
          && wanted.imsData() == null
          && (body.sqn() == null || SqnMark.mayBeOn(body.sqn()))
          && wanted.changesNothingIn(old.withServiceOf(wanted))) {
        return next.subscriber().withServiceOf(wanted).becoming(SimStatus.ACTIVE, Digits.NONE);
      }
    }
    throw ServiceRules.swappedTo(old.successor());
  }

  /** A document that was only shown has an earlier number than the stored one, or its content. */
  static void checkState(SubscriberWrite body, ImsData stored) {
    // A checksum has shown already that nothing was edited.
    ImsDataSpec shown =
        body.state() == null || body.state().checksum() != null ? null : body.state().ims();
    if (shown == null || shown.repositoryData() == null || body.ims() != null) {
      return;
    }
    for (ImsDataSpec.Document given : shown.repositoryData()) {
      if (stored.documents().stream().anyMatch(document -> isEditOf(document, given))) {
        throw ApiException.invalid("state is read-only: to change a document, give it under ims");
      }
    }
  }

  private static boolean isEditOf(RepositoryData stored, ImsDataSpec.Document given) {
    return stored.serviceIndication().equals(given.serviceIndication())
        && !stored.element().equals(given.serviceData())
        && (Objects.equals(given.sequenceNumber(), stored.sequenceNumber())
            || Objects.equals(given.sequenceNumber(), stored.nextSequenceNumber()));
  }
}
