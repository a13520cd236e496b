"""What an operator's commands said. The other checks find what they did to the data."""

from ..history import History
from .verdicts import Verdicts

HONEST_FAILURES = "nothing was waived", "is unknown"


def check(history: History, verdicts: Verdicts) -> None:
    for command in history.commands:
        kept = {
            "works": command.status == 0,
            "fails": command.status != 0,
            "waives nothing": command.status != 0 and any(words in command.said for words in HONEST_FAILURES),
            # The status exits 1 in any case, since one of the audit's MMEs refuses cancels.
            "is finalized": "Feature level" in command.said and "NOT_FINALIZED" not in command.said,
        }
        if command.expected != "either":
            verdicts.hold("commands", kept[command.expected], command)
