package io.kestrel.agent.settings;

/** What a peer may do. */
public enum Role {
  /** Send S6a requests, and so get vectors. */
  MME,
  /** Send S6c requests. */
  SMS_CENTRE,
  /** Send Cx requests as an I-CSCF or an S-CSCF, and so get vectors. */
  CSCF,
  /** Send Sh requests, and so learn where subscribers are. */
  APPLICATION_SERVER,
  /** Send SLh requests, and so learn where subscribers are. */
  GMLC,
  /**
   * Register subscribers for texts over the IMS, if it may use Sh. Its SRRs get the MME, and never
   * a gateway.
   */
  IP_SM_GW,
  /** Send SWx requests, and so get vectors. */
  AAA_SERVER,
  /** Carry other hosts' requests, of the kinds that its other roles allow. */
  RELAY,
  /** Take the requests that a route sends away, and send its own to our MMEs through us. */
  HSS
}
