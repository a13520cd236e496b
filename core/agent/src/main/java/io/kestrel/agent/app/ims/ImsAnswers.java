package io.kestrel.agent.app.ims;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.agent.messages.Results;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;

/**
 * The answers to one request.
 *
 * @param features those to announce, if any
 */
record ImsAnswers(ImsApp.Served kind, int features, ImsHandler.AnswerBody body) implements Asked {
  @Override
  public Command command() {
    return kind.command();
  }

  @Override
  public Handler.Work work() {
    return kind.work();
  }

  /** TS 29.229 6.2 and TS 29.329 6.2. */
  @Override
  public Result resultOf(Answer answer) {
    return switch (((Answer.Ims) answer).outcome()) {
      case SUCCESS -> Result.SUCCESS;
      case FIRST_REGISTRATION -> Result.tgpp(2001);
      case SUBSEQUENT_REGISTRATION -> Result.tgpp(2002);
      case UNREGISTERED_SERVICE -> Result.tgpp(2003);
      case IDENTITIES_DONT_MATCH -> Result.tgpp(5002);
      case NOT_REGISTERED -> Result.tgpp(5003);
      case ALREADY_REGISTERED -> Result.tgpp(5005);
      case ERROR_IN_ASSIGNMENT_TYPE -> Result.ERROR_IN_ASSIGNMENT_TYPE;
      case TOO_MUCH_DATA -> Result.TOO_MUCH_DATA;
      case SERVING_NODE_FEATURE_UNSUPPORTED -> Result.tgpp(5012);
      case OPERATION_NOT_ALLOWED -> Result.OPERATION_NOT_ALLOWED;
      case CANNOT_BE_NOTIFIED -> Result.USER_DATA_CANNOT_BE_NOTIFIED;
      case OUT_OF_SYNC -> Result.tgpp(5105);
      case SUBSCRIBED_DATA_ABSENT -> Result.tgpp(5106);
    };
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    return switch (reason) {
      case BARRED -> Result.AUTHORIZATION_REJECTED;
      case NOT_SERVING_NODE -> Result.USER_DATA_CANNOT_BE_MODIFIED;
      default -> Results.of(reason, busy, fateUnknown);
    };
  }

  @Override
  public void putBody(MessageWriter out, Answer answer) {
    if (features != 0) {
      FeatureLists.put(out, 1, features);
    }
    if (answer instanceof Answer.Ims ims) {
      body.put(out, ims);
    }
  }
}
