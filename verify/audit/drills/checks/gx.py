"""What the agents relay arrives whole, at the right host, and is answered."""

import math
from collections import defaultdict

from ... import diameter as d
from ...checks.verdicts import Verdicts
from .log import Exchange, Log, index_of

MOST_COPIES = 3
# An agent gives a request up after 10 s, and may have been frozen meanwhile.
ANSWER_SECONDS = 20


def check(log: Log, verdicts: Verdicts) -> None:
    arrivals: defaultdict[int, list[d.Message]] = defaultdict(list)
    for _, request in log.notices:
        arrivals[index_of(request)].append(request)
    closed = {connection: time for time, connection, _ in log.notes["close"]}
    for each in log.exchanges:
        copies = arrivals[each.index]
        hosts = [log.receivers[copy] for copy in copies]
        for copy, host in zip(copies, hosts):
            verdicts.hold("relayed_whole", _is_whole(each, copy, host), host, copy.avps, each)
        unmarked = sum(not copy.flags & d.RETRANSMITTED for copy in copies)
        verdicts.hold("relayed_once", len(copies) <= MOST_COPIES and unmarked <= 1, hosts, unmarked, each)
        if each.answered < math.inf:
            answer, request = each.answer, each.request
            own = (answer.end, answer.text(d.SESSION_ID)) == (request.end, request.text(d.SESSION_ID))
            right = answer.text(d.ORIGIN_HOST) in hosts if each.result == d.SUCCESS else each.result == d.UNKNOWN_FATE
            verdicts.hold("relayed_back", own and right, hosts, answer.avps, each)
        else:
            verdicts.hold("relayed_back", closed.get(each.connection, math.inf) < each.sent + ANSWER_SECONDS, each)
        if d.DESTINATION_HOST not in each.request.avps and each.agent in log.promised_for(each).get("relays", ()):
            verdicts.hold("failover", each.result == d.SUCCESS, hosts, each)


def _is_whole(each: Exchange, copy: d.Message, host: str) -> bool:
    sent = each.request
    others = [avp for avp in d.members(copy.body) if avp[0] != d.ROUTE_RECORD]
    unchanged = others == d.members(sent.body) and len(d.members(copy.body)) == len(others) + 1
    header = (copy.application, copy.command, copy.end) == (sent.application, sent.command, sent.end)
    return unchanged and header and host.startswith(sent.text(d.DESTINATION_HOST) or "pcrf")
