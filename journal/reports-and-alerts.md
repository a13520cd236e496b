# Reports of failed texts, and who is alerted

## The problem

An independent tester, a model, held S6c against TS 29.338 V19.3.0. We had believed that an RDR names no MME, and so doubted any report that came within 70 s of a ULR. But Release 19 gives the RDR a Serving-Node, and a centre may
wait 600 s for an MME. A report about a former MME that came 75 s after the move made an attached phone absent, and its new MME had no cause to send the NOR that ends an absence.

The same reading found that the SRA and RDA lacked the MSISDN, a priority SRA the stored reason, the ALR the time of availability, and two AVPs their M bit.

The text of the specification could not be had. We read its grammars and tables in `gomaja/go-diameter`, and its quoted sentences in `sliva0/seanchai`.

## Which report to believe

A report that names another MME than the serving one is outdated for certain. The question was what is left of the guess by time. A doubted true report costs one more try. A believed false one holds texts back until the next ULR, which may take hours.

| For a report that names the serving MME | Verdict |
|---|---|
| Always believe it | The simplest, and our first plan. But a phone that misses a page and answers the next sends its NOR from that same MME, and the NOR can overtake the report. 0.7.0 gets that right, so this would be a regression. |
| Keep doubting it for 70 s after any ULR | Safe, but a phone that is switched off just after its attach is paged again every 12 s for a minute, though the report cannot be older than the attach. |
| Doubt the first report after every sighting, with no time limit | It would also catch reports that are minutes late. But every absence would cost a second page, and a centre would not get the MNRF that it has asked for. |
| Put the registration's index into the SRA's Serving-Node, for the centre to echo | Exact, but no centre need echo an AVP that it does not know. |
| **Believe it if the last sighting was a move to that MME, and doubt it after a return** | Chosen |

The row has no room for a former MME, so it cannot tell A, B, A from C, B, A. Two moves within 70 s therefore count as a return. A first attach and one move do not. That takes two more values in the byte that holds the reason for an absence, which is free while the phone is reachable.

A centre that names no MME, or only an SMS router's number, keeps the guess by time. A report that is over 70 s late and names no former MME is still believed. Nothing tells it from a true one.

For a former MME we both name the present one in the RDA and alert the centre. Either alone would do for a centre that follows Release 19, and the alert covers one that ignores the RDA.

The simulator's centre names an MME in half of its reports. The model demands the rule for a former MME, and allows either outcome after a move. Seed 25 catches the planted bug `former-mme-is-believed`. A table of ten stories in `MessageWaitingTest` fixes the rest.

Seed 1989 then failed, and the fault was the model's. An agent repeated an RDR over a bad link. The first attempt found no MME, and the second found a new one and named it, which was true. The model had allowed a second application only with the first one's answer, since every success had looked alike. It now takes the last success, as it does for an SRR.

## Several hosts of one address

A list had four places. When it was full, a host gave its place up to another of the same SC-Address, and `hss forget` of that other lost the alert. None of these options was timed, since no attach pays for any of them.

| Option | Verdict |
|---|---|
| List addresses, and alert every host that has ever asked for an address | The least code, and the first plan. But a host that has died under an old name would be owed every later alert, without bound, and any admitted centre could learn of all returning phones by naming our SC-Address once. |
| A catalogue entry for each set of hosts | Exact, but a pool of 16 hosts has 65,535 sets and the catalogue 8,192 entries. A full one refuses every centre. |
| The further hosts on the heap | A pool that retries in turn would put millions of small lists there. |
| **Twelve more places, in a table off the heap, for the rows that need them** | Chosen. Exact up to 16 hosts, at 25 bytes and an index slot for such a row. A ULR looks there only if the table is not empty. |

Entries below level 7 must replay as they did, so the old rule for a full list stays, in one method.
