package io.kestrel.agent.app.ims.sh;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Xml;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes an Sh-Data document, in the order of TS 29.328 annex D. An element with nothing in it is
 * left out.
 */
final class ShData {
  private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>";
  private static final int USUAL_CHARS = 512;
  private static final String EXTENSION = "Extension";

  private final StringBuilder xml = new StringBuilder(USUAL_CHARS).append(DECLARATION);
  private final Set<Reference> wanted;

  /** The documents are most of it, so they are expanded straight into the message. */
  private record Gap(int at, RepositoryData document) {}

  private final List<Gap> gaps = new ArrayList<>(0);

  private final @Nullable List<String> marked;
  private boolean hasData;

  private ShData(Set<Reference> wanted, @Nullable List<String> marked) {
    this.marked = marked;
    this.wanted = wanted;
  }

  /**
   * Writes no AVP if none of the data exists.
   *
   * @param marked null unless the server has Notif-Eff, and then the documents that it wants. What
   *     does not exist is then shown as empty (6.1.1.1).
   */
  static void put(
      MessageWriter out,
      Set<Reference> wanted,
      ShAnswer found,
      MmeReport report,
      @Nullable List<String> marked) {
    var data = new ShData(wanted, marked);
    data.put(
        out,
        () -> {
          int start = data.xml.length();
          data.group("PublicIdentifiers", () -> data.identifiers(found.identities()));
          if (data.xml.length() == start) {
            data.absent(
                wanted.contains(Reference.MSISDN)
                    ? Reference.MSISDN
                    : Reference.IMS_PUBLIC_IDENTITY,
                "PublicIdentifiers");
          }
          data.stored(found.data(), found.srvcc(), false);
          data.extensions(3, () -> data.fromMme(found, report));
        });
  }

  static void put(MessageWriter out, Notice.Changed changed) {
    var data = new ShData(EnumSet.of(Reference.valueOf(changed.data().name())), null);
    data.put(
        out,
        () -> {
          data.stored(changed.now(), Srvcc.UNKNOWN, true);
          // 6.1.4.1. A node of 0.8.1 says only that the subscription has ended.
          if (changed.identityGone() || (changed.ended() && changed.now().documents().isEmpty())) {
            data.extensions(
                2,
                () ->
                    data.group(
                        "DeletedIdentities",
                        () -> data.leaf("IMSPublicIdentity", changed.publicIdentity())));
          }
        });
  }

  /** All that precedes a gap is ASCII, so its place in the text is its place in the bytes. */
  private void put(MessageWriter out, Runnable content) {
    group("Sh-Data", content);
    if (!hasData) {
      return;
    }
    byte[] text = xml.toString().getBytes(UTF_8);
    int bytes = text.length;
    for (Gap gap : gaps) {
      bytes += gap.document.plainBytes();
    }
    int shift = out.reserveOctets(Avp.SH_USER_DATA, bytes);
    int from = 0;
    for (Gap gap : gaps) {
      System.arraycopy(text, from, out.array(), shift + from, gap.at - from);
      gap.document.expandInto(out.array(), shift + gap.at);
      shift += gap.document.plainBytes();
      from = gap.at;
    }
    System.arraycopy(text, from, out.array(), shift + from, text.length - from);
  }

  /** The temporary identity is barred, and so is never shown. */
  private void identifiers(ImsIdentities user) {
    if (wanted.contains(Reference.IMS_PUBLIC_IDENTITY)) {
      user.publicIdentities().stream()
          .filter(each -> !each.equals(user.temporaryIdentity()))
          .forEach(each -> leaf("IMSPublicIdentity", each));
    }
    if (wanted.contains(Reference.MSISDN) && user.msisdn() != Digits.NONE) {
      leaf("MSISDN", Digits.unpack(user.msisdn()));
    }
  }

  private void stored(ImsData data, Srvcc srvcc, boolean isChange) {
    for (RepositoryData document : data.documents()) {
      group(
          "RepositoryData",
          () -> {
            leaf("ServiceIndication", document.serviceIndication());
            leaf("SequenceNumber", document.sequenceNumber());
            gaps.add(new Gap(xml.length(), document));
          });
    }
    for (String indication : marked == null ? List.<String>of() : marked) {
      if (data.documents().stream()
          .noneMatch(each -> each.serviceIndication().equals(indication))) {
        group(
            "RepositoryData",
            () -> {
              element("ServiceIndication", indication);
              element("SequenceNumber", 0);
            });
      }
    }
    ImsRegistration registration = data.registration();
    group(
        "Sh-IMS-Data",
        () -> {
          // In a PNR, an empty name says that there is none any more (6.1.4.1).
          if (wanted.contains(Reference.SCSCF_NAME) && (registration != null || isChange)) {
            leaf("SCSCFName", registration == null ? "" : registration.scscf().name());
          } else {
            absent(Reference.SCSCF_NAME, "SCSCFName");
          }
          if (wanted.contains(Reference.IMS_USER_STATE)) {
            leaf("IMSUserState", stateOf(registration));
          }
          extensions(
              3,
              () -> {
                smsRegistration(data);
                group(EXTENSION, () -> continuity(data, srvcc));
              });
        });
  }

