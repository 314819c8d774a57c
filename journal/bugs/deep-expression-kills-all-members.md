# One deep expression crashed every member

`ALTER IGNORE TABLE t ADD CHECK (id+1+1+...)` with some thousands of terms overflowed the primary's stack. No handler can run then, so the change got no result, both replicas ran it
and crashed too, and all set their rows aside. The server goes through expressions with `Item::walk`, which never looks at the stack. A reviewer of schema changes found it at da5c29de.

[No applier runs a change without a result](denied-role-granted-by-switchover.md) any more, which keeps such a crash to one member. And two checks keep it from happening:

- `depth.rs` estimates the depth from the statement's words, and refuses more than 700 levels with error 1436 before anything is logged. A stock server evaluated 500 terms, and not 700.
- That alone was not enough. The parser walks a column's default itself, before any plugin hears of a prepared statement, and temporary tables are never logged. So `walks.rs`
  puts a counter into `walk`, in the method tables of the expressions that can nest.

The test is `an_expression_that_is_too_deep_is_refused_and_crashes_nobody`. It also defines long lists, chains of `OR`, `CASE`s and `UNION`s, which still work.

An attack found that the estimate refused views with a few hundred `CASE`s or `INTERVAL`s side by side. It now takes a `CASE` for a pair of parentheses, and leaves what it misses to the counter.
The estimate cannot go: without it, 6,000 nested rows or `SUM`s in a view crashed the primary.

It costs one more hook into the server, which writes to the executable's method tables at the start, and a counter in each step of a walk, whose time was not measured. A stored program
with such an expression is now refused when it is made, and not when it runs.
