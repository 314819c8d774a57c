# Handing over from a running PostgreSQL by a command

Each member used to decide alone that the old server had handed over, as soon as it saw a standby of nobody. A failover manager makes that state in [every restart](bugs/routine-restart-founds-the-cluster.md), and an operator can [undo it](bugs/second-handover-loses-commits.md).
The invariant: the two sides never both take writes, and the cluster has every commit that the old server has acknowledged.

Only the last option was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| A mark that the operator sets before the restart | It outlives an undone step 3, and nobody checks the members |
| The log nodes choose the last LSN, as a field of the membership | It needs a format level. It also leaves the old server free to be promoted, so a fence is needed as well, and two records can disagree |
| Close the running primary by settings, with no restart | A session can override them, so its WAL has no sure end |
| Restart the old server from the command, with `COPY TO PROGRAM` | That fights systemd, containers and failover managers |
| The command fences the standby, and the fence is the members' signal | Chosen |

`synod cut-over` sets `synchronous_standby_names` to a name made of the cluster's ID and the last LSN. One durable setting thus both lets the members take over and keeps the old server from acknowledging anything, so no interruption leaves one without the other.
It is set only while a majority of the members has all the WAL, admits sessions and has running log nodes. A member shows that in the name of the session with which it polls the old server, which needs no new message.

A closed server that is promoted still writes WAL of its own. So members can see different ends, though no acknowledged commit lies between them. The log's first entry chooses among them once. A member that comes later takes its point from that entry, and is rebuilt if it cannot stop exactly there.
The command succeeds only if that entry starts at the LSN in the fence, or beyond.

## What it costs

One more command, and a few more round trips while writes stand still. That pause was not measured again.

## Left open

- A session on a closed and then promoted server can still commit if it overrides `local_preload_libraries`, and turns off both `transaction_read_only` and `synchronous_commit`. SQL offers no stronger fence.
- If the old server is lost for good after its closing, and before any member has seen that, the cluster does not begin. That takes a fraction of a second.
- The restart destroys an unlogged table that was made in the last second before it, or after step 1 if the command is not running yet. The command then refuses, and names the database.
