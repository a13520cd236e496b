"""Holds a drill's record against the manual."""

from collections.abc import Iterable

from ...checks.verdicts import Verdicts
from ...record import Event
from ..contracts import CONTRACTS
from ..gx import SESSIONS
from . import contracts, data, feed, gx, roaming, service, sh, tokens, vectors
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
    "old_keys": "once new keys or a deletion are acknowledged, only a site that is cut off uses the old ones",
    "mme_told": "new keys, a deletion, a swap or a bar cancels the MME, and a new number reaches it",
    "scscf_told": "those end the registration in the IMS, and another service is pushed",
    "t_ads": "T-ADS is the serving MME's answer",
    "relayed_whole": "a relayed request reaches its host or its route's, and gains only one Route-Record",
    "relayed_once": "it arrives three times at most, and each repeat has the T flag",
    "relayed_back": "it gets its target's answer or 3002, unless its connection ends",
    "failover": "a routed request succeeds while a target is in reach",
    "token_works": "a token works at every site, until it expires or is revoked",
    "roles": "a token does what its role may and no more, and a tenant sees only its own subscribers",
    "expiry": "an expired token gets 401",
    "revocation": "a revoked token gets 401, and its feed ends, unless the site is cut off",
    "refused_write": "a token that lacks the right stores nothing",
    "audit_log": "the audit log has each change, look-up and refusal through kills and rotation, and no secret",
    "alone": "a site or node that is cut off answers nothing but AIRs, on Cx and Sh too",
    "load": "the background load finds no violation",
    "split": "every running node authenticates in a split",
    "harmless": "no request fails in a calm, a move or a drain",
    "reasons": "in a fault too, a request is refused only for a reason that passes",
    "commands": "each command works, and each alarm comes and goes",
}


def judge(events: Iterable[Event]) -> Verdicts:
    log, verdicts = Log(events), Verdicts()
    service.check(log, verdicts)
    contracts.check(log.split_off(CONTRACTS), verdicts)
    tokens.check(log, verdicts)
    gx.check(log.split_off(SESSIONS), verdicts)
    vectors.check(log, verdicts)
    registers = Registers(log)
    for part in data, sh, roaming, feed:
        part.check(log, registers, verdicts)
    return verdicts
