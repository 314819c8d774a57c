# A function that claimed to be immutable showed an unchosen `nextval()`

**The problem.** [A statement that finds one row by its key](../postgres-speed.md) waits only for the commit that wrote the row. It may call immutable functions, and the server takes a
function's word for that. A query inside such a function was noticed, but PL/pgSQL evaluates `RETURN nextval('s')` without the executor. So a client got a number that the next primary could give out again.

**How it was known.** It was found by reading. `postgres::gate` now has three such statements, and a primary with a frozen store answered all three.

| Option | Verdict |
|---|---|
| Allow only built-in functions in the plan | The planner calls a function with constant arguments itself, and leaves only the result. A generated column is not in the plan either |
| Notice that the statement has written WAL | Only one `nextval()` in 32 does |
| PL/pgSQL's hook for debuggers | It has room for one plugin |
| Wrap each call with `fmgr_hook` | The server then inlines no SQL function, which changes plans |
| Listen when the server asks whether to wrap a function, and say no | Chosen. It asks whenever it prepares to call a function that is not built in |

**The cost.** From that moment until the end of the request, the session counts as having seen all WAL. So a key of an extension's type, such as `citext`, no longer makes a statement keyed.