  private void smsRegistration(ImsData data) {
    if (wanted.contains(Reference.SMS_REGISTRATION_INFO) && !data.nodes().isEmpty()) {
      group(
          "SMSRegistrationInfo",
          () -> leaf("IP-SM-GW-Number", Digits.unpack(data.nodes().getFirst().number())));
    } else {
      absent(Reference.SMS_REGISTRATION_INFO, "SMSRegistrationInfo");
    }
  }

  private void continuity(ImsData data, Srvcc srvcc) {
    if (wanted.contains(Reference.STN_SR) && data.stnSr() != Digits.NONE) {
      leaf("STN-SR", Digits.unpack(data.stnSr()));
    } else {
      absent(Reference.STN_SR, "STN-SR");
    }
    if (wanted.contains(Reference.UE_SRVCC_CAPABILITY) && srvcc != Srvcc.UNKNOWN) {
      leaf("UE-SRVCC-Capability", srvcc == Srvcc.SUPPORTED ? 1 : 0);
    }
  }

  private static int stateOf(@Nullable ImsRegistration registration) {
    return registration == null
        ? 0
        : switch (registration.state()) {
          case REGISTERED -> 1;
          case UNREGISTERED -> 2;
          case AUTHENTICATING -> 3;
        };
  }

  private void fromMme(ShAnswer found, MmeReport report) {
    Host mme = found.mme();
    if (wanted.contains(Reference.TADS_INFORMATION)) {
      group("TADSinformation", () -> tads(report));
    }
    group(
        EXTENSION,
        () -> {
          if (wanted.contains(Reference.USER_STATE)) {
            leaf("EPSUserState", report.userState);
          }
          if (wanted.contains(Reference.LOCATION_INFORMATION) && mme != null) {
            group("EPSLocationInformation", () -> location(mme, report));
          } else {
            absent(Reference.LOCATION_INFORMATION, "EPSLocationInformation");
          }
          if (wanted.contains(Reference.IMSI)) {
            group(EXTENSION, () -> leaf("IMSI", Digits.unpack(found.identities().imsi())));
          }
        });
  }

  private void tads(MmeReport report) {
    leaf("IMSVoiceOverPSSessionSupport", report.voice);
    if (report.ratType != MmeReport.ABSENT) {
      leaf("RATtype", report.ratType);
    }
    if (report.lastActivitySeconds != MmeReport.ABSENT) {
      group(
          EXTENSION,
          () -> leaf("LastUEActivityTime", Instant.ofEpochSecond(report.lastActivitySeconds)));
    }
  }

  private void location(Host mme, MmeReport report) {
    if (report.cell.length > 0) {
      leaf("E-UTRANCellGlobalId", Base64.getEncoder().encodeToString(report.cell));
    }
    if (report.trackingArea.length > 0) {
      leaf("TrackingAreaId", Base64.getEncoder().encodeToString(report.trackingArea));
    }
    leaf("MMEName", mme.name());
    if (report.paged) {
      leaf("CurrentLocationRetrieved", 1);
    }
    if (report.ageMinutes != MmeReport.ABSENT) {
      leaf("AgeOfLocationInformation", report.ageMinutes);
    }
  }

  private void extensions(int depth, Runnable content) {
    group(EXTENSION, depth == 1 ? content : () -> extensions(depth - 1, content));
  }

  private void group(String name, Runnable content) {
    int start = xml.length();
    int inside = xml.append('<').append(name).append('>').length();
    content.run();
    if (xml.length() == inside) {
      xml.setLength(start);
    } else {
      xml.append("</").append(name).append('>');
    }
  }

  private void absent(Reference reference, String name) {
    if (marked != null && wanted.contains(reference)) {
      element(name, "");
    }
  }

  private void leaf(String name, Object value) {
    hasData = true;
    element(name, value);
  }

  private void element(String name, Object value) {
    xml.append('<').append(name).append('>').append(Xml.escaped(value.toString()));
    xml.append("</").append(name).append('>');
  }
}
