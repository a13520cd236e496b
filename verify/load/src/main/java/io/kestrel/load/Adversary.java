package io.kestrel.load;

/** Unusual traffic. Each kind has its own thread, MMEs and subscribers, and is reported apart. */
public enum Adversary {
  /** Racing MMEs, A-B-A, purges, held vectors and SIMs that run ahead. */
  RACES,
  /** Creations, deletions and moving numbers, over HTTP. */
  PROVISIONING,
  /** One subscriber that is asked for 10,000 times a second. */
  HOT_SUBSCRIBER,
  /** One MME that sends as fast as {@link LoadOptions#floodRate}. */
  FLOODING_MME,
  /** One MME that goes on sending and has stopped reading. */
  FROZEN_MME,
  /** Well-behaved MMEs whose few attaches take no part in a surge. */
  LIGHT_MMES,
  /** Phones abroad, whose roaming agreement keeps changing over HTTP. */
  ROAMERS,
  /** VoLTE phones that register, refresh, are called, and change their S-CSCF, on Cx and Sh. */
  IMS,
  /** Phones that take texts over the IMS, use Wi-Fi and are located, on Sh, S6c, SWx and SLh. */
  WIFI,
  /** Phones that move among AMFs and MMEs, with and without N26. */
  FIVE_G
}
