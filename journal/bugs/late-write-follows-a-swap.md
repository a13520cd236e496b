# A write that came after a swap followed it

**What happened.** A customer's SIM was swapped, and the stolen one was then barred at a site that had just been cut off. The bar got 200, and was put on the new SIM. A tester, a model, saw that in a record, and then in 12 of 24 swaps that were aimed at it.

**Cause.** A write that overlaps a swap goes to the new SIM. The agent judged the overlap by whether any of its reads had shown the old SIM in service, and its first two read the nearest copy.

| Option | Verdict |
|---|---|
| Read through the owner before the write | Right, but every write would take a round trip more. |
| Ask the owner once the SIM proves to be swapped | Too late to tell whether the swap had ended before the request came. |
| **Ask the owner as the request comes, and wait for the answer only if the SIM proves to be swapped** | Chosen. It takes the place of the first read. If the owner does not answer, the write gets 409, which names the new SIM. |

Each write so costs its owner one confirmed read more. We did not time that. `WritesTest` has the case.
