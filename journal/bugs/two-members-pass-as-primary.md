# Two members passed `/health/primary`

**How it showed.** A tester of the promises found it. While a primary's log node was frozen, its store passed the check for 1.8 lease periods after its successor had taken writes.

**Cause.** The check asked only for the store's role, which it keeps until its log node has been silent for two and a half periods.

**Fix.** The log node answers each renewal, by telling the headroom again. The check fails once the store has heard nothing for half a period, which is when a leader that is cut off steps down.

**Test.** `monitoring::a_primary_whose_log_node_is_frozen_does_not_pass_beside_its_successor`.

A tester of this fix found that a healthy primary failed 180 of 1,281 checks under a lease of 200 ms, because the answer waited for work that the log node does every 100 ms.
It is now sent at once (`a_renewal_is_answered_at_once`, in `synod-node`).

**Cost.** One small message for each renewal, of a kind that every build knows. A pause of the log node of about half a period fails the check, though the lease may outlast it.
Beside a log node of an earlier build, which speaks once a second when idle, the check can fail at times under a lease of about 2 s or less. So restart both of a member's processes in an upgrade.
