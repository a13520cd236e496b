# Siblings remember what a replica has granted

## Problem

With site c suspended, a stand-in at a needs only the grant of b's replica. If that node boots an old image, and the node that a gave up returns, [the two lose changes](bugs/old-image-follows-a-given-up-node.md).
An image looks like a reboot, so every reboot at b waited while any node of a was silent.

## Options

| Option | Verdict |
|---|---|
| A source that has run on vouches for itself | It may have been cut off. Only an absence shorter than a rebuild rules that out, and a reboot takes longer. |
| A sibling vouches by what it has seen | It may have missed the stand-in, and cannot know that. |
| **A grant is answered only once every sibling has noted it** | Chosen. A sibling that has run on has then missed none. |

The rule asks little that is new, since such a recovery already needed an answer from each of the source's siblings.
A recovery takes several generations, and only the first need be noted. We first waited for each, so a sibling that was cut off between two of them stopped a rebuild.

A shard's memory is *complete* once it has the generations of a replica that was current in its present run. It hands that on as links open, so nodes may reboot in turn.
A recovery ignores the source's silent sibling if that memory has no generation above the source's, and the source has itself recovered. One that is still asking may have raised its own past a successor's.

That silent sibling then misses a grant. This is harmless only if the grant displaces nobody, so all the asker's own siblings must answer that they lack the replica.
The memory also lapses after a minute out of touch, as a [voucher's](bugs/sibling-vouches-wrongly-or-not-at-all.md) does.

## Cost

Each change of a generation sends a message to every shard of the site. Beside a suspended site, a report waits one round trip within its site. It is off below level 8.
