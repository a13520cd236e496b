# A partner has only what names, settings or ULRs give it

**Problem.** The border trusted a partner with [any number](bugs/partner-alerts-for-any-number.md), and with [any IMSI of no known owner](bugs/partner-cancels-anothers-visitor.md).

| Option | Why it lost or won |
|---|---|
| Learn numbers from our centres' SRRs | Built and undone. An alert outlives the agents' memory, and may name a number that nobody asked about. |
| Believe an ALR that has the partner's IMSI | Not built. The centre acts on the number, and any IMSI can be added to it. |
| Demand a list of numbers for each partner | Not built. A hub's default route has hundreds of partners, and porting makes any list narrower than a country wrong. |
| Take the country code from the MCC, and let a route state `plmns` and `numbers` | Chosen. A standard realm needs no setting, a restart changes nothing, and whatever is refused can be allowed. |

A model wrote the table of country codes from memory, and it has not been checked against the ITU's lists. `numbers` overrides it.

The refusals wait for level 8, because 0.8.0 refuses a cluster file with the new settings, and a host must be able to go back until then.
