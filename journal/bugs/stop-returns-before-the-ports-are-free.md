# A stop returned before the process had given up its ports

`synod member add 3`, right after `member remove 3`, failed once with "Address already in use". It was in the test `a_member_that_slept_through_the_changes_follows_a_leader_it_has_never_heard_of`, on a machine with four runnable threads for each core.
No data was at risk, and the command can be repeated.

**Cause,** by reading. The kernel drops a dying process's lock on its pid file before it closes its sockets. A start knows that, and waits for the process that the file names. But a stop went by the lock alone, and then deleted the file,
so the next start had nobody to wait for. `synod down` followed by `synod up` had the same gap.

**Fix.** A stop waits in the same way before it deletes the file. That alone missed the likelier path, as a second reading showed: in an orderly stop the process closed the file itself,
while other threads could still hold its listeners. Now only its exit closes it.

**No test forces the race,** since it needs the kernel to pause a process in the middle of its exit. So the cause is likely, and not proved.

The same run failed two other tests, because a primary that was starved of processor time handed over in the middle of them. That is what it is meant to do, and nothing was changed for those.
