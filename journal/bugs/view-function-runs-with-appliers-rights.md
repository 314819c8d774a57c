# `CREATE VIEW` ran a user's function with every privilege on the replicas

The server calls a `DETERMINISTIC` function to learn the type of a column such as `LEFT(name, width())`. With `SQL SECURITY INVOKER`, its invoker on a replica
was the applier. The primary refused the view only if the function ran a statement there, so one that acted only `IF @@read_only` read password hashes.
One that failed there stopped all writes. A reviewer of security found it at da5c29de.

Now no stored program runs in an applier, or in a session of Synod's own. `wsrep/src/schema/programs.rs` stands before every instruction, and the function gives NULL
without an error. A view's file holds no types, so the view is the same. The primary's session still calls the function, with its user's rights.

Tests: `mariadb::maintenance::views::a_replica_makes_a_view_without_running_its_functions` and `the_comparison_runs_no_function_of_a_view`.

Cost: one more hook, which rewrites a word in 21 of the server's method tables. Each instruction of a stored program passes through it, which was not measured. No SQL is refused.

A prototype raised an error instead. That refused harmless views, and logs that have one could not have been replayed. No existing hook sees a function's `IF` or `RETURN`.

An attack made 541 views that pass a function to one built-in after another, and members agreed on all. But a function that loops held up all writes from the primary's session, and `KILL` was refused.
So did `LEFT('a', BENCHMARK(...))`. The first instruction within a schema change now sets an alarm of five seconds, and a view that calls `BENCHMARK` is refused. Other slow constants were not tried.
Test: `mariadb::maintenance::views::a_view_whose_function_never_ends_is_given_up`.
