# The first trimming hid that the primary had the last copy

`mariadb::schema::last_copy::a_change_that_a_crash_could_split_is_refused_unless_another_copy_is_safe` failed now and then on a busy machine: the change ran though
the only replica was dead. Its output was not kept, and there are two ways to that failure. One of the project's tests found the bug.

One is a bug. The primary asks its log node whether the log could still make the rows again. The node gives files up first, and says so in `trimmed` only once its disk has
removed them, or after the next write. So during the log's first trimming, a change that a crash could split ran on the last copy. The primary now also goes by the positions that the log holds.

The other was [the test's](../fault-test-changes.md#a-replica-that-is-missed).

Test: `mariadb::schema::last_copy::such_a_change_is_refused_while_the_log_is_trimmed_for_the_first_time`, which holds the removals up. Cost: none is known.
