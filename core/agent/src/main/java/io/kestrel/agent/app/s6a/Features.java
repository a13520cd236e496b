package io.kestrel.agent.app.s6a;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Vendor;
import io.kestrel.protocol.MissingFeatures;
import io.kestrel.protocol.TariffFeatures;

/** Supported-Features on S6a (TS 29.272 7.3.10): ours, and those of one message from an MME. */
final class Features {
  // List 1.
  private static final int ODB_ALL_APN = 1;
  private static final int OTHER_ODB_CATEGORIES = 0xff << 1;
  private static final int REGIONAL_SUBSCRIPTION = 1 << 9;
  private static final int SM_MO_PP = 1 << 21;
  private static final int T_ADS_AND_LOCATION = 0b11 << 27;
  private static final int PARTIAL_PURGE = 1 << 29;

  // List 2.
  private static final int SMS_IN_MME = 1;
  private static final int PCSCF_RESTORATION = 1 << 16;
  private static final int DEDICATED_CORE_NETWORKS = 1 << 20;
  private static final int NON_IP_APNS = 1 << 21;
  private static final int REMOVAL_OF_MSISDN = 1 << 23;
  private static final int NR_AS_SECONDARY_RAT = 1 << 27;
  private static final int UNLICENSED_AS_SECONDARY_RAT = 1 << 28;

  static final byte[] OURS =
      encode(
          ODB_ALL_APN
              | OTHER_ODB_CATEGORIES
              | REGIONAL_SUBSCRIPTION
              | SM_MO_PP
              | T_ADS_AND_LOCATION
              | PARTIAL_PURGE,
          SMS_IN_MME
              | PCSCF_RESTORATION
              | DEDICATED_CORE_NETWORKS
              | NON_IP_APNS
              | REMOVAL_OF_MSISDN
              | NR_AS_SECONDARY_RAT
              | UNLICENSED_AS_SECONDARY_RAT);

  private int first;
  private int second;

  Features() {
    clear();
  }

  /** Whether the sender says that it enforces a bar. What cannot be read says nothing. */
  static boolean announceBarring(Message message) {
    Features features = new Features();
    try {
      for (AvpReader avps = message.avps(); avps.find(Avp.SUPPORTED_FEATURES); ) {
        features.read(avps);
      }
      return features.enforcesBars();
    } catch (DiameterException _) {
      return features.enforcesBars();
    }
  }

  /** An MME that asks to take texts has shown that it can, unless one of its lists denies it. */
  void clear() {
    first = SM_MO_PP;
    second = SMS_IN_MME;
  }

  /** Takes in one Supported-Features AVP. Each vendor numbers its own lists. */
  void read(AvpReader features) {
    int vendor = 0;
    int listId = 0;
    int list = 0;
    try {
      for (AvpReader members = features.group(); members.next(); ) {
        switch (members.avp()) {
          case VENDOR_ID -> vendor = members.int32();
          case FEATURE_LIST_ID -> listId = members.int32();
          case FEATURE_LIST -> list = members.int32();
          default -> {}
        }
      }
    } catch (DiameterException _) {
      return;
    }
    if (vendor == Vendor.TGPP && listId == 1) {
      first = list;
    } else if (vendor == Vendor.TGPP && listId == 2) {
      second = list;
    }
  }

  boolean enforcesBars() {
    return (first & ODB_ALL_APN) != 0;
  }

  boolean mayTakeTexts() {
    return (second & SMS_IN_MME) != 0;
  }

  int ofTariffs() {
    return TariffFeatures.of(first, second);
  }

  /** As {@link MissingFeatures}. */
  int missing() {
    return unless(first & SM_MO_PP, MissingFeatures.SM_MO_PP)
        | unless(second & REMOVAL_OF_MSISDN, MissingFeatures.REMOVAL_OF_MSISDN)
        | unless(second & NR_AS_SECONDARY_RAT, MissingFeatures.NR_AS_SECONDARY_RAT)
        | unless(second & UNLICENSED_AS_SECONDARY_RAT, MissingFeatures.UNLICENSED_AS_SECONDARY_RAT);
  }

  private static int unless(int announced, int missing) {
    return announced == 0 ? missing : MissingFeatures.NONE;
  }

  private static byte[] encode(int... lists) {
    MessageWriter out = new MessageWriter();
    for (int i = 0; i < lists.length; i++) {
      out.beginGroup(Avp.SUPPORTED_FEATURES)
          .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
          .putInt32(Avp.FEATURE_LIST_ID, i + 1)
          .putInt32(Avp.FEATURE_LIST, lists[i])
          .endGroup();
    }
    return out.toBytes();
  }
}
