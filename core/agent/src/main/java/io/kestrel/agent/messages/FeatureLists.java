package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Vendor;

/** Supported-Features (TS 29.229 6.3.29). */
public final class FeatureLists {
  private FeatureLists() {}

  /** The bits of this AVP if it is 3GPP's list of that number, and otherwise none. */
  public static int read(AvpReader features, int listId) {
    return features.group().require(Avp.VENDOR_ID).int32() == Vendor.TGPP
            && features.group().require(Avp.FEATURE_LIST_ID).int32() == listId
        ? features.group().require(Avp.FEATURE_LIST).int32()
        : 0;
  }

  public static MessageWriter put(MessageWriter out, int listId, int bits) {
    return out.beginGroup(Avp.SUPPORTED_FEATURES)
        .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
        .putInt32(Avp.FEATURE_LIST_ID, listId)
        .putInt32(Avp.FEATURE_LIST, bits)
        .endGroup();
  }
}
