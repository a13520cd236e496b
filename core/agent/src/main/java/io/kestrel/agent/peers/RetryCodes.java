package io.kestrel.agent.peers;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;

/**
 * The results that tell a host to try again. The MMEs that are built on freeDiameter try no other
 * way after 3002 or 3004, and Open5GS's turns them into causes that keep the phone away. After 5012
 * the phone tries again.
 */
public final class RetryCodes {
  private RetryCodes() {}

  /** Nothing has happened. {@code rule} is the sender's. */
  public static Result busy(PeerLink link, PeerRule rule, Command command) {
    return choose(link, rule.busyCode(), command, Result.TOO_BUSY);
  }

  /** The request may have taken effect. */
  public static Result fateUnknown(PeerLink link, PeerRule rule, Command command) {
    return choose(link, rule.fateUnknownCode(), command, Result.UNABLE_TO_DELIVER);
  }

  /** What an MME gets in place of a result of routing, ours or a next hop's. */
  public static Result inPlaceOf(Result result, PeerLink link, Message request) {
    Command command = request.command();
    if (!isOfAnMme(command)) {
      return result;
    }
    if (result.equals(Result.TOO_BUSY)) {
      return busy(link, senderOf(request, link), command);
    }
    return result.equals(Result.UNABLE_TO_DELIVER)
        ? fateUnknown(link, senderOf(request, link), command)
        : result;
  }

  public static boolean isOfAnMme(Command command) {
    return command.application() == Application.S6A && !command.isFromHss();
  }

  private static PeerRule senderOf(Message request, PeerLink link) {
    Origin sender = link.knownSender(request);
    return sender == null ? link.rule() : sender.rule();
  }

  private static boolean needsOwn(PeerLink link, Command command) {
    return link.isFreeDiameter() && isOfAnMme(command) && !link.isRelay();
  }

  private static Result choose(PeerLink link, int given, Command command, Result usual) {
    if (given != PeerRule.NO_CODE) {
      return Result.base(given);
    }
    return needsOwn(link, command) ? Result.UNABLE_TO_COMPLY : usual;
  }
}
