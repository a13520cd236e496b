package io.kestrel.state.part;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.state.entry.Applying;
import java.util.function.IntFunction;

/** What the rules of IP-SM-GWs may use of the IMS's, by a subscriber's row. */
public interface ImsAccess {
  boolean mayRegister(int row);

  /** Runs a rule for the row of a user of Sh, once its identities have passed. */
  Answer forShUser(ImsRequest.User user, IntFunction<Answer> rule);

  /** Does for one S-CSCF what its sweep would do later. */
  void reviewScscf(Applying entry, int row);
}
