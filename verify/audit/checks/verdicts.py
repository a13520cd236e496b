"""What the checks found."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from .issues import Issue

PROMISES = {
    "unique_sqn": "no SQN is issued twice",
    "right_answer": "vectors verify, and answers match their requests",
    "vector_order": "one IND for a batch, rising on a connection",
    "fresh": "the SIM takes each vector, held or not",
    "resynchronisation": "the vector that answers an AUTS passes",
    "latest_mme": "ULRs and SRRs are linearizable",
    "busy": "a ULR refused as busy has no effect",
    "take_back": "no copy or straggler takes a subscriber back",
    "purges": "a PUR undoes no registration that was made since it arrived",
    "debts": "a cancel is repeated until its own MME accepts it",
    "cancels": "only the registered MME believes that it serves",
    "stories": "bars, purges, notifications, reports and queries fit one order",
    "bars": "a bar reaches the serving MME, or ends its registration",
    "alerts": "every waiting SMS centre is alerted",
    "profiles": "a change of a profile reaches every attached phone, whatever else is edited",
    "durable": "what was acknowledged is found at two sites or more",
    "provisioning": "PUT, GET and DELETE are linearizable",
    "late_writes": "a write that was held up undoes no later one",
    "one_holder": "a number has one holder",
    "mending": "numbers are in doubt only after a lost disk, and are mended with no operator",
    "known": "no 5001 for a known subscriber",
    "split": "every site authenticates in a split",
    "alone": "a site that is alone registers and routes nothing",
    "resumes": "registration resumes within 1 s",
    "calm": "no first transmission fails while there is no fault",
    "harmless": "a cut link, a lossy one, a drain, a resize or a rolling restart fails no request",
    "spared": "with one site out, no AIR or SRR fails at the others, and after a second nothing else",
    "overload": "a light sender gets every answer in an overload",
    "shed": "no SRR gets 5012",
    "connections": "a site that is left running closes no connection",
    "running": "no process ends by itself",
    "commands": "a right command works, and a mistaken one is refused and says so",
    "load": "the lab's background load finds no violation",
}


IMS_PROMISES = {
    "ims_sqn": "IMS vectors verify, keep to IND 31, and only rise",
    "ims_results": "Cx refuses only with 5012 for a reason that passes, or with 5005 if another S-CSCF has the user",
    "latest_scscf": "MARs, SARs, UARs and LIRs are linearizable",
    "terminations": "a replaced S-CSCF gets an RTR",
}


class Verdicts:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: defaultdict[str, list[str]] = defaultdict(list)
        self.excused: Counter[str] = Counter()
        self.known: defaultdict[Issue, list[str]] = defaultdict(list)
        self.notes: list[str] = []
        self.run = ""

    def hold(self, promise: str, kept: bool, *evidence: object) -> None:
        self.checked[promise] += 1
        if not kept:
            self.broken[promise].append(self._case(evidence))

    def expect(self, issue: Issue, *evidence: object) -> None:
        """A violation that an open bug accounts for. It does not fail the run."""
        self.known[issue].append(self._case(evidence))

    def _case(self, evidence: tuple[object, ...]) -> str:
        return "\n      ".join([self.run, *map(str, evidence)])

    def report(self, promises: Mapping[str, str] = PROMISES | IMS_PROMISES) -> str:
        lines = list(self.notes)
        lines += [f"excused {count}: {reason}" for reason, count in self.excused.items()]
        for issue, cases in self.known.items():
            kind = "KNOWN LIMIT" if issue.is_a_limit else "KNOWN ISSUE, expected to fail"
            lines.append(f"{kind}: {issue.words} (journal/{issue.journal}): {len(cases)} cases")
            lines += [f"    {case}" for case in cases]
        for name, promise in promises.items():
            cases = self.broken.get(name, [])
            word = "BROKEN" if cases else "held" if self.checked[name] else "untested"
            lines.append(f"{word:9}{promise}: {len(cases)} violations in {self.checked[name]} checks")
            lines += [f"    {case}" for case in cases[:5]]
        return "\n".join(lines)
