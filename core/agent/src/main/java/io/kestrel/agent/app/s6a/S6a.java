package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.NoticeResults;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.RegisteredReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.VectorsReply;
import org.jspecify.annotations.Nullable;

/** Serves AIR, ULR, PUR and NOR, and sends CLR, IDR and DSR. */
public final class S6a implements DiameterApp {
  final SubscriptionEncoder subscriptions = new SubscriptionEncoder();

  // The answer in hand.
  final VectorsReply vectors = new VectorsReply();
  final RegisteredReply registered = new RegisteredReply();

  /** Shared, so that they are in the processor's cache when an answer comes. */
  private final S6aAnswers[] answers = new S6aAnswers[2 * S6aCommand.values().length];

  public S6a() {
    for (S6aCommand kind : S6aCommand.values()) {
      answers[place(kind, false)] = new S6aAnswers(kind, false, this);
      answers[place(kind, true)] = new S6aAnswers(kind, true, this);
    }
  }

  @Override
  public Application application() {
    return Application.S6A;
  }

  @Override
  public Role role() {
    return Role.MME;
  }

  @Override
  public NoticeApplication notices() {
    return NoticeApplication.S6A;
  }

  @Override
  public Handler.Work work(Command command) {
    return S6aCommand.of(command).work;
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new S6aHandler(this, fields);
  }

  @Override
  public void write(Notice notice, long imsi, Outbox out) {
    if (notice instanceof Notice.Cancel cancel) {
      S6aNotices.cancel(out, imsi, cancel);
    } else {
      S6aNotices.update(out, imsi, (Notice.Update) notice, subscriptions);
    }
  }

  /** A cancel takes the place of a bar that its MME would not enforce. */
  @Override
  public @Nullable Request sequelTo(Notice notice, long imsi, long hostKey, Message answer) {
    return answer.command() == Command.INSERT_SUBSCRIBER_DATA
            && notice instanceof Notice.Update update
            && update.subscription().barred()
            && ignoresBar(answer)
        ? new Request.EnforceBar(imsi, hostKey)
        : null;
  }

  S6aAnswers asked(S6aCommand kind, boolean features) {
    return answers[place(kind, features)];
  }

  private static int place(S6aCommand kind, boolean features) {
    return 2 * kind.ordinal() + (features ? 1 : 0);
  }

  private static boolean ignoresBar(Message ida) {
    Result result = Result.orNone(ida);
    return result.isSuccess()
        ? !Features.announceBarring(ida)
        : NoticeResults.isLasting(result) && !result.equals(Result.USER_UNKNOWN);
  }
}
