package io.kestrel.api;

import io.kestrel.aka.Sqn;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses values that can be stored but not served. The rules hold for what a write changes: a
 * record that already breaks one can still be read, restored, barred and mended.
 */
public final class ServiceRules {
  /** The query parameter with which a restore puts values back unjudged. */
  public static final String VERBATIM = "verbatim";

  private static final long LEAST_SEQS_LEFT = 1 << 16;

  private ServiceRules() {}

  public static void check(Item wanted, @Nullable Item stored) {
    List<String> faults = faultsOf(wanted);
    if (stored != null) {
      faults.removeAll(faultsOf(stored));
    }
    if (!faults.isEmpty()) {
      throw ApiException.invalid(String.join("; ", faults));
    }
  }

  /**
   * Checks a write to a subscriber.
   *
   * @param catalogue gives null for an unknown name; asked only if there are static addresses
   */
  public static void check(
      Subscriber wanted,
      @Nullable Subscriber stored,
      Function<Item.Ref, @Nullable Item> catalogue) {
    checkSeq(wanted.seq());
    // No country code begins with 0 (E.164), and SMS centres ask for the international form.
    if ((stored == null || stored.msisdn() != wanted.msisdn())
        && Digits.unpack(wanted.msisdn()).startsWith("0")) {
      throw ApiException.invalid(
          "msisdn begins with 0, so it is not in international form: begin with the country code");
    }
    checkSwap(wanted, stored);
    ImsData ims = wanted.imsData();
    if (ims != null && ims.documents().size() > RepositoryData.MAX_DOCUMENTS) {
      throw ApiException.invalid(
          "ims: repositoryData takes " + RepositoryData.MAX_DOCUMENTS + " documents");
    }
    if (ims != null
        && !ims.forNumber(wanted.msisdn()).subscriptions().equals(ims.subscriptions())) {
      throw ApiException.invalid(
          "ims: publicIdentity must be tel:+NUMBER or sip:+NUMBER@DOMAIN, with the subscriber's own msisdn");
    }
    boolean unchanged =
        stored != null
            && stored.soldPlan().equals(wanted.soldPlan())
            && stored.staticAddresses().equals(wanted.staticAddresses());
    if (!unchanged && !wanted.staticAddresses().isEmpty()) {
      StaticAddresses.check(
          wanted.staticAddresses(),
          stored == null ? List.of() : stored.staticAddresses(),
          wanted.soldPlan().resolve(catalogue),
          stored == null ? null : stored.soldPlan().resolve(catalogue));
    }
  }

  /**
   * A swap that is under way can be exported and imported, but no write begins or redirects one.
   */
  private static void checkSwap(Subscriber wanted, @Nullable Subscriber stored) {
    if (wanted.status() == SimStatus.SWAPPING
        && (stored == null
            ? wanted.successor() == Digits.NONE
            : stored.status() != SimStatus.SWAPPING || stored.successor() != wanted.successor())) {
      throw ApiException.invalid(RowErrors.NO_SWAP);
    }
    // Its sender has not heard of the swap, and means the customer.
    if (stored != null
        && stored.status() == SimStatus.SWAPPED
        && wanted.status() == SimStatus.SWAPPED
        && (wanted.msisdn() != stored.msisdn()
            || (wanted.barred() && !stored.barred())
            || !wanted.plan().equals(stored.plan())
            || !wanted.staticAddresses().equals(stored.staticAddresses())
            || addsTo(stored.imsData(), wanted.imsData()))) {
      throw swappedTo(stored.successor());
    }
  }

  public static ApiException swappedTo(long successor) {
    return new ApiException(
        ApiException.CONFLICT,
        "this SIM has been swapped to %s, which has its service: change that one"
            .formatted(Digits.unpack(successor)));
  }

  /** Release 0.8.0 left Sh data with some swapped SIMs, and an export of it can be merged back. */
  private static boolean addsTo(@Nullable ImsData stored, @Nullable ImsData given) {
    ImsData held = stored == null ? ImsData.NONE : stored;
    return given != null
        && !(!held.isEmpty()
            && held.documents().containsAll(given.documents())
            && held.subscriptions().containsAll(given.subscriptions())
            && (given.stnSr() == Digits.NONE || given.stnSr() == held.stnSr()));
  }

  public static void checkSeq(long usedSeq) {
    if (usedSeq > Sqn.MAX_SEQ - LEAST_SEQS_LEFT) {
      throw ApiException.invalid(
          "sqn is at the top of its range, as a blank field is, and no write could lower it again");
    }
  }

  /** What TS 29.272 forbids an HSS to send. */
  public static List<String> faultsOf(Item item) {
    return item instanceof Profile profile
        ? faultsOfProfile(profile)
        : item instanceof CatalogueApn(Apn apn) ? faultsOfApn(apn) : new ArrayList<>();
  }

  private static List<String> faultsOfProfile(Profile profile) {
    List<String> faults = new ArrayList<>();
    if (profile.uplinkBitsPerSecond() == 0 && profile.downlinkBitsPerSecond() == 0) { // 7.3.2
      faults.add(
          "the UE-AMBR cannot be 0 both ways: set uplinkBitsPerSecond or downlinkBitsPerSecond");
    }
    if (!profile.apns().isEmpty() && profile.apns().getFirst().name().equals("*")) { // 5.2.1.1.3
      faults.add("the first APN is the default one, and cannot be the wildcard");
    }
    if (profile.attributes().has(Attribute.SMS_GATEWAY)
        != profile.attributes().has(Attribute.SMS_GATEWAY_NUMBER)) {
      faults.add("smsGateway and smsGatewayNumber go together");
    }
    profile.apns().forEach(apn -> faults.addAll(faultsOfApn(apn)));
    return faults;
  }

  private static List<String> faultsOfApn(Apn apn) {
    List<String> faults = new ArrayList<>();
    if (isGuaranteed(apn.qci())) { // 7.3.37
      faults.add(
          "the qci of APN "
              + apn.name()
              + " is for GBR bearers: a default bearer needs one such as 5 to 9");
    }
    boolean scef = apn.attributes().has(Attribute.SCEF_ID);
    if (scef != apn.attributes().has(Attribute.SCEF_REALM) || (scef && !apn.isNonIp())) { // 7.3.35
      faults.add(
          "scefId and scefRealm of APN "
              + apn.name()
              + " go together, and need the pdnType non-ip");
    }
    return faults;
  }

  /** The standardised GBR classes (TS 23.203 6.1.7). Those from 128 are the operator's own. */
  private static boolean isGuaranteed(int qci) {
    return qci <= 4 || qci >= 65 && qci <= 67 || qci >= 71 && qci <= 76 || qci >= 82 && qci <= 85;
  }
}
