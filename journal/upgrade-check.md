# Checking an upgrade

## Problem

The fixtures show that an earlier release's folders open. They hold no owed cancel, and no test had processes of two releases running
at once, as they do for minutes in a real upgrade. `hss load` starts each run with empty SIMs, so it cannot see an SQN repeat across one.

## Options

| Option | Why not |
|---|---|
| A JUnit test | It needs the earlier release built, which a checkout does not have. |
| The audit, with one folder of records across the upgrade | It compares SQNs between runs, but its MMEs never stay away, so nothing is owed at the upgrade. |
| A script with an MME of its own, on the audit's codec and SIM, beside `hss load` | Chosen: `verify/releases/upgrade.py` |

Half of its history lies in snapshots and half in the log. It waits until the last site is suspended before upgrading it, since an operator may take a minute,
and that site's disk has never heard of suspension.

## What it showed

From 0.6.0, with 25,160 subscribers, 1,200 AIR + 500 ULR + 200 SRR a second, and a load average near 100:

- No AIR of the load failed. Every ULR and SRR failed for about 30 s, while the second site restarted and no two sites had one release.
- The first run missed 45 of 90 cancels. The script was wrong: their MME had come back for the second half of the history, and had got them then.
- A later run reported one vector of other keys. That was the script too: three threads shared one SIM's AES buffer. With no server involved, a shared SIM got 28 of 6,000 vectors wrong, and
  separate ones none. The thread's failure had not failed the run either, and now does.
