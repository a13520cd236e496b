package io.kestrel.agent.app;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;

/** What a request says about the form of its answer. It is kept until that is written. */
public interface Asked {
  Command command();

  Handler.Work work();

  /** For any answer but a refusal. */
  Result resultOf(Answer answer);

  /** {@code busy} and {@code fateUnknown} are the codes that this peer gets for those two cases. */
  Result resultOf(Refusal reason, Result busy, Result fateUnknown);

  /** Writes the AVPs that follow those which all answers have. */
  void putBody(MessageWriter out, Answer answer);
}
