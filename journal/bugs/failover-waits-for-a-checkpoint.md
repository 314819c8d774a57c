# A failover waited for a replica's checkpoint

On MariaDB a replica applies nothing during the last step of `mariadb-backup`. If it was the only one that could take over, writes waited for that step, and for up to two minutes if the program hung.
Who found it was not recorded.

The replica now kills the program if no other member holds the lease during that step. A copy that began without a primary is not given up, or none could be made until there is one.

The test is `mariadb::apply::failovers::a_replica_gives_up_a_checkpoint_that_holds_up_a_failover`.

**Cost.** A failover in that step costs the whole copy, even if another member takes over. A rebuild then starts again by itself.
