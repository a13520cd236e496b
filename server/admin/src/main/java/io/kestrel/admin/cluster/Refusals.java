package io.kestrel.admin.cluster;

import io.kestrel.api.ApiException;
import io.kestrel.api.RowErrors;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import java.util.List;

/** What a node's refusal means to a user of the API. */
public final class Refusals {
  private Refusals() {}

  public static boolean isBusy(Answer answer) {
    return Refusal.BUSY.matches(answer) || Refusal.NOT_HERE.matches(answer);
  }

  public static boolean isTransient(Answer answer) {
    return isBusy(answer) || Refusal.FATE_UNKNOWN.matches(answer);
  }

  public static <A extends Answer> A expect(Answer answer, Class<A> expected) {
    if (!expected.isInstance(answer)) {
      throw explain(answer);
    }
    return expected.cast(answer);
  }

  /** Throws unless every partition made a change, and then says whether any did. */
  public static void expectEverywhere(List<Answer> answers) {
    long done = answers.stream().filter(Answer.Done.class::isInstance).count();
    if (done < answers.size()) {
      throw done > 0 || answers.stream().anyMatch(Refusal.FATE_UNKNOWN::matches)
          ? partly(done, answers.size())
          : explain(answers.getFirst());
    }
  }

  public static ApiException partly(long done, int partitions) {
    return new ApiException(
        ApiException.UNAVAILABLE,
        "the change holds in %d of %d partitions, and its outcome in the others is unknown: send it again"
            .formatted(done, partitions));
  }

  /** The error for any answer but the one that was wanted. */
  public static ApiException explain(Answer answer) {
    if (answer instanceof Answer.Claim holder) {
      return new ApiException(
          ApiException.CONFLICT,
          holder.address() == null
              ? RowErrors.numberTaken(holder.imsi())
              : RowErrors.addressTaken(holder.address(), holder.imsi()));
    }
    if (answer instanceof Answer.Ims ims) {
      return new ApiException(
          ApiException.CONFLICT,
          switch (ims.outcome()) {
            case TOO_MUCH_DATA ->
                "not stored: with those that it has, the subscriber would have over %d documents or %d bytes of repository data"
                    .formatted(RepositoryData.MAX_DOCUMENTS, RepositoryData.MAX_BYTES);
            case CANNOT_BE_NOTIFIED ->
                "not stored: the subscriber or its partition has no room for these subscriptions";
            case SUBSCRIBED_DATA_ABSENT ->
                "not stored: a subscription names a document that does not exist";
            default ->
                "not stored: a document differs from the stored one, and lacks its next sequenceNumber: read state.ims again, and add 1 to the number of each document that you change";
          });
    }
    Refusal reason =
        answer instanceof Answer.Missing
            ? Refusal.USER_UNKNOWN
            : ((Answer.Refused) answer).reason();
    return switch (reason) {
      case USER_UNKNOWN -> new ApiException(ApiException.NOT_FOUND, "no such subscriber");
      case CONFLICT ->
          new ApiException(
              ApiException.PRECONDITION_FAILED,
              "the subscriber already exists, or has changed since it was read");
      case UNKNOWN_PROFILE -> ApiException.invalid(RowErrors.UNKNOWN_PROFILE);
      case KEYS_MISSING -> ApiException.invalid(RowErrors.KEYS_MISSING);
      case SWAPPED ->
          new ApiException(
              ApiException.UNAVAILABLE,
              "not stored, since a SIM swap holds this subscriber: send it again. A swap that an upgrade has interrupted ends once that is finalized");
      case OUT_OF_BOUNDS -> ApiException.invalid("a value is beyond what the nodes can store");
      case NO_ROOM_FOR_PLAN ->
          new ApiException(
              ApiException.CONFLICT,
              "subscribers have too many different combinations of a profile and fields of their own: use fewer different rates");
      case FATE_UNKNOWN ->
          new ApiException(
              ApiException.UNAVAILABLE,
              "the change may or may not have been stored: send it again");
      case STRAGGLER ->
          new ApiException(
              ApiException.UNAVAILABLE,
              "not stored, since another request has written this subscriber after this one arrived: send it again if you still want it");
      case SET_ASIDE -> new ApiException(ApiException.UNAVAILABLE, RowErrors.SET_ASIDE);
      case BUSY, NOT_HERE ->
          new ApiException(
              ApiException.UNAVAILABLE,
              "the cluster is busy, or two sites cannot be reached: try again");
      default -> new ApiException(ApiException.CONFLICT, "refused: " + reason);
    };
  }
}
