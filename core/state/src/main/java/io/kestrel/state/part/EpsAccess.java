package io.kestrel.state.part;

import io.kestrel.codec.Level;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Subscription;
import io.kestrel.state.entry.Applying;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What other parts may use of the EPS part, by a subscriber's row. */
public interface EpsAccess {
  /** With the subscriber's own attributes worked in. */
  Profile profileOf(int row);

  /** Whether the partition has reached a level. */
  boolean isAt(Level least);

  SimStatus statusOf(int row);

  /** Null if there is none, or if it has purged the phone. */
  @Nullable ServingNode servingMme(int row);

  /**
   * Null also while the phone is off 5G. The SMSF stays stored then, since one that has not heard
   * so need not register again at the phone's return (TS 23.502 4.13.3.1).
   */
  @Nullable NodeRegistration servingSmsf(int row);

  /** Whether an AMF has the phone, or its registration may have been lost. */
  boolean mayBeElsewhere(int row);

  /** The STN-SR that replaces the profile's, or {@link io.kestrel.protocol.Digits#NONE}. */
  long ownStnSr(int row);

  /** The entry that last set it, or 0. */
  long stnSrIndex(int row);

  /** With nothing left out for an MME. */
  Subscription wholeSubscription(int row);

  /** The same as a 5G core has it. {@code abroad} is as {@link ServingNode#visitedPlmn}. */
  Subscription subscriptionIn(int row, int abroad);

  /** The profile of that. */
  Profile profileIn(int row, int abroad);

  /** Why the profile keeps the phone from a network or a radio, or null. */
  @Nullable Refusal refusalIn(int row, int abroad, int ratRestriction);

  /**
   * Whether its registrations may be unknown: after a restore, a waiver or the migration of its
   * range, until the end of the Reset.
   */
  boolean mayHaveLostTrack(int row);

  /** Whether that is so of any subscriber. */
  boolean mayHaveLostAny();

  /** Whether another HSS may have had it, and no Reset has taken its range over. */
  boolean awaitsReset(int row);

  /** Has that be so, as a backup says. */
  void awaitReset(int row);

  /** That network as {@link ServingNode#visitedPlmn}, by the partition's list of home networks. */
  int abroad(int row, String plmn);

  /**
   * Refuses a registration while a node may hand out the context of a SIM that was revoked.
   *
   * @param mayHaveIt whether the AMF that asks may itself have that context
   */
  @Nullable Refusal refusalAsOldSim(
      Applying entry, int row, long requestKey, boolean initial, boolean mayHaveIt);

  /** Whether the SIM was replaced or deleted, and no other has registered since. */
  boolean awaitsNewSim(int row);

  /** Has that be so while a withdrawal is insistent, as after new keys. */
  void retireSim(int row);

  void onRegisteredAtSmsf(Applying entry, int row);

  /** From now on, ULRs may concern AMFs. */
  void standBeside(OtherCore core);

  /** Cancels the MME, unless the phone is registered in both cores. */
  void onRegisteredAtAmf(Applying entry, int row, boolean dual);

  /** The IP-SM-GW that has registered the subscriber, or that its profile names: one or none. */
  List<NodeRegistration> gatewayOf(int row);

  /** Has the serving MME make the phone find another P-CSCF. */
  void restorePcscf(Applying entry, int row);

  /** An S-CSCF has registered the phone, or refreshed that. */
  void onRegisteredInIms(Applying entry, int row);

  /** {@code returns} says whether a text by the IMS may have failed before. */
  void onGatewayRegistered(Applying entry, int row, boolean returns);

  /** Also tells the serving MME, if that changes it. */
  void setStnSr(Applying entry, int row, long stnSr);

  Srvcc srvccOf(int row);

  /** Why a gateway cannot be stored, or null. Its report came after the entry {@code sentAfter}. */
  @Nullable Refusal refusalOf(int row, PdnGateway report, long sentAfter);

  /**
   * Whether a PPR with the gateway that this one replaces may reach a server that registered then.
   */
  boolean mayBeCrossed(Applying entry, int row, PdnGateway report, long sinceIndex);

  /** Stores a gateway that has no refusal, and tells the MME if it is news. */
  void storeGateway(Applying entry, int row, PdnGateway report);
}
