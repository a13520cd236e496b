# The check of 0.9.0

The tester is a model that had written none of the product. It recorded requests and answers on real processes under faults, for Python checkers.

**No SQN repeated, nothing acknowledged was lost, and no query named a replaced node.** One write went to the wrong SIM, which is fixed.

## What was checked

- [The four promises](../docs/promises.md): unique and fresh SQNs; the serving MME and its cancels; durability; and no guess in a split.
- SRRs, RIRs and LIRs name the last acknowledged IP-SM-GW, MME, AAA server and S-CSCF. A replaced AAA server gets an RTR. S6a, Cx and SWx share no SQN.
- A swap is all or nothing, a number has one holder, and a bulk row's error is true.

The checkers seek one order that explains every answer, and compare the order of ULAs and CLRs with the final state. They caught all 34 doctored records.

## Runs

| Commit | Runs | Requests | Faults | Failed | Violations |
|---|---|---|---|---|---|
| e6b10634, a rehearsal | 5 | 296,229 | 21 | 3,724 | 0 |
| d8924ffb | 8 | 735,082 | 51 | 14,266 | 1 |
| fabdb5f7, with the fix | 2 | 188,370 | 19 | 5,241 | 0 |

The rehearsal exposed three mistakes of the harness. One left two runs' Cx and SWx vectors unjudged.

On d8924ffb, six runs had two nodes a site, five of them with standbys.
The faults were kills, pauses, cuts, reboots, wiped disks and drains. Twice a site stayed dead for over a minute, and eight further faults followed. Nodes also returned to their stand-ins, in two runs with the timers cut to 10 s.
Two runs had 300,000 and 600,000 subscribers, and `hss load` beside them: its 3.7 million further requests had 355 final failures and no violation. The sites' copies were equal after every run.

## The violation

A write of the old SIM, sent after its swap was acknowledged, [changed the new SIM](bugs/late-write-follows-a-swap.md) at a site that was behind. A script repeated that in 17 of 48 swaps on d8924ffb, and in none of 48 on fabdb5f7.

## Failed requests

The cores were crowded, and the load races on purpose.

| Cause | d8924ffb | fabdb5f7 |
|---|---|---|
| At an agent that the fault hit | 6,876 | 2,943 |
| At another, also with two sites out | 4,126 | 965 |
| Writes in doubt during a fault | 2,524 | 1,090 |
| A lost race during a fault | 586 | 197 |
| Outside any fault | 154 | 46 |

**The run without faults, on d8924ffb, failed 57 of 35,187 requests.** Of those, 21 were swaps beside another write, which passed when repeated, and 23 were writes that lost a race. Seven were ULRs beside new keys or a deletion, and two were a PUR and its copy. Four, 5 s into the load, were not traced.

## What was excused

These counts cover the last two commits, and rest on the tester's own record.

| Case | Count | Why |
|---|---|---|
| A card refused a vector | 603 | The tester had moved the card ahead. |
| A vector of old keys | 231 | The tester had cut that node off. |
| A swap got 409, "just been given another service" | 75 | Another request raced for the new SIM, and the swap stored nothing. |
| A MAR with AAA-Failure-Indication registered its sender after the holder had left | 27 | They overlapped. No one order explains both answers, but the phone was at that sender. |
| A write reached the new SIM after the old one had gone into stock | 1 | It was sent during the swap, so it rightly moved. The checker objected, on fabdb5f7, and the tester read the record. |

A read by IMSI that overlaps its SIM's swap is not judged.

## Not covered

5G, relaying, separate agents, most of Sh, backups, upgrades, waivers, resizing, faulty disks, packet loss, real power cuts, very large partitions, and the time to resume.
