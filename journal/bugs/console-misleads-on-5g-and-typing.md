# The console changed what was typed, and left out 5G

**Found by** a tester, which was a model, in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| "1,5 M" was stored as 15 bit/s. | A field for numbers drops other characters as they are typed. | Rates and the SQN are text, which must be digits. |
| A phone on 5G had no serving node, was not purged, and had no SMS. | Those columns read only the MME. | They read the AMF and the SMSF too. |
| "Rates and waits" had no 5G. | `/v1/traffic` had only Diameter. | It has a row for each of the UDM's operations. |
| An ICCID for a new subscriber was not stored. | The field was the list's filter, which had no heading. | It has one. |
| Find, New subscriber and Sign out dropped typed text, and "Put into stock" saved it unsaid. | Nothing knew whether the form had been edited. | They ask. |
| A stored save of the catalogue was called a conflict. | The browser had repeated it. | The message says that this very change may be the cause. An item comes back with its defaults filled in, so it cannot be compared with the typed text. |

Find now takes `imsi-` and `tel:`, a swap to a number is explained, an expired token is called so, and the header wraps on a phone.

**Not fixed.** A refusal on 5G is recorded nowhere, so the line now says "Last refused on LTE". A list's rows have no AMF, so its column says "MME on LTE". A restarted agent does not know which peers had left before, so it lacks their PEER_DOWN. The other agents keep it, and the alert rule takes the maximum.

**Test.** `ConsoleChangesTest`, from `aRateWithAUnitIsNotStoredWithoutIt` on, and `AgentCountsTest.theRequestsOfA5gCoreCountToo`.
