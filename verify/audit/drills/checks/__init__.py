"""Holds a drill's record against the manual."""

from collections.abc import Iterable

from ...checks.verdicts import Verdicts
from ...record import Event
from . import data, feed, roaming, service, sh, vectors
from .log import Log
from .registers import Registers

PROMISES = {
    "unique_sqn": "vectors verify, and no SQN is issued twice",
    "past_the_loss": "after a restore, each SEQ lies above all before it",
    "fresh": "the SIM takes each vector, held or not",
    "latest": "records, numbers, visits, documents and restoration data are linearizable",
    "restored": "a restore has all that was acknowledged 5 s before its time, and nothing later",
    "whole_swaps": "each swapped number ends at one active SIM, with its plan",
    "one_pur": "of two PURs with one sequence number, at most one succeeds",
    "notified": "a subscribed server hears of the last change",
    "agreement": "a ULR is judged and capped by the agreement",
    "renegotiated": "a changed agreement reaches the MMEs",
    "last_refusal": "a refused ULR shows in the subscriber's state",
    "feed_order": "the feed is in order for each subscriber",
    "feed_events": "each change comes at least once, unless the reader is told that it is behind",
    "feed_state": "a reader has the cluster's state as of completeAt",
    "feed_secrets": "the feed has no key or SQN",
    "split": "every running node authenticates in a split",
    "harmless": "no request fails in a calm, a move or a drain",
    "commands": "each command works, and each alarm comes and goes",
}


def judge(events: Iterable[Event]) -> Verdicts:
    log, verdicts = Log(events), Verdicts()
    registers = Registers(log)
    vectors.check(log, verdicts)
    service.check(log, verdicts)
    for part in data, sh, roaming, feed:
        part.check(log, registers, verdicts)
    return verdicts
