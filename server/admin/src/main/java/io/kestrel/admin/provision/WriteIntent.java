package io.kestrel.admin.provision;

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
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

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

  /** Whether {@link #checkSwapped} may ask what the SIM was when this write arrived. */
  static boolean dependsOnItsArrival(SubscriberWrite body) {
    return body.attributes().containsKey(Attribute.STATUS.field)
        ? SimStatus.of(body.own()) == SimStatus.ACTIVE
        : body.k() != null;
  }

  /**
   * Refuses a write of a swapped SIM whose sender has not heard of the swap. It may mean the
   * customer or the card, so it is neither sent on nor passed as done.
   *
   * @param wasInService whether the SIM may still have had its service when the write arrived
   */
  static void checkSwapped(
      SubscriberWrite body, Subscriber wanted, Subscriber stored, BooleanSupplier wasInService) {
    if (stored.status() != SimStatus.SWAPPED) {
      return;
    }
    boolean isUnaware =
        body.attributes().containsKey(Attribute.STATUS.field)
            ? wanted.status() == SimStatus.SWAPPING
                || (wanted.status() == SimStatus.ACTIVE && wasInService.getAsBoolean())
            // A file of cards has no place for a status, and repeats the service that is left.
            : givesAService(body) && (body.k() == null || wasInService.getAsBoolean());
    if (isUnaware) {
      throw ServiceRules.swappedTo(stored.successor());
    }
  }

  private static boolean givesAService(SubscriberWrite body) {
    return body.msisdn() != null
        || body.profile() != null
        || body.barred() != null
        || body.staticAddresses() != null
        || !Set.of(Attribute.ICCID.field).containsAll(body.attributes().keySet());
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
