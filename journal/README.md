# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. They were written at the time, and a later one may replace an earlier. The [manual](../docs/README.md) describes what holds today.
[`bugs/`](bugs/) has a note on each bug, open or fixed, and `../experiments/` has the code of options that lost.

## SQNs and keys

- [The SQN scheme](sqn-scheme.md)
- [Which event changes a site's half of the INDs](halves-of-the-inds.md)
- [Keeping a site's given INDs in the log](inds-in-the-log.md)
- [INDs for an HLR](inds-for-an-hlr.md)
- [What the ring of slots does when it is full](spill-of-the-ring.md)
- [Excuses that rest on the run's own faults](narrower-excuses.md)
- [A reboot at a site that is alone](seal.md)
- [Sending peers away from a lone site](lone-site.md)

## The log, and the loss of a site

- [The ownership log](ownership-log.md)
- [Our log against Apache Ratis](log-against-ratis.md)
- [The takeover](takeover.md)
- [Suspending a silent site](suspension.md)
- [Trusting a disk after a reboot](trusted-disks.md)
- [Waivers that a mistake cannot turn into a loss](waivers.md)
- [A node's restart, and a site's return](return.md)
- [The pace of a rebuild](rebuild-pace.md)
- [A site that rebuilds a lost node](self-healing.md)
- [Standbys inside a site](standbys.md)
- [One way to move a replica](one-way-to-move.md)
- [A node that is given up is no lost disk](given-up-is-not-lost.md)
- [A slow node or a far site gives up its work](probation.md)
- [A flapping node is judged by its record](flapping.md)
- [Alarms for slow disks, slow links and files that differ](grey-alarms.md)
- [A sick host is treated as a dead one](sick-hosts.md)
- [One bug must not stop all three sites](one-bug.md)
- [Proof before a verdict](proof-before-a-verdict.md)
- [Comparing replicas](comparing-replicas.md)
- [Links that lose packets](lossy-links.md)
- [A full disk](full-disk.md)

## Registrations, cancels and texts

- [The order of ULA and CLR](cancel-order.md)
- [Cancels by evidence](cancels-by-evidence.md)
- [One rule for late requests](late-requests.md)
- [Narrow refusals](narrow-refusals.md)
- [Bars at an MME that does not enforce them](barring.md)
- [Cutting off a phone that we have lost track of](cutting-phones-off.md)
- [The pace of IDRs and Resets](notice-pacing.md)
- [A delivery report that comes late](late-reports.md)
- [Reports of failed texts, and who is alerted](reports-and-alerts.md)
- [How long a report of "absent" holds texts back](held-texts.md)
- [S6a and S6c, read against the standards' text](reading-s6a.md)
- [Cx](cx.md)
- [Sh and restoration](sh.md)
- [One mechanism for serving nodes](serving-nodes.md)
- [Every event, for every kind of node](table-of-nodes.md)
- [The UDM's front end](udm-front-end.md)
- [The AMF's registration](amf-registration.md)
- [Checking 5G under load](five-g-load.md)
- [Texts over the IMS](texts-over-ims.md)

## Diameter peers

- [Keeping a deadline on a Diameter socket](diameter-deadlines.md)
- [SCTP](sctp.md)
- [The border: what a partner's relay or HSS may speak for](border.md)
- [Migration: one owner at a time](one-owner.md)
- [One routing agent for three sites](routing-agent.md)

## Overload

- [What an agent refuses in an overload](admission.md)
- [Wait first, refuse later](gates.md)
- [One window, and cheap refusals](window.md)
- [Refusing in runs, and only once](refusals-in-runs.md)
- [An overload that fed on the compiler](slow-nodes.md)
- [Bulk reads yield to attaches](bulk-reads.md)
- [Timing the return of every phone](comeback.md)
- [Holding refusals back](late-refusals.md)
- [Callers and logs that could stop an agent](bounded-callers.md)

## Speed and size

- [The baseline](baseline.md)
- [The request path, rebuilt](request-path.md)
- [The unit of the log, and a ULR's cost in the shard](log-unit.md)
- [The cost of a request, from socket to shard and back](cost-of-a-call.md)
- [Where a request's time goes](where-the-time-goes.md)
- [The main job's time, beside its limit](time-table.md)
- [The order of a turn, and its pace](order-of-a-turn.md)
- [Precedents and slots in the agent](flat-agent.md)
- [What an attach costs in the comeback](cost-of-the-comeback.md)
- [Memory that is first touched in a pause](first-touches.md)
- [The agent's share of the comeback](agent-costs.md)
- [Calls served from their bytes](flat-shard.md)
- [Sockets in slices](flat-sockets.md)
- [Overload on the flat path](overload-on-the-flat-path.md)
- [The ULR's step, and cancels without rows](flat-state.md)
- [Tickets, and the log's messages in place](flat-raft.md)
- [The cache misses of the flat path](flat-misses.md)
- [The instructions of a ULR](instructions-of-a-ulr.md)
- [The whole path of a request](one-path.md)
- [Threads, and pacing their turns](threading-and-pacing.md)
- [Tuning for the storm](tuning.md)
- [The slowest attaches](tail.md)
- [How many partitions a new cluster has](partition-count.md)
- [The pace of checkpoints in a surge](checkpoint-pace.md)
- [Warming a node up](warm-up.md)
- [Starting quickly](starting.md)
- [The garbage collector](garbage-collectors.md)
- [The heap's size, and what filled its old generation](heap.md)
- [Trunks](trunks.md)
- [Packets for each process](packets.md)
- [Uneven threads](uneven-threads.md)
- [Stand-ins for a full thread](stand-ins.md)
- [Where the late attaches lose their time](late-attaches.md)
- [Bytes for a ULR](bytes-for-a-ulr.md)
- [Narrower rows](row-layout.md)
- [Memory that comes back](graves.md)
- [The log, the witness and the tables](storage.md)
- [One sync for a node's batches](flat-store.md)
- [What the sockets, the trunks and the disk cost](bytes-in-and-out.md)
- [Our table against RocksDB](table-against-rocksdb.md)
- [Scaling to 16 nodes a site](scaling.md)
- [Four nodes a site, and 200 million subscribers](two-hundred-million.md)
- [Figures of earlier releases](earlier-releases.md)

## Provisioning and backups

- [How the API refuses what it does not understand](api-contract.md)
- [Clients that are generated from the API's description](generated-clients.md)
- [The round trips of a write](round-trips-of-a-write.md)
- [Tariffs, roaming agreements and a larger catalogue](tariffs.md)
- [A SIM swap across three partitions](sim-swap.md)
- [Simpler writes: intents, stamps and one catalogue](writes-as-intents.md)
- [What customer care is told](care-state.md)
- [One winner among racing profile changes](profile-lease.md)
- [What an import may take on trust](import-proof.md)
- [How far a restore jumps, and who can read a backup](restore.md)
- [A backup from the last site](local-backup.md)
- [A backup of one moment, across 256 logs](backup-cut.md)
- [Each part of the state backs itself up](parts-back-themselves-up.md), a design
- [The change feed](change-feed.md)
- [Continuous backup, and a restore to a time](continuous-backup.md)
- [Tokens, roles and the audit log](rights.md)

## The code, and upgrades

- [A table of operations](operations.md)
- [A package for each Diameter application](diameter-apps.md)
- [The replicated state as a module, with parts and levels](state-parts.md)
- [One place for each decision](one-place-each.md)
- [Messages that can gain a field](message-fields.md)
- [Upgrading with no refused request](feature-level.md)
- [Checking an upgrade](upgrade-check.md)

## Testing

- [What the simulator found](simulator-findings.md)
- [A generator that is not what is measured](generator.md)
- [A generator that can offer an overload](overload-generator.md)
- [Checking every answer at a million requests a second](checking-under-load.md)
- [Delay and cuts in the lab](lab-wan.md)
- [Faults on real machines](real-machines.md)
- [Checking the fixes for lost data and wrong answers](wrong-answers.md)
- [One independent try for each fix](relatives-of-the-fixes.md)
- [The audit of level 7](audit-of-level-7.md)
- [The audit of lost nodes and swaps](audit-of-healing-and-swaps.md)
- [The audit of backups, the feed and Sh](audit-of-backups-feed-and-sh.md)
- [The audit of new keys, rights and the relay](audit-of-keys-rights-and-the-relay.md)
- [The check of 0.8.0](check-of-0.8.0.md)
- [Sweeps of the simulator before 0.8.1](sweeps-before-0.8.1.md)
- [Checks that excused too much](stricter-checks.md)
- [A second reading of the tests that changed for 0.9.0](review-of-tests-for-0.9.0.md)
- [The reason of a refusal](reasons-of-refusals.md)
- [Reading the manual as a newcomer](reading-the-manual.md)
- [A manual by task](manual-by-task.md)
- [An operator's trial of 0.9.0](operators-trial-of-0.9.0.md)
- [The check of 0.9.0](check-of-0.9.0.md)
- [Testers and second readers of 0.9.1](check-of-0.9.1.md)
- [The simulator's sweep for 0.9.1](sweep-before-0.9.1.md)
- [The time that the tests take](test-time.md)

## Further decisions and reviews

- [A restore lifts every card at once](a-restore-lifts-every-card.md)
- [Cancels across two HSSes](cancels-across-two-hsses.md)
- [What the fixes after 0.8.0 cost near capacity](cost-of-the-fixes.md)
- [Three daily wants of an operator](daily-wants.md)
- [Deadlines between agents](deadlines-between-agents.md)
- [An RTR that is never answered](ignored-notices.md)
- [One guard for every write on Cx and Sh](late-writes-in-the-ims.md)
- [One rule for restored SQNs](one-rule-for-restored-sqns.md)
- [A partner has only what names, settings or ULRs give it](partners-rights-from-settings.md)
- [A rebuild beside a dead site and a silent node](rebuild-by-majority.md)
- [A review of the tests and limits that changed after 0.8.0](review-of-replaced-tests.md)
- [Review of the tests that were replaced for 0.8.1](review-of-tests-for-0.8.1.md)
- [Review of the limits](review-of-the-limits.md)
- [Telling a rounded ICCID from a true one](rounded-iccids.md)
- [What the border learns, all agents know](shared-evidence.md)
- [Siblings remember what a replica has granted](siblings-remember-grants.md)
- [A swap that is all or nothing](swap-is-all-or-nothing.md)
- [What a backup covers is a logged fact](what-a-backup-covers.md)
- [Writes take turns in the order of their arrival](writes-take-turns.md)
