"""What an operator's commands said. The other checks find what they did to the data."""

from ..history import History
from .verdicts import Verdicts

HONEST_FAILURES = "nothing was waived", "is unknown"


def check(history: History, verdicts: Verdicts) -> None:
    for command in history.commands:
        refused = command.status != 0 and any(words in command.said for words in HONEST_FAILURES)
        verdicts.hold("commands", refused if command.mistaken else command.status == 0, command)
