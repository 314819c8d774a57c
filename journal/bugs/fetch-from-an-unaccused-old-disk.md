# A fetch cut a commit for an old disk that had kept its identity

This was found in an attack on [the fix before it](fetch-from-an-old-disk-cuts-a-commit.md), and shown in the simulator. It was not played on real processes.

That fix took it that a disk which has gone back is either accused by the fetcher, or has a new identity. It may be neither. A witness compares only promises and the lengths of logs.

- An old disk has the same promise, and a long tail that was never chosen. A member that was surveying fetched that tail, and cut a payment for it. One disk of three had gone back.
- An old disk takes over its forgotten promise in a survey, and starts again before it has the log. A candidate fetched from it, and did the same. One disk of five had gone back.

A fetch now takes slices only from the very boot that described the log. That needs no witness, and the special case for a source that has restarted is gone.

The tests are `a_survey_fetches_nothing_from_a_disk_that_has_gone_back_unnoticed_since_its_answer` and `a_candidate_fetches_nothing_from_an_old_disk_that_has_learned_its_promise_again`,
among the simulator's scripts. Before the fix, the oracle found the payment missing in both.

**Cost.** If the source restarts, the attempt always runs out of time, which takes one lease period. It did that already unless the restart fell between two requests. No message or format has changed.
