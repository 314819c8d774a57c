# The Debian package

**The problem.** Deploying meant copying a binary and three units by hand, and MariaDB adds a library that must match the binary.

| way | verdict |
|---|---|
| `debhelper` and a source package | It wants to run the build itself, and a test could not afford to compile RocksDB again |
| `cargo-deb` | One more tool to compile, and the completions and manual pages would still need a script before it |
| **a script around `dpkg-deb` and `dpkg-shlibdeps`** | Taken. It packs any binary that it is given, so the test packs the one under test |

Only the last was built. The package is 11 MB, and 41 MiB installed. The test took 6 s on a busy machine, with a cluster on each engine.

- **An upgrade restarts nothing.** Debian's habit is to restart, and a tool that upgrades all machines at once would then stop
  every cluster's majority. The runbook restarts one member at a time.
- **A purge keeps the data.** `/var/lib/synod` is not among the package's files, and the account stays too.
- **The symbols stay,** because a panic's backtrace is of little use without names.
- **MariaDB is only suggested.** A router's machine needs none.
- **The binary writes its own completions and manual pages,** from the definitions that `--help` shows, so they cannot drift.
  It creates all files private, so the script opens them up again, and the test checks that.
- **The test reads `/proc/PID/maps`** to see that MariaDB has loaded the package's library, and not one from the build folder.

`lintian` reports nothing, with two overrides: the symbols, and calling `systemctl` for template units. We installed,
reinstalled and purged the package once, in a chroot. That had no running systemd, so the scripts' calls to `systemctl`
have not been run.
