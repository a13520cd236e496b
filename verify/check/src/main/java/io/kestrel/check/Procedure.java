package io.kestrel.check;

/** What a call asks for. One provisioning request can be several calls, which end together. */
public enum Procedure {
  /** AIR. */
  AUTHENTICATE,
  /** AIR with an AUTS. */
  RESYNCHRONISE,
  /** ULR that also registers for SMS. */
  REGISTER,
  /** PUR. The MME stops believing that it serves the subscriber when it sends this. */
  PURGE,
  /** SRR for a known subscriber: by IMSI, or by an MSISDN that never moves. */
  QUERY,
  /** PUT of a subscriber. It is a success only if it created one; an update is REFUSED. */
  CREATE,
  /** DELETE. It is a success only if there was such a subscriber. */
  DELETE,
  /** A PUT that gives the party this MSISDN. */
  GIVE_NUMBER,
  /** A PUT or DELETE that leaves the party without this MSISDN, which it may have had. */
  RELEASE_NUMBER,
  /** SRR by an MSISDN that moves, to learn whose it is. */
  QUERY_NUMBER,
  /** A SIM swap, which passes this MSISDN to the party without ever freeing it. */
  SWAP_NUMBER,
  /** MAR from the party, an S-CSCF. */
  CHALLENGE_IN_IMS,
  /** SAR that registers the subscriber there. */
  REGISTER_IN_IMS,
  /** SAR that de-registers it, or a change that ends its service, whose party is below 0. */
  LEAVE_IMS,
  /** UAR or LIR. Its value is the S-CSCF, or {@link Event#ABSENT}. */
  QUERY_SCSCF,
  /** The party gets an RTR. The call ends at once. */
  TERMINATE_IN_IMS,
  /**
   * Sh's PUR for repository data. The party is the document's {@linkplain ShMessages#value value}.
   */
  WRITE_REPOSITORY,
  /** UDR for repository data. Its value is the document's, or {@link Event#ABSENT}. */
  READ_REPOSITORY,
  /** SNR for repository data, from a server that never writes it. */
  SUBSCRIBE,
  /** That server gets a PNR. The party is the document's value, and the call ends at once. */
  NOTIFY,
  /** Sh's PUR by which the party becomes the subscriber's IP-SM-GW. */
  REGISTER_GATEWAY,
  /** The same with no number, or a change that ends the service, whose party is below 0. */
  LEAVE_GATEWAY,
  /** A centre's SRR. Its value is the IP-SM-GW, or {@link Event#ABSENT}. */
  QUERY_GATEWAY,
  /** SWx's MAR with AAA-Failure-Indication. Its answer does not say whether it has taken over. */
  TAKE_OVER_AAA,
  /** SWx's SAR that registers the subscriber at the party. */
  REGISTER_AAA,
  /** One that de-registers it, or a change that ends its service, whose party is below 0. */
  LEAVE_AAA,
  /** RIR. Its value is the AAA server, or {@link Event#ABSENT}. */
  QUERY_AAA,
  /** The party gets an RTR of SWx. The call ends at once. */
  TERMINATE_AAA,
  /** PUT of amf-3gpp-access. The value of a wrong answer is its status. */
  REGISTER_AMF,
  /** A request of Nudm_SDM that follows that, with the same value. */
  SERVE_AMF,
  /** GET of amf-3gpp-access. Its value is the AMF, or {@link Event#NO_AMF}. */
  QUERY_AMF,
  /** The party gets a notice of deregistration. The call ends at once. */
  DEREGISTER_AMF,
  /** An AMF's registration with N26, in its effect on the MME. */
  DISPLACE_MME,
  /** A ULR with N26, in its effect on the AMF. */
  DISPLACE_AMF
}
