package io.kestrel.udm;

/** What a network function may ask of the UDM. */
public enum NfRole {
  AUSF,
  AMF,
  SMF,
  SMSF
}
