# Checking the fixes for lost data and wrong answers

## Problem

The faults of release 0.6.0 below were fixed by several authors, each of whom tried only their own. Some tests had never been seen to fail, and the simulator's mistaken
operator only waived sites. A fix that nobody else has seen work, behind a test that may assert nothing, is a claim.

## Method

| Option | Verdict |
|---|---|
| Run today's tests on the old code | They do not compile there: the modules and classes have changed. |
| Revert each commit | One commit holds up to twenty fixes, and later ones lie on top. |
| **Play each fault on labs of both releases, and take each fix out by a small edit** | Chosen. The first shows the fault and its absence, and the second that a test stands guard. |

`experiments/wrong-answers/walk.py` plays the faults through `bin/hss`, HTTP, Chromium and Diameter peers of its own over TCP. `undo.py` compiles each edit into a scratch folder and
runs the tests. There are 64 faults.

## Results

Each test in the last column failed with its fix taken out. A dash means that the case cannot be produced on a lab, or was not.

| Case | 0.6.0 | Now | Test |
|---|---|---|---|
| **Destructive commands** | | | |
| A wiped lone site waives both others | Both exit 1 as "busy". After the heal, 0 subscribers and AIR 5001 | "nothing was waived"; 2,000 subscribers, 20 of 20 ULRs | `WaiverTest.aSiteThatIsAloneWaivesNothing` |
| The same after a reboot | 0 of 20 acknowledged ULRs kept | 20 of 20 | The same |
| Its alarms | Suggest both waivers | "one site alone cannot go on" | `SurveyTest.aSiteThatIsAloneIsNotToldToWaive` |
| A waived site discards its data | As the first row | – | `SuspensionTrapsTest.aSuspendedSiteTakesTheWaivedOnesPlace` |
| `forget` of 30 cancels while its node dies | `dropped: 0` | `dropped: 0, exact: false` | `NodeCallsTest.aForgetWhoseFirstAnswerWasLost…` |
| A change in doubt is called busy | As the first row | – | `NodeCallsTest.aChangeInDoubtIsNotCalledBusy…` |
| **Import** | | | |
| `TRANSPORT_ALG: AES`; `TRANSPORT_KEY_NUM: 001` | Exit 0 | Exit 1, naming the line | `EncryptedKeysTest.anySignOfEncryptionIsARefusal`, `columnsAndFieldsAreSignsToo` |
| `aes_cbc` with an IV of zeros | Exit 0 | Exit 1 without a known card, and with one. Loads with the right IV | `ProvisioningTest.anEncryptedExportComesBackOnly…`, `EncryptedKeysTest.aWrongIvPasses…` |
| `07700900001` | Stored | Refused | `ServiceRulesTest.norCanASubscriber` |
| `network_access_mode: 2` | The ULA has 0 | 2 | `Open5gsTest.packetOnlyAccessAndBothAddresses…` |
| A second slice | Its APN is in the ULA | Left out, with a note | `Open5gsTest.onlyTheFirstSliceIsForMmes` |
| No `ambr` | 200 Mbit/s, silently | The same, with a note | `Open5gsTest.aMissingRateIsNoted` |
| srsLTE's 8 and 9 columns | Refused | Load | `FormatsTest.everyLayoutOfSrsLteIsRead` |
| IPv4 and IPv6 on one APN | Refused | Both are in the ULA | `FormatsTest.aTableCanHaveTwoNumbersAndTwoAddresses` |
| Two MSISDNs | Refused | Loads the first, with a note | The same |
| `$numberDouble` | Refused | Loads | `Open5gsTest.aDocumentThatIsKeptWhole…` |
| Ctrl-Z | A refused row | Loads | `FormatsTest.aTableIsReadHoweverItWasSaved` |
| One number twice, in a dry run | "2 rows are fine" | The real run's refusal | `ProvisioningTest.aDryRunFindsWhatTheImportFinds` |
| **S6a and S6c** | | | |
| M bits | – | – | `AvpTest.borrowedAvpsFollowTheOverrides…` |
| S6a bit clear, RAT 1002 and 1003 | 2001, and a CLR | 5012, no CLR | `S6aTest.anSgsnsUpdateNeverReachesTheRegistration` |
| SRR after a ULR without the SMS AVPs | 5550 | 2001 | `SmsRegistrationsTest.aUlrThatSaysNothing…` |
| SRR after the profile gains SMS | Names the MME | 5550 | `SmsRegistrationsTest.gainingSmsRegistersNoMme…` |
| SMS is withdrawn | No IDR-Flags | Bit 6 | `FeaturesTest.theEndOfSmsIsFlagged…` |
| NO_PREFERENCE | Registered | Not registered | `FeaturesTest.theWishForSmsIsReadAsTs23272Says` |
| Supported-Features in IDR and DSR | In neither | In both | `FeaturesTest.theEndOfSmsIsFlagged…` |
| An MME that announced nothing | Gets extended rates, NR's bits and a DSR for the MSISDN | None of them | `FeaturesTest.eachUlrSaysWhatItsMmeLacks` |
| Barred satellite radios | 2001 | 5421 | `S6aTest.eachSatelliteRadioHasItsRestriction` |
| Wildcard default APN; GBR QCI; zero UE-AMBR | 200 | 400 | `ServiceRulesTest.aProfileCannotGainAFault…` |
| IPv6 address on an IPv4 APN | 200 | 400 | `ServiceRulesTest.norCanASubscriber` |
| Vendor-Specific-Application-Id | In ULA and IDR | In neither | `S6aTest.aSubscriberWithoutApns…`, `FeaturesTest.theEndOfSms…` |
| OC-Supported-Features with 5005 | Missing | Present | `S6aTest.anErrorAnswerStillSaysThatWeSpeakDoic` |
| A foreign realm asks for our network; `localdomain` does | 2001; 2001 | 5003; 2001 | `ServingNetworksTest.aHostGetsVectorsForItsOwnNetworks` |
| SRR after a reported absence | "Deregistered" | No such diagnostic | `SmsRegistrationsTest.aRegisteredPhoneIsAbsent…` |
| MWD-Status in a successful SRA | Missing | Present | `S6cTest.anSrrByNumberNamesTheImsiAndTheMme` |
| "Delivered" meets its centre's next request | No ALR | One | `SmsRegistrationsTest.aDeliveryThatWasOvertaken…` |
| Alert-Reason without bit 6 | No ALR | One | `S6aTest.anAlertReasonCountsUnlessItIsTheSgsns` |
| A gateway for an unsubscribed APN | 2001 | 5012 | `SmsRegistrationsTest.aGatewayNeedsASubscribedApn` |
| 5420 | Error-Diagnostic 1 | None | `S6aTest.aSubscriberWithoutApnsIsNotToldToGiveEpsUp` |
| Agents' overload reports overwrite each other | – | – | `OverloadReportTest.anAgentThatRecovers…` |
| An End-to-End id again after 255 s | 3002 | 2001 | `EndToEndIdTest` |
| **Cutting phones off** | | | |
| New keys | No CLR | One | `CutOffTest.newKeysDetachTheOldSim` |
| A ban on roaming | No CLR | One | `CutOffTest.aBanOnRoamingDetachesOnlyRoamers` |
| `subscriber cancel` | No such command | One CLR | `CutOffTest.theOperatorCancelsOneSubscriber` |
| A deletion and a bar after a restore | No CLR | Two | `CutOffTest.aSubscriberThatWasLostTrackOf…`, `OperatorTest.oneBackupRestoredTwice…` |
| A Reset gets 3001 | "did not confirm", with no reason | Names 3001 and what follows | `ResetCommandTest` (new) |
| A Reset with the relay away; once it is back | Exit 0; no RSR | Exit 1, naming the MME; an RSR | `RelayTest.aResetReachesAnMmeBehindARelay…` |
| **Refusals** | | | |
| A DSR gets 3001 | 24 in 30 s, no alarm | One, and `NOTICES_REFUSED` | `NoticesTest.everyResultHasAnOutcome…`, `SurveyTest.aRefusedNoticeRaisesOneAlarm…` |
| A CLA has no result | The relay is reset | It stays; 6 CLRs in 15 s | `NoticesTest.anAnswerWithNoResult…`, `EvidenceTrapsTest.anMmeThatRefusesEveryCancel…` |
| **Console** | | | |
| Two finds at once, then Save | Bars the first | Bars the second | `ConsoleTest.aLateAnswerNeverPutsAnotherSubscriberInTheForm` |
| **One thing stops everything** | | | |
| `Retransmitted(Get)` | – | – | `RequestTest.aReadCannotReachTheLogAsARetransmission` |
| The log's output hangs | A new MME is kept out, `/readyz` 200 | Its AIR gets 2001 | `QueuedLogTest`, with a new test that the process uses it |
| `/readyz` with a frozen thread | As above | – | `AdminServerTest.anAgentWithAFrozenDiameterThread…` (new) |
| 22,000 idle admin connections | Kept out; 20,000 descriptors | 2001; 1,223 | `AdminServerTest.idleCallersMakeWay…` |
| 2,100 half-sent CERs | Kept out | 2001 | `ConnectionBoundsTest.callersThatNeverFinishTheirCer…` |
| 6,000 silent callers at the link port | 2001; 716 descriptors | 2001; 712 | `LinksTest.callersThatNeverShakeHands…` (new) |

