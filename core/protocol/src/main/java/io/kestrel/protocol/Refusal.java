package io.kestrel.protocol;

import java.util.List;
import java.util.stream.Stream;

/** Why a request was not served. */
public enum Refusal {
  /** It has not taken effect and never will. Trying again, here or elsewhere, is safe. */
  BUSY,
  /** This shard does not serve the partition just now. Nothing happened: try another replica. */
  NOT_HERE,
  /** The change may have taken effect, or may yet. */
  FATE_UNKNOWN,
  /** No safe vector can be made for this subscriber just now. */
  VECTORS_UNAVAILABLE,
  /** The owner has confirmed that there is no such subscriber. */
  USER_UNKNOWN,
  NO_EPS_SUBSCRIPTION,
  RAT_NOT_ALLOWED,
  ROAMING_NOT_ALLOWED,
  /** The sender is not the registered MME, and nothing changed. */
  NOT_SERVING_NODE,
  SMS_NOT_SUBSCRIBED,
  /** For an SRR, and for a ULR from an MME that would not enforce the bar. */
  BARRED,
  WAITING_LIST_FULL,
  /** A NOR named a PDN gateway for an APN that the subscriber lacks. The rest of it was applied. */
  APN_NOT_SUBSCRIBED,
  /** The condition of a write does not hold. */
  CONFLICT,
  /** An item of the catalogue that the write names is missing or closed. */
  UNKNOWN_PROFILE,
  /** A new subscriber came without keys. */
  KEYS_MISSING,
  /** As {@link #BUSY}, for a ULR whose ULA might overtake a notice to its MME. */
  NOTICE_IN_FLIGHT,
  /** As {@link #BUSY}, for a ULR, a PUR or a write that may have been overtaken inside the HSS. */
  STRAGGLER,
  /** As {@link #FATE_UNKNOWN}, for a copy of a ULR that may be older than the registration. */
  OLD_COPY,
  /** The partition's subscribers have too many different plans. It came with level 7. */
  NO_ROOM_FOR_PLAN,
  /** A SIM swap holds the subscriber, and has not ended in time. No node sends it. */
  SWAPPED,
  /** The call is beyond {@link CallBounds}. No node sends it. */
  OUT_OF_BOUNDS,
  /** A kind of {@link #BUSY} that lasts until an operator acts. Only provisioning gets it. */
  SET_ASIDE;

  private static final List<Answer> ANSWERS =
      Stream.of(values()).<Answer>map(Answer.Refused::new).toList();

  /** Whether it is what the subscription says to a ULR. */
  public boolean deniesService() {
    return switch (this) {
      case USER_UNKNOWN, NO_EPS_SUBSCRIPTION, RAT_NOT_ALLOWED, ROAMING_NOT_ALLOWED, BARRED -> true;
      default -> false;
    };
  }

  public boolean matches(Answer answer) {
    return answer instanceof Answer.Refused(Refusal reason)
        && (reason == this || (reason == SET_ASIDE && this == BUSY));
  }

  public Answer answer() {
    return ANSWERS.get(ordinal());
  }
}
