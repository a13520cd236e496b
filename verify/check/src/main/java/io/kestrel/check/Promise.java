package io.kestrel.check;

/** What the checker holds a history against. */
public enum Promise {
  UNIQUE_SQN("no SQN is issued twice, and each site keeps to its own INDs"),
  RIGHT_ANSWER("every answer is well formed, with the right MAC, XRES and KASME"),
  FRESH_VECTOR("every vector passes the SIM's freshness check"),
  RESYNCHRONISATION("the vector that answers a resynchronisation passes"),
  HELD_VECTOR("a held vector outlasts the fetches of 4 other MMEs"),
  LATEST_REGISTRATION("a query returns the last acknowledged MME or a newer one"),
  BUSY_HAS_NO_EFFECT("a change that is refused as busy never takes effect"),
  NO_TAKE_BACK("a retry or straggler never takes a subscriber from a newer MME"),
  REPLACED_IS_CANCELLED("every replaced MME gets Cancel-Location"),
  REGISTERED_IS_NOT_CANCELLED("the registered MME is not left cancelled"),
  PROVISIONING_KEPT("provisioned subscribers are known, and deleted ones are not"),
  ONE_HOLDER("a number belongs to the one subscriber that was given it"),
  AUTHENTICATES_IN_SPLIT("every site keeps authenticating in a split"),
  IMS_SQN("IMS vectors keep to IND 31, and their SQNs only rise"),
  LATEST_SCSCF("a UAR or LIR names the last acknowledged S-CSCF or a newer one"),
  REPLACED_SCSCF_IS_TOLD("every replaced S-CSCF gets Registration-Termination"),
  LATEST_REPOSITORY_DATA("Sh reads the last acknowledged data, and no update is lost"),
  SUBSCRIBER_IS_NOTIFIED("a subscribed application server hears of the last update"),
  LATEST_GATEWAY("an SRR names the last acknowledged IP-SM-GW or a newer one"),
  LATEST_AAA_SERVER("an RIR names the last acknowledged AAA server or a newer one"),
  REPLACED_AAA_SERVER_IS_TOLD("every replaced AAA server gets Registration-Termination"),
  LATEST_AMF("a read names the last acknowledged AMF or a newer one"),
  NO_TAKE_BACK_ON_5G("a late request never undoes a move to or from an AMF"),
  REPLACED_AMF_IS_TOLD("every replaced AMF gets a notice"),
  REGISTERED_AMF_IS_NOT_TOLD("the registered AMF gets no needless notice"),
  AMF_IS_NEVER_REFUSED("an AMF's registration never gets an error");

  private final String statement;

  Promise(String statement) {
    this.statement = statement;
  }

  public String statement() {
    return statement;
  }
}
