package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Vendor;

/** Supported-Features on S6a (TS 29.272 7.3.10): ours, and what we need to know of an MME's. */
public final class Features {
  private static final int ODB_ALL_APN = 1;

  /**
   * List 1: barring of all APNs, sending texts, and partial purge. List 2: SMS in MME, removal of
   * the MSISDN, and NR as secondary RAT.
   */
  static final byte[] OURS = encode(ODB_ALL_APN | 1 << 21 | 1 << 29, 1 | 1 << 23 | 1 << 27);

  private Features() {}

  /** Whether the sender says that it enforces a bar. What cannot be read says nothing. */
  public static boolean announceBarring(Message message) {
    try {
      for (AvpReader avps = message.avps(); avps.find(Avp.SUPPORTED_FEATURES); ) {
        if (announceBarring(avps)) {
          return true;
        }
      }
      return false;
    } catch (DiameterException _) {
      return false;
    }
  }

  /** The same for one Supported-Features AVP. Each vendor numbers its own lists. */
  static boolean announceBarring(AvpReader features) {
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
      return false;
    }
    return vendor == Vendor.TGPP && listId == 1 && (list & ODB_ALL_APN) != 0;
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