Two fixes could be taken out with no test failing: `/readyz` asking the threads, and a Reset's result being read. Nothing tested that the process logs through its queue either. Every importer test did fail.

The link port is now limited to 512 unfinished handshakes a shard. The lab shows no gain from that: callers came too slowly to pile up within the handshake's timeout of 1 s.

Wrong turns: the waiver first seemed harmless on 0.6.0, because `--dir` leads a command to a healthy site. And four edits first "failed" their tests for other reasons, such as the working folder, so read
each failure's message.

## Keep it, or say so

- **A second MSISDN** is not stored. The file loads, and a note says that texts to the other numbers will not arrive. [Why](import-proof.md#values-that-cannot-be-served).
- **A PDN gateway** is checked and not stored. It is kept by an HSS for handovers to non-3GPP access, which needs SWx, and we have none. `docs/conformance.md` says so.

## Files as people save them

We read 271 variants of nine samples, with other separators, encodings, titles, number forms and damaged cells: the four import formats, an OP file, a known card, a keys file, a profile and a bulk load.
None was misread and none crashed. Each gave the clean file's result or a refusal, and every message that we read named its field. A JSON `null` counts as an absent field.

## The mistaken operator

He now types every command that reaches a core. `forget` was the hard one, since dropping a live MME's cancels breaks a promise by design.

| Option | Verdict |
|---|---|
| Forget only peers that are gone | That is no mistake, and nobody is left to be wrong. |
| Excuse the forgotten peer for the rest of the run | A forget that drops too much, or counts too little, would pass. |
| Read the dropped notices from the node | The product would mark its own work. |
| **Excuse as many subscribers as the command counted, and none that the peer registered later** | Chosen. It also checks the count, which is what 0.6.0 got wrong. |

The first 260 seeds found two faults in the product:

- **A cancel could strike twice.** An agent repeats a call whose link stalls. The repeat was answered, the phone attached again, and the first copy then detached it. Purges and drains
  already held their answer until the first copy had expired, and cancels were missing from that list.
- **A move could wait for ever.** A replica moves only once another site owns its partition, and a drained site would not. The API allows two sites to be drained, and two commands at once
  can drain the third. A drain now yields when no other site could own. Refusing the second drain would have left the race.

Seven bugs were planted for the new ground. Six were caught within 33 seeds. The early answer to a repeated cancel was missed in 925, although it was seed 36 that had found it, so `NodeClientTest` alone guards it.

That search met a third fault, in code a few hours old. A ULR that waits for a cancel is answered as "overtaken" once a later ULR has taken effect. A delayed copy of a ULR that had long been acknowledged, and whose id
the row had forgotten, counted as such a later one. The waiting ULR got 2001, and the next SRR named the other MME. A ULR that cannot be told from a copy now overtakes nothing.

## Tests that had been replaced

| Tests | Finding |
|---|---|
| Three waiver stories, moved from `ReplicaTest` to `WaiverTest` | As strict: the same steps and assertions, and the waived site must now stop as well. |
| The console's one test, now a dozen | Every old assertion is still made. The check that the page loads nothing from elsewhere now runs before the edits and not after them. |
| `LoadTest.everyPlantedBugIsCaught` | It waits 2 s for cancels. The same promises must break, and none of them is about a cancel that comes late. |
| Three stories in `CancelTrapsTest` | **Weaker.** They demanded that a returning MME's first ULR succeed, and accept 3004 for 12.5 s. They do demand a clean refusal and the right end state. The tests describe the product truly: [the loss](cancels-by-evidence.md) is its own. |

## A forgotten MME that returns

One seed in 10,200 left an MME with a late ULA as the last thing that it had heard. We first suspected the overtaken ULRs, which had just given two wrong answers. The trace of its messages showed otherwise.
A ULA lay on a stalled route, and only the notice to that MME recorded this. A mistaken `forget` dropped the notice. The MME registered again by another route, so its next cancel counted as final, and the old ULA came last.

| Option | Verdict |
|---|---|
| Excuse it in the checker | The MME had registered since the command, and the promise covers that. |
| Do not forget a notice whose ULA is under 12 s old | It needs no state, but the command would leave notices behind, and the alarm with them. |
| **Keep the index of the last ULA that any forgotten notice knew** | Chosen. Until that entry is quiet, no return's cancel in that partition is final. A peer that is really gone has no recent ULA, so it costs nothing. |

The seed passed at once, which proved nothing: the new chunk in each snapshot had changed the whole run. Without that chunk the run was the same up to the fault, and the cancel was repeated 12 s later.
`OwedNoticesTest.aForgottenMmeThatReturnsMayStillHaveAUlaOnItsWay` guards the rule, but not the index's way through a snapshot.
