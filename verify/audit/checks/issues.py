"""The open bugs and the limits that a run is expected to meet. `test_known.py` fails if one outlives its test."""

from enum import Enum


class Issue(Enum):
    """Each has its words in the report, its file in the journal, and a test. A bug's is expected to fail."""

    LONE_REBOOT = (
        "a node that rebooted at a lone site gave no vector",
        "bugs/reboot-at-a-lone-site.md",
        "UnservedTest.aLoneSiteCannotTellARebootFromAnOldDiskAndRepeatsNoSqn",
    )
    LOST_NOTICE = (
        "a phone was refused at an earlier MME or S-CSCF, to which a notice may have been lost",
        "bugs/cancel-of-unknown-fate.md",
        "LostCancelTrapsTest.soIsOnePastADeadAgent",
    )
    PUR_ACROSS_A_CUT = (
        "in a split, a PUR got 3004 beside its MME's ULR at another site",
        "bugs/pur-yields-with-no-fault.md",
        "YieldingPurTest.aPurBesideAUlrAcrossACutLinkIsServed",
    )
    PUR_BEFORE_A_ULA = (
        "a PUR got 3004 that left just before its MME's ULA came from another site",
        "bugs/pur-yields-with-no-fault.md",
        "YieldingPurTest.aPurThatNoSiteCanPlaceIsRefusedAndItsRepeatPurges",
    )
    LATER_ULR = (
        "a ULR that a lossy link or a lost notice had held up yielded to an earlier one",
        "bugs/later-ulr-yields-to-an-earlier-one.md",
        "StalledUlrsTest.theLaterOneIsServedIfTheEarlierCameThroughAnotherSite",
    )
    OVERTAKEN_ULR = (
        "on lossy links, a slow ULR was refused for a later one",
        "bugs/later-ulr-yields-to-an-earlier-one.md",
        "StalledUlrsTest.theEarlierOneIsServedAndThenCancelled",
    )
    FIFTH_MME = (
        "a held vector was spoiled by a fifth other MME, whose AIR got 4181",
        "bugs/fifth-mme-spoils-a-held-vector.md",
        "SqnLimitsTest.aFifthOtherMmeCostsOneResynchronisation",
    )

    def __init__(self, words: str, journal: str, test: str) -> None:
        self.words, self.journal, self.test = words, journal, test

    @property
    def is_a_limit(self) -> bool:
        """No fix is possible, so its test passes, and shows that the refusal is safe."""
        return self in (Issue.LONE_REBOOT, Issue.LOST_NOTICE, Issue.PUR_BEFORE_A_ULA, Issue.FIFTH_MME)
