# Tokens, roles and the audit log

## The problem

In 0.7.0 a token was read-only or read-write, and lay in each agent's files. A care desk's token could drain a site, a new one got 401 at the next site, and
revoking one meant editing every host. Reads and failed logins left no line. One change of a million rows wrote 634 MB of audit log into the data folder.

## Where tokens live

| Option | Verdict |
|---|---|
| A kind of item in the catalogue | The first guess, since it exists. But the catalogue goes into backups, exports and the feed, and a restore would revive revoked tokens: four special cases. It is also written to each partition in turn, so a revocation could hold in half of them. |
| Signed tokens | Revocation still needs a replicated list, and the signing key is one more secret. |
| Commands to add and to remove one | A late copy of an addition revives a token, unless tombstones are kept. |
| **One versioned list in partition 0, replaced by compare-and-swap** | One read, one write and one snapshot chunk. No late call applies. The list must fit a message, hence 400 tokens. |

Only the last was built. Backups leave the list out. Any older list may hold a token that was revoked since, and a restored cluster has new secrets anyway.

## How an agent checks one

Nothing polls. A replica already knows how long ago it was last current, for the lease on keys. So an agent asks the nearest copy when a token is shown,
and uses that answer until the copy's knowledge is a second old. A revocation waits that second out before it answers. A token that the copy lacks goes to the owner, so
a new one works at once. One such round runs at a time, so a flood of wrong tokens costs two reads a round trip.

A site that is cut off could refuse every token, or go by its copy. It goes by its copy: that is when operators need its status and its local backup.
We thought that it could store nothing. The drill then had a revoked token's PUT admitted there, and stored 2.2 s later as the links returned. So a change now needs the owner's word on its token. Only a waiver cannot wait for that.
An unknown token gets 503 there, since a follower gives up at 401 but turns to another site at 503. An unconfirmed list is never cached.

One run on a lab of three sites, 60 ms apart by round trip, on three crowded cores, with `curl`:

| Case | Seen |
|---|---|
| A valid token | 4 to 14 ms |
| An unknown or revoked one | 401 in 67 to 93 ms |
| 8,000 calls on one connection | 11.9 and 13.7 s with a token in a file, 15.8 and 17.2 s with one of the cluster's, which visits the client's thread |
| A check at a site that is cut off | 0.21 s |
| A token revoked during a split, once the links are back | One 503, and 401 from the next call on, 0.4 s later |
| A token revoked while a site was dead, as that site starts | One 503, then 234 times 401, and never 200 |

That run found a mistake. A long request checks its token again every 0.1 s, and that was counted from the start of the last check. At a site that is cut off a check takes longer, so
each request made two, and a feed would have made one for every partition. It now counts from the end.

## Roles

The agent already held each request to `openapi.yaml`, so the roles went there: the description cannot differ from what is enforced, and a call with no `x-roles` is closed.
`RightsTest` has the table a second time, and fails for a route that it lacks.

`care` may bar, since a stolen phone cannot wait. It may not swap a SIM or change a number, which is how accounts are taken over.

## Tenants

A path's IMSI is checked in one place. Searches carry the prefixes to the nodes: filtering at the agent would have left counts, cursors and the 409 of a shared ICCID to give strangers away.
Two ways round the path turned up in reading the code. The 409 for a taken number names its holder. And a PATCH can set `swappedTo`, after which the end of the swap writes to that IMSI. Both are closed.

Imports, exports and the feed are refused: their commands read the cluster's status, and their answers name holders of numbers and carry the catalogue. So are traces, which match by number
for up to an hour, in which a number can change hands.

## The audit log

Logback's rolling appender hides a failed write, and no change may be sent after one. So the writing stays ours, and only the renaming is Logback's `FixedWindowRollingPolicy`.
It reads `%` in a path as a pattern, and then rotated nothing in a test, so such a path is refused. Old files are not compressed, since that would hold the writer up while changes wait for it.

Twenty lines a minute, with paths cut at 400 characters, bound failed logins to about 20 MB a day.

## In the simulator

One seed in eleven races creations, revocations and checks through its faults. 150 such seeds passed, with 28,530 verdicts checked.

| Planted bug | First caught by seed |
|---|---|
| `token-list-is-overwritten` | 11 |
| `new-token-is-refused` | 99 |
| `stale-copy-confirms-a-token` | 143 |
