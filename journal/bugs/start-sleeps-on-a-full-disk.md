# A start slept on a full disk

**How it showed.** A MariaDB store that started on a full disk printed nothing, and slept for a minute, though room was made at once.
A reviewer of the fault tests found it at da5c29de, with the fuzzer.

**Cause.** During the recovery, Aria waits for room a minute at a time. The launcher waited for it without a limit, and kept its messages until it had ended.

**Fix.** The launcher reads the messages as they come. At the one that announces that wait it kills the recovery, and exits with an error that says to make room. The rows are not blamed.

**Test.** `mariadb::server::stops::a_store_that_starts_on_a_full_disk_says_so_and_ends`.

**Cost.** The store must be started again, which systemd does by itself.
