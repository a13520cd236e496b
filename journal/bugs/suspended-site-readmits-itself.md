# A suspended site could readmit itself behind the survivor's back

**Found by** the author of the suspension, by reasoning, who left it as a vote that can be forgotten. A scripted test has now shown that it loses an acknowledged change.

**How it showed.** c is suspended, and b is waived. c wins the election with a's vote, writes Readmit to its own disk, and is cut off. b returns empty. With a away, b elects c, and the two acknowledge a change.
Then b loses its disk, and recovers from a alone, since a still knows c as suspended. The change is gone, though only one site at a time had lost data.

**Cause.** One site may stand in for two only because a Readmit is on both other disks before the readmitted site counts. After a waiver, the suspended site could write it by itself.

**Fix.** A replica whose log has a site suspended votes for that site only if it has the better log, and otherwise stands itself. A suspended site gets only committed entries, so its log is better only if the voter's disk has lost data,
and that voter does not finish its recovery before it holds the Readmit.

**Designs that were dropped** before they were written.

- The suspended site never stands. With the survivor's disk lost, the best log could then not win.
- It needs both other sites to commit. But a follower takes an entry of the owner's term as committed once it has it.
- A mark in the voter's ballot that ends its excuse. It works on paper, but needs a new field, and a rule for when the mark lapses.

**Cost.** The first owner after such a waiver is the survivor. If only the suspended site has stored the waiver, because every answer to the survivor was lost, the waiver must be given again.

**Test.** `SuspensionTest.aSuspendedSiteNeverReadmitsItselfBehindTheSurvivorsBack`. Its first version passed without the fix: c must have heard of its own suspension, or its log is behind.
