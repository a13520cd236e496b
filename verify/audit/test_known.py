"""Each known issue takes the cases of its bug and no others, and goes when the bug does."""

import re
import unittest
from dataclasses import asdict
from pathlib import Path
from typing import Any

from . import diameter as d
from . import sim
from .checks.issues import Issue
from .checks.verdicts import Verdicts
from .record import Fault
from .test_checks import A, B, MOVER, TALE, Story, scripted, verdicts_on

ROOT = Path(__file__).resolve().parents[2]
STORIES = ROOT / "verify/simulator/src/test/java/io/kestrel/simulator/traps"
HARMLESS = {"harmless": True}
SPLIT = {"split": True, "harmless": True}

Sent = tuple[str, int, int, float, float, int]
"""Host, site, command, the times of the request and of its answer, and the result."""


def judged(name: str, marks: dict[str, Any], index: int, *calls: Sent, reason: str = d.STRAGGLER) -> Verdicts:
    """These calls alone, in a fault that lasts from second 100 to 110. Their times count from its start."""
    story = scripted("")
    story.note("fault", asdict(Fault(name, 100, 110, 100, **marks)))
    for host, site, command, sent, answered, result in calls:
        imsi = sim.imsi_of(index)
        body = d.ulr(imsi, "1") if command == d.ULR else d.avp(d.USER_NAME, imsi)
        story.call(host, site, command, body, result, d.avp(d.ERROR_MESSAGE, reason) * (result > d.SUCCESS))
        story.events[-2][1], story.events[-1][1] = 100 + sent, 100 + answered
    story.events.sort(key=lambda event: event[1])
    return verdicts_on(story)


