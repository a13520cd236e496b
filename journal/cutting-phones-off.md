# Cutting off a phone that we have lost track of

## Problem

On release 0.6.0, a deletion or a bar after a restore reached no MME: a backup has no registrations, so nothing was owed. The runbook's cure was a Reset.
Open5GS's MME answers that with 3001, and TS 29.272 5.2.4.1.2 shows that even an MME which accepts it does nothing until the phone's next radio contact.
Its ULR would then succeed for an old SIM whose keys were replaced, since no ULR is tied to an authentication.

## Options

None was measured. The figures are arithmetic for 40 million subscribers and 200 MMEs, at 48 bytes a notice.

| Option | Cost | Verdict |
|---|---|---|
| Put each registration in the backup | Nothing at a change | It misses every phone that moved since the backup, and sends texts to an MME that may have been cancelled. |
| Cancel everybody at the restore | 8 billion CLRs | No. |
| Flag each row that is cut off, and let a Reset sweep the flags | A bit a row | Nothing happens without a Reset, and one years later would cancel every tombstone. |
| **Keep the names of the MMEs. Cancel a subscriber that has not registered since at all of them** | 200 CLRs and 10 kB a change | Chosen. 5.2.1.2.2 has an MME answer success for an IMSI that it does not know. |

The list is replicated state, so the changes that an operator repeats before the agents open wait for their MMEs like any other notice. A row needs no new bit:
one that has never registered has registration index 0, and rows added later lie above a stored count.

A Reset adds to the list, whether or not the MME confirms. That also covers a range taken over from another HSS.

The price is that SIMs in a drawer never register, so deleting a million of them would owe 200 million notices. A partition refuses such changes while it owes 100,000, which bounds
the cluster at 1.2 GB, and the operator can end the list. We did not end it by a timer: an MME that refused the Reset keeps a phone for as long as it stays attached.

## Reattach-Required

A new kind of notice would have needed a third bit in its row. The flag is instead worked out when the CLR is built: set if the subscriber exists, is not barred and has an APN.
A roamer then learns the true cause from its refused attach, and a bar that was lifted while its cancel waited lets the phone straight back.

## Roaming

A row now remembers whether its last ULR came from abroad. The bit is set only by entries of format 5, or a replica that replays an old entry would differ from one that loaded an old checkpoint.
Taking every older registration for a roamer's would have detached all home users of a profile without roaming at its next change, so they count as at home.
