# InnoDB's purge kept a start from ending

A tester of the operator's tools found it. With an index on a virtual column, a store on a slow disk could hang for good at its start, and `--adopt` of its folder hung in most tries.

The runs of the server before a start end without the step that stops the purge, which only a server that has served takes. They free the parser and the plugins first.
A purge that then needed such a table tried for ever to open it, and the run waited for the purge.

The library now takes that step, `ha_pre_shutdown`, when the server removes its log of schema changes, which it does before it frees those parts. The library had taken the place of `unlink` already.
Killing a run that is late was not tried: it would need a time limit, and could cut off work that is not durable yet.

The test is `mariadb::rules::unrepeatable::the_runs_before_a_start_end_while_the_purge_needs_a_table_with_a_virtual_key`. Without the fix it hung in four runs of five. The cost is one more call into the server.
