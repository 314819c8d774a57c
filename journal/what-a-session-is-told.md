# What a session is told, on MariaDB

**Decision (2027-01-05, holds):** the provider goes by what it has seen a session wait for and be told, and never by what the server is
supposed to have done.

## The problem

Five wrong answers had one cause. Each time, the provider inferred something from the server's state.

| we took it that | but | so |
|---|---|---|
| an open transaction had been confirmed by a majority | a failed `SHOW VARIABLES WHERE (subquery)` opens one without | a cut-off replica answered a stale read |
| any error told the client of an abort | 1317 is about one statement | the `COMMIT` after it said OK, and the transaction was lost |
| every statement's end is reported | none is when the server answers with an abort that came while the session was idle | the next ID was spent a statement late, and a commit read `aborted` |
| a request that does not fail has been answered | `dispatch_command` stops at a kill between two statements, having promised more results | the client waited for ever, with its locks |
| a replica that knows of no primary has none | its view may be missing or old | it ran a schema change that was about to be void, and was rebuilt |

The SQL fuzzer found the second, third and fourth. The fifth failed a test in 3 runs of 20.

## What was chosen

- **Reads.** Before each table, a session that wants strong reads must have waited for a majority in this request or this transaction. A list of
  the statements before which the server asks was the other option, and was what had failed.
- **Aborts.** An abort is a debt, which only an error that says so pays. Until then every statement fails with 1213.
- **Requests that are cut short.** The session is closed. Sending an error would be kinder, but needs the server's protocol object, and a client
  must already handle a lost connection. With `KILL QUERY` aimed at requests of 2,000 statements, 7 of 104 hung before, and none of 1,638 after.
- **Schema changes.** A replica runs one without its result only when it knows of a later epoch, and a majority has since said that the log ends there.
  The primary shows a change's position only once its result is chosen, so that reads on replicas can go on meanwhile and still never go backward.

## The same again, and the invariant

The fuzzer then found three more, in about one seed of 70. Two were again a fact that we had inferred, so both are now checked where they cannot be missed.

| invariant | what broke it | where it is checked |
|---|---|---|
| No answer contradicts what its request has sequenced | A prepared statement that is prepared again looked like the end of a request, so its implicit commit was forgotten | As the answer is written to the socket. If it is false even then, the connection is closed |
| A client's transaction ends by its commit, by its rollback, or with an error that says so | `multi_delete` passes over any error of a deletion, and the server then rolls back and says OK | In InnoDB's rollback, which replaces the statement's answer |

The write to the socket is also the exact end of a request. That removed two guesses: at failed prepared statements, and at a failed `EXECUTE`.

The third is the server's own. `mysql_delete` takes a time limit that runs out in the range optimizer for "no row matches". The server has forgotten the interruption before any
plugin hears of the statement's end, but it tells InnoDB of each one, so the library notes it there. Failing every statement that was interrupted would be more general, but
needs a rollback from inside a commit, and by the source only `DELETE` is wrong.

## Wrong guesses

- The flaky test looked like a race in the test: a switchover was refused because a member was "behind". That member had stopped at a record.
- Holding back a change's position deadlocked at first, since a session was woken for its result only when the commit order had reached it.
- We guessed rightly at a swallowed deadlock in `DELETE IGNORE`, and dropped that guess when six trials all gave 1213. They had all waited while reading a row. Only a wait
  in the deletion itself, as for a secondary index, is swallowed.
- We took `kill_query` for the one way in which InnoDB hears of an interruption. With wsrep, a `KILL` goes through `abort_transaction` instead, as the fuzzer showed.
- `RESIGNAL` seemed to need a check of its own. The server reports it like any other error.
