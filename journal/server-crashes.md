# A schema change that crashes the server

**Decision (2027-01-05, holds):** a primary that crashes inside a schema change gives it a void result from the server's handler for fatal signals.

## The problem

A transaction that crashes the server is not in the log yet, so it costs a failover. A schema change is logged first, and without a result all
replicas run it. One that crashes the server would end every member, and again at each restart.

| option | against |
|---|---|
| The next primary voids any change that has no result | After an ordinary kill or power cut the former primary may have finished it, and would be rebuilt |
| A member that has crashed in a change does not run it again, and voids it if it is elected | All members crash first, and all lose their rows if a crash can split the statement |
| **The crashing thread logs the void result** | It is no promise: the handler does not run after an overflow of the stack |

The server calls `wsrep_node_isolation_mode_set_v1` on that thread. What we do there is not safe in a handler, but the other threads still run, the worst
is a deadlock, and a timer of the kernel's kills the process after 3 s. A void result is right whatever the recovery finds: if the change has taken effect
on that member, it is outvoted. In six crashes of an `ALTER TABLE`, beside a client that kept connecting, writes resumed after 0.4 to 0.5 s, and no member was rebuilt.
