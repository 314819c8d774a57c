# `userstat` missed the CPU time spent on a runner

The kernel charges a ride to [the runner](../mariadb-runners.md), while the server reads the clock of the session's own thread before and after a statement. The first version only documented that.
Three updates that computed for 1.17 s showed a `CPU_TIME` of 0.001 s. Without runners they showed 1.14 s.

No session now books a ride while `userstat` is on. The test is `a_session_whose_cpu_time_is_measured_gets_no_runner`.
The other option was to stand in for `clock_gettime`, and add the rides' time. That is one more hook, on a very busy call, for a setting that is off by default.

**Wrong guess.** We expected the same of `SHOW PROFILE`, and first kept profiled sessions off the runners too. But its times were right on a runner, because it asks for the whole process's.

**Cost.** A server with `userstat` does without the runners' gain.
