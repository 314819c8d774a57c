# A stop during a scrub crashed the server

**How it showed.** A tester of the `FULLTEXT` fixes found it. On a busy machine, one of several dozen orderly stops under load ended with signal 11 in the scrub's thread. The member kept its rows.

**Cause.** A scrub that doubts a page has InnoDB write all of its pages, which nothing interrupts. The stop waited five seconds for that session and went on.
The session then read the server's status, after the shutdown had freed a part of it.

**Fix.** The stop waits for that writing however long it takes (`audit.rs`). The shutdown has to write the same pages.

**Test.** `mariadb::maintenance::false_alarms::a_stop_waits_for_a_scrub_that_waits_for_the_disk`.

**Cost.** That wait has no limit, so on a disk that hangs, an orderly stop hangs until the process is killed. No format changes. The time of a stop was not measured.

**What is left.** The sessions of a comparison and of the catalog still get five seconds. None has been seen to outlast them.
