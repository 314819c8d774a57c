# What the outside check can miss

An independent tester read every excuse in [tests/outside](../tests/outside/README.md) at 9ec97122, and asked whether a run could break a promise and still end in `held`.
Those below could. None has been closed yet. [An earlier six](outside-contenders.md#the-six-excuses) have been.

In three records, one for each engine, no write had committed after a server's error, and no lookup said `pending` on a well cluster. So the excuses hid no wrong outcome there.
But the row store's 3024 was taken for a lost connection 113 times.

## Errors

| Where | Excuse | What can pass |
|---|---|---|
| `service.py`, `record.py`, `contenders.py` | Any code from 2000 up is a lost connection | A commit after the row store's 3024, and any 4xxx of MariaDB. Only 2000 to 2999 are the client's |
| `sessions.py` | So is an error without a number, and every refused login on PostgreSQL | An answer of the wrong shape, or a wrong 28P01, 3D000 or 53300 |
| `service.py` `DOCUMENTED` | 1412, 1094, 1095 and 1644 are allowed, but are no denials | A write that gets one and commits. The contenders are strict here |
| `service.py`, `contention.py` | A listed code is right at any time | 1180 on a well cluster, 1040 with room, 1290 from a sound primary |
| `sessions.py` `pipelined` | Only the last error counts, and on PostgreSQL none before a close | A denial that a close follows, or an earlier undocumented error |
| `record.py` `write`, `contenders.py` `change_schema` | Errors that a client ignores, and those of upkeep, are not judged | An undocumented error. A write's rows are still judged |

## Alarms and times

| Where | Excuse | What can pass |
|---|---|---|
| `service.py` `alarm` | Anything after the mark "failed disk" or "lost disk" | A panic or "members differ" in the recovery. A store that gives up sound rows when only its log was harmed |
| `service.py`, `faults.py` | An exit while a member is harmed | Any status of either process, any number of times |
| `service.py` `is_for_a_plant` | Alarms beside a planted row | Blaming a sound member |
| `service.py` `is_split` | A rebuild after a change that a crash could split | One after a plain change in the same fault |
| `service.py` `failover` | No new epoch, so no gap | 30 s without writes under one primary, a slow follower's cost, a needless failover. Some faults have no limit but 90 s |
| `service.py` `failover` | A gap begins at the last OK of any epoch | A gap that a deposed primary's late OK cuts in two |
| `service.py` | No limit of one lease period on busy cores, and no times with `--short` | A slow failover. The check says so |
| `contention.py` | An epoch may begin up to 10 s later | A member that passes as primary so early |
| `record.py` `reader` | A session may show a new role for a second | That, though the contenders have no such excuse |

## Outcomes and rows

| Where | Excuse | What can pass |
|---|---|---|
| `check.py` `outcomes`, `contention.py` | `pending` is allowed until the final round | A `pending` on a well cluster |
| `service.py` `names_id` | 1180 needs no ID for a call or a sequence | A wrong ID there |
| `check.py` `sequels` | A sequel may be missing if anything was trimmed | A lost sequel. The lookup must still say `unclear` |
| `check.py` `schema` | One change with no status ends all checks of the schema, in silence | Any wrong schema. It takes 200 s without an answer |
| `check.py` `replay` | A commit without a position cuts the replay short | Wrong reads after it. That is printed, but the exit status is 0 |
| `check.py` | A well cluster's errors are not judged within a second of a fault, or 0.1 s of a `KILL` | Most cases |
| `service.py` `looks` | A member that gives no answer is left out | One that cannot read the object, until the final digests |
| `service.py` `load` | No report from `synod load`, so no verdict | Its hang or crash |
| `service.py`, the binlog | Only neighbours in the stream are compared | A reader that stops for good |
| `record.py` `witness` | On PostgreSQL it waits by `synod_wait` | A stale schema for a strong read, or at the readers' port |
| `record.py` `finish` | The digests leave out most changed tables, `AUTO_INCREMENT`, and PostgreSQL's definitions, indexes and sequences | Members that differ there. `synod verify` covers some of it |
| `known.py` | Its patterns turn exit 1 into 3 | A new bug that reads "/health/primary passes" or "I/O error" |

## False alarms

- "Healthy through an outage" counts only the commits of `record.py`. The contenders had committed 0.3 s before one such verdict.
- The check of `/health/primary` knows only the epochs that a client saw. A member was blamed that did hold one, for 0.17 s.
- On MariaDB, `unclear` for a payment that a stored function declines is called new, though the manual says so.
