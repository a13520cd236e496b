# A bar for the old SIM hit the new SIM

**Found by** a tester, which was a model. It paused a site, swapped ten SIMs, and then barred the old ones through that site. All ten bars got 200, and landed on the new SIMs.

**Cause.** A write that overlapped a swap was sent on to the new SIM. The agent judged the overlap by whether any of its reads had shown the old SIM in service, and its first read was of the nearest copy.

| Option | Verdict |
|---|---|
| Judge the overlap by a read through the owner | Tried first. It costs every write a confirmed read, and a bar that does overlap may still mean the stolen card. |
| **Send nothing on** | Chosen. The write gets 409, which names the new SIM, and its sender decides. |

**Fix.** `changeSuccessor` and `WriteIntent.moved` are gone. A write of a swapped SIM that gives a part of the service and no status is refused whenever it comes. So lifting the old SIM's bar no longer gets 200 while the customer stays barred.
Only a write that sets the SIM `active` still asks the owner whether it overlapped: before the swap's end it means to call the swap off, and afterwards to use the card again.
So does one with keys. We first refused those too, and an export for Open5GS, which has no status, could then not be merged back (`RoundTripTest`).

**Cost.** A caller whose write meets a swap must send it again, to the new SIM. Other writes save a read.

**Test.** `WritesTest`, from `aChangeThatWaitsForASwapIsNeverSentOn` on.
