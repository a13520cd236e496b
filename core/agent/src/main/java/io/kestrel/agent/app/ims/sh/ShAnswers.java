package io.kestrel.agent.app.ims.sh;

import io.kestrel.agent.app.ims.ImsHandler;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.ShSubscription;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The body of the answer to one request from an application server. */
final class ShAnswers implements ImsHandler.AnswerBody {
  private final Set<Reference> wanted;
  private final boolean onlyRegistered;
  private final long expirySeconds;
  private final @Nullable List<String> marked;
  private LongPredicate routedAway = _ -> false;
  private MmeReport report = MmeReport.withoutMme();

  /**
   * Takes a set of its own.
   *
   * @param onlyRegistered whether identities count only while they are registered
   * @param expirySeconds of the subscriptions that the request makes
   * @param marked as {@link ShData} takes it
   */
  ShAnswers(
      Set<Reference> wanted,
      boolean onlyRegistered,
      long expirySeconds,
      @Nullable List<String> marked) {
    this.marked = marked;
    this.wanted = wanted;
    this.onlyRegistered = onlyRegistered;
    this.expirySeconds = expirySeconds;
  }

  void routeAway(LongPredicate imsis) {
    routedAway = imsis;
  }

  /** While an IMSI is routed away, only the other HSS hears where its phone goes. */
  ShAnswer trusted(ShAnswer stored) {
    return routedAway.test(stored.identities().imsi()) ? stored.unlocated() : stored;
  }

  void onReport(@Nullable Message ida) {
    report = MmeReport.of(ida);
  }

  @Override
  public void put(MessageWriter out, Answer.Ims answer) {
    if (!(answer instanceof ShAnswer stored)) {
      return;
    }
    ShAnswer found = trusted(stored);
    if (found.mayBeElsewhere()) {
      report.allowForAnotherNode();
    }
    ImsRegistration registration = found.data().registration();
    if (onlyRegistered
        && (registration == null || registration.state() != ImsRegistration.State.REGISTERED)) {
      wanted.remove(Reference.IMS_PUBLIC_IDENTITY);
    }
    if (!wanted.isEmpty()) {
      ShData.put(out, wanted, found, report, marked);
    }
    if (expirySeconds != ShSubscription.NEVER) {
      out.putInt32(Avp.EXPIRY_TIME, Times.timeOf(expirySeconds));
    }
  }
}