class KnownTest(unittest.TestCase):
    def assert_only(self, issue: Issue | None, verdicts: Verdicts, promise: str = "harmless") -> None:
        """The one failure is a case of this issue, or else a violation."""
        self.assertEqual({each: len(cases) for each, cases in verdicts.known.items()}, {issue: 1} if issue else {})
        self.assertEqual(len(verdicts.broken[promise]), 0 if issue else 1)

    def test_each_issue_is_in_the_known_issues_and_has_a_test_that_is_expected_to_fail(self) -> None:
        """Such a test fails the build once it passes, and taking its mark off then fails this one."""
        for issue in Issue:
            with self.subTest(issue.name):
                page = "development/limits.md" if issue.is_a_limit else "known-issues.md"
                self.assertIn(f"../journal/{issue.journal})", (ROOT / "docs" / page).read_text())
                name, method = issue.test.split(".")
                source = (STORIES / f"{name}.java").read_text()
                before, found, _ = source.partition(f" void {method}(")
                annotations = re.findall(r"^  @(\w+)", before.rpartition("\n\n")[2], re.MULTILINE)
                self.assertTrue(found)
                self.assertEqual(annotations, ["Test"] + ["ExpectedToFail", "FailsOnlyWith"] * (not issue.is_a_limit))
                self.assertNotIn("@Disabled", source)

    def test_the_report_shows_each_case_under_its_issue(self) -> None:
        calls = (A, 0, d.ULR, 1, 1.1, d.SUCCESS), (B, 1, d.ULR, 1.05, 1.6, d.BUSY)
        report = judged("lossy_links", SPLIT, MOVER, *calls).report()
        self.assertRegex(report, rf"KNOWN ISSUE.*{Issue.LATER_ULR.words}.*\n.*\n +101.050..101.600 at b ULR")

    def test_a_pur_just_before_a_ula(self) -> None:
        ulr, pur = (A, 1, d.ULR, 1, 1.1, d.SUCCESS), (A, 0, d.PUR, 1.07, 1.8, d.BUSY)
        cases: dict[str, tuple[Sent, Sent, bool]] = {
            "30 ms before it": (ulr, pur, True),
            "over a round trip before it": (ulr, (A, 0, d.PUR, 1.03, 1.8, d.BUSY), False),
            "after it": (ulr, (A, 0, d.PUR, 1.101, 1.8, d.BUSY), False),
            "before the ULR": ((A, 1, d.ULR, 1.075, 1.1, d.SUCCESS), pur, False),
            "too soon to have asked each site twice": (ulr, (A, 0, d.PUR, 1.07, 1.6, d.BUSY), False),
            "in doubt": (ulr, (A, 0, d.PUR, 1.07, 1.8, d.UNKNOWN_FATE), False),
            "at the ULR's site": ((A, 0, d.ULR, 1, 1.1, d.SUCCESS), pur, False),
            "another MME's ULR": ((B, 1, d.ULR, 1, 1.1, d.SUCCESS), pur, False),
            "a ULR that was denied": ((A, 1, d.ULR, 1, 1.1, d.NOT_ALLOWED), pur, False),
        }
        for name, (*calls, known) in cases.items():
            with self.subTest(name):
                self.assert_only(Issue.PUR_BEFORE_A_ULA if known else None, judged("drain", HARMLESS, TALE, *calls))

    def test_a_pur_need_not_have_asked_its_own_site_while_that_restarts(self) -> None:
        calls = (A, 1, d.ULR, 1, 1.1, d.SUCCESS), (A, 0, d.PUR, 1.07, 1.6, d.BUSY)
        for site, issue in ("a", Issue.PUR_BEFORE_A_ULA), ("c", None):
            with self.subTest(site):
                self.assert_only(issue, judged("rolling_restart", HARMLESS | {"restarted": site}, TALE, *calls))

    def test_a_refusal_must_name_the_issues_reason(self) -> None:
        ulr = A, 1, d.ULR, 1, 1.1, d.SUCCESS
        for call in (A, 0, d.PUR, 1.07, 1.8, d.BUSY), (B, 0, d.ULR, 1.05, 1.6, d.BUSY):
            with self.subTest(call):
                self.assert_only(None, judged("lossy_links", SPLIT, TALE, ulr, call, reason="node_busy"))

    def test_a_pur_across_a_cut(self) -> None:
        pur = A, 0, d.PUR, 2, 2.2, d.BUSY
        cases: dict[str, tuple[str, Sent, bool]] = {
            "its MME's ULR beyond the cut": ("c", (A, 2, d.ULR, 1.99, 2.1, d.SUCCESS), True),
            "on its own side": ("c", (A, 1, d.ULR, 1.99, 2.1, d.SUCCESS), False),
            "another MME's": ("c", (B, 2, d.ULR, 1.99, 2.1, d.SUCCESS), False),
            "one that was refused": ("c", (A, 2, d.ULR, 1.99, 2.1, d.BUSY), False),
            "one that had ended": ("c", (A, 2, d.ULR, 1.9, 1.99, d.SUCCESS), False),
        }
        for name, (impaired, ulr, known) in cases.items():
            with self.subTest(name):
                verdicts = judged("stalled_links", {"split": True, "impaired": impaired}, TALE, ulr, pur)
                self.assert_only(Issue.PUR_ACROSS_A_CUT if known else None, verdicts, "spared")

    def test_a_slow_ulr_on_lossy_links(self) -> None:
        earlier, slow = (A, 0, d.ULR, 1, 1.1, d.SUCCESS), (B, 1, d.ULR, 1.05, 1.6, d.BUSY)
        here = A, 1, d.ULR, 1, 1.1, d.SUCCESS
        cases: dict[str, tuple[str, Sent, Sent, Issue | None]] = {
            "an earlier one at another site": ("lossy_links", earlier, slow, Issue.LATER_ULR),
            "at its own site": ("lossy_links", here, slow, None),
            "and in doubt": ("lossy_links", here, (B, 1, d.ULR, 1.05, 1.6, d.UNKNOWN_FATE), Issue.LATER_ULR),
            "a later one": ("lossy_links", (A, 1, d.ULR, 1.2, 1.3, d.SUCCESS), slow, Issue.OVERTAKEN_ULR),
            "one just before its answer": ("lossy_links", (A, 0, d.ULR, 1.58, 1.7, d.SUCCESS), slow, None),
            "given up by its agent": ("lossy_links", earlier, (B, 1, d.ULR, 1.05, 2.56, d.UNKNOWN_FATE), None),
            "one after its answer": ("lossy_links", (A, 0, d.ULR, 1.61, 1.7, d.SUCCESS), slow, None),
            "one that had ended": ("lossy_links", (A, 0, d.ULR, 0.9, 1.04, d.SUCCESS), slow, None),
            "one that was denied": ("lossy_links", (A, 0, d.ULR, 1, 1.1, d.NOT_ALLOWED), slow, None),
            "under half a second": ("lossy_links", earlier, (B, 1, d.ULR, 1.05, 1.54, d.BUSY), None),
            "never answered properly": ("lossy_links", earlier, (B, 1, d.ULR, 1.05, 1.6, d.SHED), None),
            "a cut link": ("cut", earlier, slow, None),
            "after the loss": ("lossy_links", (A, 0, d.ULR, 10, 10.1, 2001), (B, 1, d.ULR, 10.05, 10.6, 3004), None),
        }
        for name, (fault, other, call, issue) in cases.items():
            with self.subTest(name):
                self.assert_only(issue, judged(fault, SPLIT, MOVER, other, call))

    def test_two_ulrs_that_waited_for_a_lost_notice(self) -> None:
        left = (A, 0, d.ULR, -1, -0.9, d.SUCCESS), (B, 0, d.ULR, -0.1, 0.1, d.SUCCESS)
        earlier, slow = (A, 0, d.ULR, 5, 5.6, d.SUCCESS), (A, 1, d.ULR, 5.05, 5.7, d.BUSY)
        other = B, 0, d.ULR, 5, 5.6, d.SUCCESS
        cases: dict[str, tuple[tuple[Sent, ...], bool]] = {
            "at two sites": ((*left, earlier, slow), True),
            "at one site": ((*left, (A, 1, d.ULR, 5, 5.6, d.SUCCESS), slow), False),
            "in doubt": ((*left, earlier, (A, 0, d.ULR, 5.05, 5.7, d.UNKNOWN_FATE)), False),
            "the other is another MME's": ((*left, other, slow), False),
            "that MME has lost one too": (((B, 0, d.ULR, -3, -2.9, d.SUCCESS), *left, other, slow), True),
            "the other is later": ((*left, (A, 0, d.ULR, 5.1, 5.6, d.SUCCESS), slow), False),
            "no notice was owed": ((earlier, slow), False),
            "under half a second": ((*left, earlier, (A, 1, d.ULR, 5.05, 5.54, d.BUSY)), False),
        }
        for name, (calls, known) in cases.items():
            with self.subTest(name):
                verdicts = judged("kill_site", {"stopped": "c"}, MOVER, *calls)
                self.assert_only(Issue.LATER_ULR if known else None, verdicts, "spared")

    def test_a_fifth_mme_whose_air_got_4181(self) -> None:
        cases = {
            "its own gap": ("split H4 p3 q2 r1 x:4181 +1 s4", True),
            "the later INDs": ("split H4 p3 q2 r1 x:4181 jump s4 use t3 x0", True),
            "no gap": ("split H4 p3 q2 r1 x:4181 s4", False),
            "too large a gap": ("split H4 p3 q2 r1 x:4181 +2 s4", False),
            "only the fourth": ("split H4 p3 q2 x:4181 +1 s4", False),
            "an MME that is counted": ("split H4 p3 q2 r1 p:4181 +1 s4", False),
            "refused at once": ("split H4 p3 q2 r1 x:4181-quick +1 s4", False),
            "refused by the issuer": ("split H4 p3 q2 r1 x:4181-here +1 s4", False),
            "before the hold": ("split x:4181 H4 +1 p3 q2 r1 s4", False),
            "after the refusal": ("split H4 p3 q2 r1 s4 use x:4181 +1 s4", False),
            "in no split": ("H4 p3 q2 r1 x:4181 +1 s4", False),
        }
        for name, (script, known) in cases.items():
            with self.subTest(name):
                self.assert_only(Issue.FIFTH_MME if known else None, verdicts_on(scripted(script)), "fresh")

    def test_the_correct_record_meets_only_these(self) -> None:
        self.assertEqual(set(verdicts_on(Story()).known), {Issue.LONE_REBOOT, Issue.LOST_NOTICE})
