"""The rules for reports that level 8 has changed."""

import unittest

from .checks.subscriber import State, Step, outcomes


def after(state: State, *actions: str, finalized: bool) -> set[State]:
    states = {state}
    for action in actions:
        step = Step(0, 0, action, "smsc", None, 0, 0, finalized=finalized)
        states = {following for each in states for _, following in outcomes(each, step)}
    return states


class SubscriberTest(unittest.TestCase):
    def test_a_full_memory_is_not_believed_while_no_mme_is_registered(self) -> None:
        for finalized, full in (True, {False}), (False, {False, True}):
            self.assertEqual({each.full for each in after(State(), "full", finalized=finalized)}, full)

    def test_an_absence_is_doubted_after_a_delivered_text(self) -> None:
        state = State("mme", sms=True, absent=True, heard=0)
        for finalized, absent in (True, {False}), (False, {False, True}):
            self.assertEqual({each.absent for each in after(state, "delivered", "absent", finalized=finalized)}, absent)
