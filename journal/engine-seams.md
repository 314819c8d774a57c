# One door for each engine

## The problem

MariaDB came second, and was added by a branch wherever it differed from the row store. The CLI had 13 such branches, the fault harness 19, and the router looked for a word in
the server's version. PostgreSQL would have added a third arm to each. The general tests of failover, reads and catching up ran only on the row store, so nobody knew whether MariaDB passed them.

## What was chosen

| Part | Door | What lies behind it |
|---|---|---|
| Runtime | `Engine`, as before | Four methods that only fed the status are now `Engine::report()` |
| CLI | `Driver`, in `crates/tools/cli/src/engines` | Serving, making and replaying rows, adoption, records, and how to connect |
| Router | `Protocol`, in `crates/tools/router/src/protocol` | Probing a store, refusing a client, and following a login |
| Fault harness | `Dialect`, in `crates/testing/faults/src/dialect` | The client library, the SQL that differs, what the engine promises, and reading commits from the log |
| System tests | `for_each_engine!`, in `tests/system/support/engines.rs` | The list of engines, and where their documents differ |

**A record still tells which engine wrote it.** The first plan was that `synod tail`, `txn` and `dispute` should ask for the engine. But they must work while every store is down, and a log node knows no engine.
A key in `admin.toml` would be missing from every existing file, and the released commands refuse keys that they do not know. So each driver claims its own first byte, and one function asks them all.
The row store has no tag, and gets what nobody claims.

**The harness keeps MySQL's error numbers.** Saved histories, the checker and the stories all use them. A neutral set of errors would have changed every check of a harness whose worth is that it stays the same.
A client of another protocol translates its errors.

**`Dialect` has no defaults, and `Driver` has many.** A command can do without a feature, and says so. A check that silently takes another engine's promise as its default proves nothing.

**Three methods stayed out of `report()`.** `is_responsive` decides whether a primary keeps its lease, `doubts_its_accounts` whether a member may stand, and `last_rewrite` whether a backup is confirmed.

## What the general tests found on MariaDB

77 tests run on MariaDB for the first time. Nine failed at first, and none of those showed a fault in the product.

- Six expected the login of a recovering member to fail. MariaDB lets the client in, and refuses its statements. The tests now demand that of both kinds of read. Two of them then failed again, because MariaDB rebuilds a copied folder where the row store catches up. That is documented.
- Two waited for a message that MariaDB has no reason to give. One of them copied another cluster's folder, which MariaDB replaced for being a copy. Once the folder was moved, MariaDB found the divergence and kept the rows.
- One ran `member force` while a new store took SQL connections but did not answer on its own port yet. The command was right to refuse.

[The list of changed tests](fault-test-changes.md#the-general-tests-run-on-every-engine) has each difference. Moving the router's code did turn up [a bug's second half](bugs/version-option-hides-the-primary.md).

A wrong guess: the test of a starved primary took 46 s on MariaDB, which looked like a slow handover. It takes 46 s on the row store too.

## Cost

The 77 tests took 1,343 s in all, in one run each, four at a time on four cores of a busy machine. That is about three minutes when eight tests run at once. Those that fill and trim the log take half of it.
Tests of the log node's own files, and of the row store's, still run only on the row store.

## What is left

- The checker rebuilds each row's history from the images in the log. PostgreSQL's log has none, so it needs a check that matches commits by ID.
- The system tests speak MySQL's protocol themselves, so only an engine that speaks it can join their list yet.
- The workloads' own SQL, such as `CREATE DATABASE` and `LONGTEXT`, is the same for both engines, and so is not in the dialect.
