"""What each token may do, for how long, and what the audit log says of it."""

import json
import math
import re
from collections import Counter
from typing import NamedTuple

from ...checks.verdicts import Verdicts
from ..tokens import PREFIXES
from .log import Log
from .service import MARGIN_SECONDS

_READERS = {"care", "provisioning", "operator"}
_TENANTS = {"care-tenant", "provisioning-tenant"}
ALLOWED = {
    "status": _READERS | {"monitor", "backup"},
    "tokens": {"operator"},
    "list": _READERS | _TENANTS,
    "read": _READERS | _TENANTS,
    "read foreign": _READERS,
    "find foreign": _READERS | _TENANTS,
    "bar": _READERS | _TENANTS,
    "add": {"provisioning", "operator", "provisioning-tenant"},
    "add foreign": {"provisioning", "operator"},
}
# A line of the feed may lie in a socket for this long.
READ_SECONDS = 0.5


class Use(NamedTuple):
    answered: float
    sent: float
    name: str
    agent: int
    action: str
    line: str
    status: int
    text: str


def check(log: Log, verdicts: Verdicts) -> None:
    holders = {name: holder for _, name, holder, *_ in log.notes["token"]}
    expiries = {name: time + seconds for time, name, _, seconds, _ in log.notes["token"]}
    revoking, revoked = ({name: time for time, name in log.notes[kind]} for kind in ("revoking", "revoked"))
    stored = {call.line.split()[1]: call.status == 200 for call in log.calls if call.status in (200, 404)}
    uses = [Use(*fields) for fields in log.notes["used"]]
    for use in uses:
        holder, (method, path) = holders[use.name], use.line.split()
        allowed, failed = holder in ALLOWED[use.action], not 0 < use.status < 500
        is_revoked, is_expired = use.sent > revoked.get(use.name, math.inf), use.sent > expiries[use.name]
        if method == "PUT" and path in stored and (is_revoked or is_expired or not allowed or use.status == 401):
            verdicts.hold("refused_write", not stored[path], use)
        if log.promised_for(use).get("harmless"):
            verdicts.hold("harmless", not failed, use)
        if failed:
            continue
        if is_expired:
            verdicts.hold("expiry", use.status == 401, expiries[use.name], use)
        elif is_revoked:
            verdicts.hold("revocation", use.status == 401, revoked[use.name], use)
        elif use.status == 401:
            verdicts.hold("token_works", use.answered > min(expiries[use.name], revoking.get(use.name, math.inf)), use)
        if use.status != 401:
            hidden = holder in _TENANTS and use.action == "find foreign"
            right = use.status in ((403,) if not allowed else (404,) if hidden else (200, 201))
            shown = re.findall(r'"imsi": ?"(\d+)"', use.text) if holder in _TENANTS else ()
            verdicts.hold("roles", right and all(imsi.startswith(PREFIXES) for imsi in shown), use)
    for time, name, agent in log.notes["fed"]:
        late = time > revoked.get(name, math.inf) + READ_SECONDS
        use = Use(time, time, name, agent, "follow", "GET /v1/changes", 200, "")
        verdicts.hold("revocation", not late, revoked.get(name), use)
    if log.notes["audit_log"]:
        _check_audit_logs(log, uses, verdicts)


def _check_audit_logs(log: Log, uses: list[Use], verdicts: Verdicts) -> None:
    lines: Counter[tuple[int, str | None, str, int]] = Counter()
    for _, agent, text in log.notes["audit_log"]:
        leaks = [name for _, name, _, _, secret in log.notes["token"] if secret in text]
        verdicts.hold("audit_log", not leaks and not re.search(r'"[0-9a-fA-F]{32}"', text), "a secret or key", leaks)
        for line in map(json.loads, text.splitlines()):
            lines[agent, line.get("token"), f"{line['method']} {line['path']}", line["status"]] += 1
    for use in uses:
        key = use.agent, use.name, use.line.split("?")[0]
        if use.status // 100 == 2 and not use.line.startswith("GET"):
            verdicts.hold("audit_log", lines[*key, 102] > 0, "a change has no line", use)
        # A kill may come between an answer and its line.
        calm = log.promised_for(use._replace(answered=use.answered + MARGIN_SECONDS)).get("harmless")
        if use.status in (200, 201, 403, 404) and use.action != "status" and calm:
            lines[*key, use.status] -= 1
            verdicts.hold("audit_log", lines[*key, use.status] >= 0, "an answer has no line", use)
    for agent in {use.agent for use in uses if use.status == 401}:
        verdicts.hold("audit_log", any((key[0], key[3]) == (agent, 401) for key in lines), "no failed login", agent)
