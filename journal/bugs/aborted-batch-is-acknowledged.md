# A prepared batch got OK after it was aborted or refused

**Found by** an independent test of MariaDB's batches, stored programs and IDs.

**How it showed.** A schema change aborted a transaction during a batch of `UPDATE`s. The batch and the `COMMIT` got OK, and no member had the payment.
With autocommit on and a full disk, a batch got OK in place of 1040 (`refused-batch-is-acknowledged`).

**Cause.** After each row the server asks wsrep how the statement has ended. If it has failed, the server resets the statement's status, to put an error of its own there.
In a batch the reset status is an OK, which it then leaves alone. Synod had raised its error before that, and took it for delivered.
Its last check asked only whether an error denies a commit, and never whether an OK hides an error.

**Fix.** An error is *binding* if InnoDB has undone work for it, if it is a refusal of Synod's, or if it arose in a batch. Only a program's handler may take such an error.
If it has gone in any other way, the request begins no further statement and commits nothing, and the error replaces its last answer (`session/answers.rs`).
If a part of the answer has left, or the session is compressed, the session is closed instead. Statements such as `OPTIMIZE` still give their errors as rows.

**Options that lost,** by reading and without a trial. The request's last refusal would not do, since a handler may have taken that. Nor would a check at the answer alone:
the server's loop goes on after an abort between two rows, and would commit the later ones by themselves.

**A failed attempt.** The first version also kept the error of an abort that came while the session was idle. No request ends after that one, so the next was failed too. The tests of hidden aborts caught it.
Synod's own sessions have no such end either. There a `DO SETVAL()` got the error of the `FLUSH` before it, and a new primary never served. A test of sequences caught that.

**Cost.** Each error's text is copied once. Each statement, commit and last answer reads one more thread-local variable.

**Tests.** Those two scripts, and `no-ok-for-lost-work`, in `tests/fixed-bugs`. The last plays 378 sessions: three openings, 21 ways to send a payment, and five mishaps or none.
