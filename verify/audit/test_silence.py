"""The edges of the excuse for a 503 beside a silent site."""

import json
import unittest
from dataclasses import asdict
from typing import Any

from . import sim
from .record import Fault
from .test_checks import NEW, scripted, verdicts_on

KILLED = {"stopped": "c", "restarted": "c"}
DOUBT = "it may have been stored"

Sent = tuple[str, float, float, int, str]
"""The method, the times of the call and of its answer, the status and the error."""


def broken_by(marks: dict[str, Any], *calls: Sent, upgrading: bool = False) -> set[str]:
    """These calls at site a, timed from the start of a fault that is repaired after 80 s."""
    story, body = scripted(""), {"msisdn": sim.msisdn_of(NEW), "sqn": 0, "version": 1}
    story.events += [["fault", 100, asdict(Fault("any", 100, 170, 100, **marks))], ["repaired", 180, []]]
    story.events += [["upgrading", 0]] * upgrading
    for method, sent, answered, status, error in (("PUT", -9, -8, 201, ""), *calls):
        said = error or json.dumps(body)
        story.events.append(["http", 100 + answered, 100 + sent, 0, method, sim.imsi_of(NEW), body, status, said])
    return set(verdicts_on(story).broken)


class SilenceTest(unittest.TestCase):
    def test_only_a_deletion_or_new_keys_may_get_503(self) -> None:
        deletion = "DELETE", 5, 6.6, 503, DOUBT
        cases: dict[str, tuple[list[Sent], set[str]]] = {
            "a deletion": ([deletion, ("GET", 7, 7.1, 404, "")], set()),
            "new keys after it": ([deletion, ("PUT", 7, 8.6, 503, DOUBT)], set()),
            "the stored keys": ([("PUT", 7, 8.6, 503, DOUBT)], {"spared"}),
            "a bar": ([deletion, ("PATCH", 7, 8.6, 503, DOUBT)], {"spared"}),
            "no answer": ([("DELETE", 5, 8, 0, "")], {"spared"}),
            "refused outright": ([("DELETE", 5, 6.6, 503, "nothing was stored")], {"spared"}),
            "without a wait": ([("DELETE", 5, 6, 503, DOUBT)], {"spared"}),
            "after the suspension": ([("DELETE", 63, 64.6, 503, DOUBT)], {"spared"}),
            "without effect": ([deletion, ("GET", 7, 7.1, 200, "")], {"provisioning"}),
        }
        for name, (calls, broken) in cases.items():
            with self.subTest(name):
                self.assertEqual(broken_by(KILLED, *calls), broken)

    def test_a_site_or_a_node_must_be_silent(self) -> None:
        cases: dict[str, tuple[dict[str, Any], set[str]]] = {
            "a rolling restart": ({"restarted": "c"}, set()),
            "one at the caller's site": ({"restarted": "a"}, set()),
            "a resize": ({"restarted": "c", "partial": True}, {"harmless"}),
            "one cut link": ({}, {"harmless"}),
        }
        for name, (marks, broken) in cases.items():
            with self.subTest(name):
                self.assertEqual(broken_by(marks | {"harmless": True}, ("DELETE", 5, 6.6, 503, DOUBT)), broken)

    def test_only_an_earlier_release_acknowledges_a_deletion_that_the_site_lacks(self) -> None:
        calls = ("DELETE", 5, 5.8, 200, ""), ("PUT", 7, 8.6, 503, DOUBT)
        self.assertEqual(broken_by(KILLED, *calls, upgrading=True), set())
        self.assertEqual(broken_by(KILLED, *calls), {"spared"})
