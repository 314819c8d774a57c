# Processes, configuration and telemetry

These were settled by reasoning before there was anything to measure. The alternatives were not built.

**A pid file is believed only while it is locked** (6039a53). `synod up` must start just what is not running, and
`down` must never signal a stranger. A number in a file cannot tell: it outlives reboots and copies, and zombies
answer `kill -0`. So each server locks its own pid file, and the commands ask the kernel who holds it. That also
finds processes that were started by hand. One hole remained: after `kill -9 && synod up`, the victim may hold its
lock for some milliseconds more. `up` sees the pending SIGKILL in `/proc`, and waits.

**Creating is a separate act.** If `up`, or a systemd unit, wrote a founding state into any empty folder, a member
that had lost its disk would vote as if it had promised nothing. So only `synod log --create` writes one, `up` calls
it only for a folder that it has just laid out, and `fleet up --host` only with `--create`.

**Founders are listed apart from peers** (bb97c7f). The first membership record must be the same on every member,
but what a member dials must be its own affair, or no proxy or tunnel could be put on one link. Deriving one list from
the other would have made the record depend on whether a file was edited before or after `--create`.

**A chosen password is never written down.** The tools need SQL (`up` creates the database, `load` pays), so with
`--password` they get a second user with a random one.

**`member force` takes the votes of the absent members' folders** when it can reach them. Otherwise the next `synod up`
would start two old disks that are a majority of the old membership: a second cluster. At first it moved those folders
aside, which was [a mistake](force.md).

**Our own metrics and log queue** (29fe369). `prometheus-client` takes a mutex for each histogram observation and
cannot record a batch at once; ours is two atomic additions, in about 250 lines that `promtool` checks in a test.
Log lines go through a bounded queue and are dropped, and counted, when it is full, because a blocked pipe on the
renewal path would cost the lease. The HTTP port evicts its oldest connection rather than refuse the newest, so that
idle sockets cannot make a primary look dead to a load balancer. Libraries were [tried later](libraries.md), and
most were kept.

**`status` looks twice.** Its 2 s are spent as one survey of 1 s and, if anyone was silent or behind, a second of
0.6 s. Time left needs two samples, and a frozen primary has usually been replaced while we waited for it.

## A bug: the port outlives the lock

A fault run killed a busy primary and ran `synod up` at once; the new store stopped with "address
already in use" (4 times in 32). `up` goes by the pid file's lock, but the kernel drops a dying
process's locks before it closes its sockets, and the listening socket goes last. A process now waits,
after taking the pid file, until the one named in it has finished exiting. That covers every port and
folder lock at once, where retrying would have been needed at each. With 4,000 sockets open, the old
code failed within twenty rounds and the new code in none:
`up_replaces_a_store_that_is_still_closing_its_sockets`.
