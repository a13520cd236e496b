"""Holds the runs on one cluster, in order, against every promise."""

from collections.abc import Iterable

from ..history import History
from . import commands, doubt, failures, notices, overload, provisioning, registration, service, stories
from .vectors import Vectors
from .verdicts import Verdicts


def judge(runs: Iterable[tuple[str, History]]) -> Verdicts:
    verdicts = Verdicts()
    vectors = Vectors(verdicts)
    for verdicts.run, history in runs:
        vectors.check(history)
        registration.check(history, verdicts)
        provisioning.check(history, verdicts)
        stories.check(history, verdicts)
        notices.check(history, verdicts)
        service.check(history, verdicts)
        failures.check(history, verdicts)
        doubt.check(history, verdicts)
        overload.check(history, verdicts)
        commands.check(history, verdicts)
    return verdicts
