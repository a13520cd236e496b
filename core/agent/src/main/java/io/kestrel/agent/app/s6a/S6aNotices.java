package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.DiameterApp.Outbox;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.codec.Decoder;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Syntax;

/** Writes the requests that an MME is owed. */
final class S6aNotices {
  private static final int MME_UPDATE_PROCEDURE = 0;
  private static final int SUBSCRIPTION_WITHDRAWAL = 2;
  private static final int CLR_OVER_S6A = 1;
  private static final int REATTACH_REQUIRED = 1 << 1;
  private static final int REMOVE_SMS_REGISTRATION = 1 << 6;
  private static final int PCSCF_RESTORATION = 1 << 8;

  private static final byte[][] CANCELS = {
    cancelAvps(MME_UPDATE_PROCEDURE, 0),
    cancelAvps(MME_UPDATE_PROCEDURE, REATTACH_REQUIRED),
    cancelAvps(SUBSCRIPTION_WITHDRAWAL, 0),
    cancelAvps(SUBSCRIPTION_WITHDRAWAL, REATTACH_REQUIRED)
  };

  private S6aNotices() {}

  static void cancel(Outbox out, long imsi, Notice.Cancel cancel) {
    byte[] kind = CANCELS[(cancel.withdrawal() ? 2 : 0) + (cancel.reattach() ? 1 : 0)];
    out.send(begin(out, Command.CANCEL_LOCATION, imsi).putEncoded(kind));
  }

  private static byte[] cancelAvps(int type, int flags) {
    return new MessageWriter(Application.S6A)
        .putInt32(Avp.CANCELLATION_TYPE, type)
        .putInt32(Avp.CLR_FLAGS, CLR_OVER_S6A | flags)
        .toBytes();
  }

  /** The IDR goes first: an MME refuses to delete the APN that is still its default. */
  static void update(
      Outbox out, long imsi, Notice.Update update, SubscriptionEncoder subscriptions) {
    MessageWriter idr = begin(out, Command.INSERT_SUBSCRIBER_DATA, imsi).putEncoded(Features.OURS);
    int flags =
        (update.withdrawsSms() ? REMOVE_SMS_REGISTRATION : 0)
            | (update.restoresPcscf() ? PCSCF_RESTORATION : 0);
    if (flags != 0) {
      idr.putInt32(Avp.IDR_FLAGS, flags);
    }
    subscriptions.putChanged(idr, update.subscription());
    out.send(idr);
    if (update.withdrawn() != 0) {
      deleteData(out, imsi, update);
    }
  }

  private static void deleteData(Outbox out, long imsi, Notice.Update update) {
    MessageWriter dsr =
        begin(out, Command.DELETE_SUBSCRIBER_DATA, imsi)
            .putEncoded(Features.OURS)
            .putInt32(Avp.DSR_FLAGS, update.withdrawn());
    update.withdrawnContexts().forEach(context -> dsr.putInt32(Avp.CONTEXT_IDENTIFIER, context));
    // TS 29.272 7.3.25: only the services that are named are withdrawn.
    if (update.withdrawsSms()) {
      dsr.putEncoded(SubscriptionEncoder.smsCodes(update.subscription().missingFeatures()));
    }
    if ((update.withdrawn() & Attribute.EDRX.dsrFlag()) != 0) {
      putRadios(dsr, Profile.decode(new Decoder(update.subscription().profile())));
    }
    out.send(dsr);
  }

  /** TS 29.272 7.3.25: without this list, the MME deletes the eDRX of every radio. */
  private static void putRadios(MessageWriter dsr, Profile now) {
    if (now.attributes().has(Attribute.EDRX)) {
      dsr.beginGroup(Avp.EDRX_RELATED_RAT);
      Syntax.radiosWithoutEdrx(now).forEach(radio -> dsr.putInt32(Avp.RAT_TYPE, radio));
      dsr.endGroup();
    }
  }

  private static MessageWriter begin(Outbox out, Command command, long imsi) {
    return DigitAvps.putText(out.begin(command), Avp.USER_NAME, imsi);
  }
}
