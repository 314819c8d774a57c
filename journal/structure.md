# The structure of `wsrep`

**Problem.** The crate grew by one file for each bug, in one folder. Each file that needed a helper took it from whichever file had
needed it first. So a workaround for `BETWEEN` imported the guard on snapshots in order to change a method table, and `snapshot.rs`
imported every workaround in order to install it. Nobody could say which lines depend on the server's build, or which hooks matter.
Early commit has to change the commit path, and a port to another series has to find every offset.

| | After the moves alone (1bbba4b1) | Now |
|---|--:|--:|
| Files, and their lines | 85, 11,965 | 101, 12,445 |
| The largest circle of imports, as the test counts it | 72 | 3 |
| The same without the crate's root | 67 | 2 |
| Files with mangled names | 28 | 4, all in `sys/` |
| Lines with `transmute::` outside `sys/` | 39 | 3 |
| Files over 600 lines | 3 | 0 |

The circle of two is `Server` and the `Provider` trait. The one of three is the root and two files whose macros name it.

## What was chosen

**Folders first, in a commit of their own,** so that the history follows each file. They left the circle whole, as expected.

**`sys/` imports nothing above it.** It has the offsets (`layout`), the mirrors of structures (`abi`, `structures`, `fulltext`), the
functions (`symbols`), the virtual methods (`methods`, `handler`), and the means to replace those (`vtable`, `hook`, `engines`).
`guarded` went there too, since the root had been in the circle only for that function.

**A virtual method is a typed constant.** `methods.rs` has its class, its mangled name and its Rust type on one line. The other option
was to move only the strings. Each module would then have kept its own casts, now far from the name that vouches for them. With a type,
the compiler checks our function against it, and four small kinds of hook replace the code that each module had for keeping the original.

**One table of the provider's methods.** Six modules each kept a pointer to one or two of them, so whoever asked the provider anything
imported `definition` or the audit plugin. `allows` and `tell` now lie beside the trait, and `Step` in the next file.

**`changes.rs` became three:** the rows, the session's transaction, and the commits. Early commit will change the last.

**The test counts more than `use` lines.** Many files add methods to `Thread`, and calling one needs no import. `thread.rs` called a method
of `cork.rs` in that way. So the test takes such a call for an import. It reads text and does not parse, and one of its cases shows that it sees each kind of import.

## What was left

- **Folders still import each other,** though files hardly do. `server/step.rs` shows a row from `innodb/`, and `innodb/handler.rs` calls
  into five other folders. Layering those would take a list of callbacks on the path of each row, which hides the order of the checks.
- **Constants of the server's enums** stay with their users: the numbers of statements, of lock types and of errors. A port must check those too.
- **The shapes that searches look for** stay in the searches, such as three words of a time in `clock`. Their bounds are in `layout`.
- **The order of installing** was kept. It matters in three places, which `plugin/install.rs` says.

## Wrong guesses

- The first list installed InnoDB's handler in one step, at the end. But its places are looked up by Aria's methods, and the hook on temporary
  tables has replaced one of those by then. That was seen by reading, and finding the places is now a step of its own.
- After all planned cuts the test still found a circle of 30. `export_provider!` lay beside the trait and named the entry point. Moving the macro left 3.
- The crate did not shrink. The hooks' shared code, the imports and the comments of 16 new files outweigh what the modules lost.

Writing [the list of hooks](../docs/internals/mariadb-hooks.md) showed what no start tries out. `layout.rs` marks those offsets: `TABLE_DEFAULTS`,
`STRATEGY_IS_DONE`, `FIELD_NULL_BYTE`, `BUILDER_METHODS`, and five in the description of an `ALTER TABLE`.
