package io.kestrel.load.measure;

/** What is timed. */
public enum Kind {
  AIR,
  ULR,
  /** A ULR of a phone that races or returns among the ordinary ones. */
  RACING_ULR,
  SRR,
  PUR,
  /** An AIR and then a ULR, with a resynchronisation between them if the SIM asks for one. */
  ATTACH,
  /** A change over HTTP. */
  PROVISION,
  UAR,
  MAR,
  SAR,
  LIR,
  UDR,
  /** A UDR for T-ADS, which the HSS passes on to the MME. */
  TADS,
  /** Sh's Profile-Update. */
  SH_PUR,
  SNR,
  /** A centre's SRR that may lead to an IP-SM-GW. */
  GATEWAY_SRR,
  SWX_MAR,
  SWX_SAR,
  RIR,
  /** An AUSF's generate-auth-data. */
  VECTOR_5G,
  /** Its auth-events. */
  AUTH_EVENT,
  /** An AMF's registration. */
  AMF_PUT,
  /** A read of that. */
  AMF_GET,
  /** The two reads and the subscription that follow a registration. */
  SDM,
  /** All from the request for a vector to the subscription. */
  ATTACH_5G
}
