# An agent that never heard a stand-in got vectors of replaced keys

**Found by** a developer, a model, as what [an earlier fix](former-holder-as-a-last-resort.md) left open.

**How it showed.** A node is lost and its sibling stands in. New keys or deletions are acknowledged. The site is cut off, the node returns, and the stand-in stops or reboots. An agent that has never heard the stand-in, such as one that has just started, got vectors of the old keys from the former holder.
A replica that had [retired and returned](split-after-a-pause.md) gave them too. One that is still retired gives no vector.

**Cause.** Only agents remembered a sibling's change of keys, each for itself. A node compared its keys with other sites' alone.

**Fix.** The node refuses. In `SiteKeys`, every shard keeps the last change that any copy at its site has applied, and tells the siblings whose copies lack it. So does an agent. The note is in the witness, so it outlasts a restart, and a node that reboots in a split gives no vector anyway.
A note is dropped while a copy at the site is current, since a waiver can lower the index. A replica ignores its own generation's note, since a restart can undo a change that was never acknowledged.

**What we rejected.** An agent that waits for every sibling. That refuses AIRs in any split with a dead node, and a short wait helps only if the stand-in is about to speak.

**Cost.** The former holder refuses all AIRs of that partition until a link returns, as the agents that knew already did. Two more kinds of message, from level 8 on, and 64 KiB of the witness.

**What no fix can remove.** The former holder may reach no process that has heard of the change. It then has the same disk, witness and messages as if its sibling had died before any keys changed, and in that case it must authenticate.

**Tests.** In `FormerHoldersKeysTest`, four stories gave a vector of the old keys before the fix. A fifth has the agent's part, and a sixth is the control. They replace an expected failure in `LastIssuerTest`, which demanded that the agent should not ask.
On real processes, a former holder heard its rebooted stand-in, and restarted once that was off. It gave vectors to all 8 of its deleted SIMs before the fix, and to none after it. With no deletions it served all 8.
