package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.ImsDataSpec;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Slices;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the subscribers to whom an export gives another service than they have. Tariffs and
 * addresses are judged by reading the written form back, so a new field needs no rule here.
 */
final class ExportLosses {
  private enum Loss {
    BAR(
        "bars: %,d barred subscribers are in the file as if they had service. A csv export lists them."),
    STATUS(
        "a status: %,d SIMs that are in stock or swapped are in the file with their keys, and another HSS may serve them. A csv export lists them."),
    NO_APN(
        "a profile without APNs: %,d subscribers who cannot attach are in the file as if they had service. A csv export names their profiles."),
    ROAMING(
        "a ban on roaming: %,d subscribers are in the file as if they may roam. A csv export names their profiles."),
    SESSIONS(
        "more than "
            + RowWriter.OPEN5GS_SESSIONS
            + " APNs: %,d subscribers are in the file with only their first ones."),
    SLICES(
        "an APN outside the first slice, or a slice without APNs: %,d subscribers are in the file with every APN in their first slice too, and without any empty slice."),
    TARIFF(
        "some fields of the tariffs of %,d subscribers. A csv export and 'hss catalogue export' hold all of them."),
    DEFAULT_PROFILE(
        "the contents of profiles: %,d subscribers have one named default, which is not a new cluster's. 'hss catalogue export' holds it."),
    NUMBER("numbers: %,d subscribers are in the file without theirs. A csv export holds them."),
    ADDRESS("some static addresses of %,d subscribers. A csv export holds them."),
    IMS_DATA(
        "the call settings and other Sh data of %,d subscribers. An export with --ims-data holds them.");

    private final String text;

    Loss(String text) {
      this.text = text;
    }
  }

  private final Format format;
  private final Map<Item.Ref, Item> catalogue = new HashMap<>();
  private final Map<Profile, Boolean> fitting = new HashMap<>();
  private final Map<Loss, Long> counts = new EnumMap<>(Loss.class);

  ExportLosses(Format format, List<? extends Item> items) {
    this.format = format;
    items.forEach(item -> catalogue.put(item.ref(), item));
  }

  void count(SubscriberWrite row) throws IOException {
    // A backup holds each remembered deletion as an empty document.
    ImsDataSpec ims = row.ims();
    note(
        Loss.IMS_DATA,
        ims != null
            && !(requireNonNullElse(ims.repositoryData(), List.<ImsDataSpec.Document>of()).stream()
                    .allMatch(document -> "".equals(document.serviceData()))
                && requireNonNullElse(ims.stnSr(), "").isEmpty()));
    Plan plan = row.plan();
    if (format == Format.CSV) {
      Item.Ref usual = Profile.DEFAULT.ref();
      note(
          Loss.DEFAULT_PROFILE,
          plan.profile().equals(usual.name()) && !Profile.DEFAULT.equals(catalogue.get(usual)));
      return;
    }
    Profile profile = requireNonNull(plan.resolve(catalogue::get));
    boolean active = SimStatus.of(plan.own()) == SimStatus.ACTIVE;
    note(Loss.STATUS, !active);
    note(Loss.ROAMING, !profile.roamingRule().equals("true"));
    if (format == Format.OPEN5GS) {
      note(Loss.SESSIONS, profile.apns().size() > RowWriter.OPEN5GS_SESSIONS);
      note(Loss.SLICES, !slicesFit(profile));
    } else {
      note(Loss.BAR, Boolean.TRUE.equals(row.barred()));
      note(Loss.NO_APN, active && profile.apns().isEmpty());
      note(Loss.NUMBER, !requireNonNullElse(row.msisdn(), "").isEmpty());
    }
    note(Loss.TARIFF, !profile.apns().isEmpty() && !fits(profile));
    note(
        Loss.ADDRESS,
        !row.addresses().isEmpty()
            && FormatView.of(format, profile, row.staticAddresses()).addresses().size()
                < row.addresses().size());
  }

  List<String> warnings() {
    return counts.entrySet().stream()
        .map(
            each -> "This format has no place for " + each.getKey().text.formatted(each.getValue()))
        .toList();
  }

  private static boolean slicesFit(Profile profile) {
    Map<String, List<Apn>> written = RowWriter.open5gsSlices(profile);
    String first = Slices.of(profile).getFirst();
    return written.size() == Slices.of(profile).size()
        && requireNonNull(written.get(first)).stream()
            .allMatch(apn -> Slices.of(profile, apn).contains(first));
  }

  /** Roaming has a count of its own, and so have Open5GS's slices. */
  private boolean fits(Profile profile) throws IOException {
    Boolean fits = fitting.get(profile);
    if (fits == null) {
      Profile rest = format == Format.OPEN5GS ? withoutSlices(profile) : profile;
      fits = FormatView.of(format, rest.withRoaming("true"), null).wholeProfile();
      fitting.put(profile, fits);
    }
    return fits;
  }

  private static Profile withoutSlices(Profile p) {
    return new Profile(
        p.name(),
        p.uplinkBitsPerSecond(),
        p.downlinkBitsPerSecond(),
        p.accessRestrictions(),
        p.roaming(),
        p.sms(),
        p.periodicUpdateSeconds(),
        p.apns().stream().map(ExportLosses::withoutSlices).toList(),
        p.attributes().without(Attribute.SLICES));
  }

  private static Apn withoutSlices(Apn apn) {
    return new Apn(
        apn.contextId(),
        apn.name(),
        apn.pdnType(),
        apn.qci(),
        apn.priorityLevel(),
        apn.mayPreempt(),
        apn.preemptable(),
        apn.uplinkBitsPerSecond(),
        apn.downlinkBitsPerSecond(),
        apn.attributes().without(Attribute.SLICES));
  }

  private void note(Loss loss, boolean applies) {
    if (applies) {
      counts.merge(loss, 1L, Long::sum);
    }
  }
}
