# Connections: who gets in, and how a dead link is noticed

Built in 77070eb (`crates/common/net`).

## Authorise in the handshake, once

**Problem.** A certificate of the right cluster is not enough. A router must not vote, and member 2 must not append
through member 1's log node or speak in member 3's name.

The identity is a DNS name in the certificate (`member-2.<cluster>.synod`). The caller *claims* an identity and a purpose;
rustls's own name check tests the claim against the certificate, and one `match` (`Call::permits`) says who may do what. A
server never sees a connection that has not passed both, so it cannot forget a check. Parsing the subject ourselves
(reasoned about, not built) would have put an X.509 parser before the login. Eight plain bytes come before TLS. They cost
a round trip for each connection, and turn "received corrupt message" into "one end uses TLS and the other does not".

Handshakes that hang are not queued behind a limit, since a limit is just what a stranger would fill. When there are too
many the *oldest* is dropped, so a prompt caller loses only if hundreds of others arrive during its own handshake.

At first certificates did not expire and could not be revoked, and handshakes ran on the consensus thread. Both were
mistakes: see [revocation](revocation.md) and [crowds](crowds.md).

## TCP's back-off must not outlast a partition

**Problem.** TCP doubles its pause between retransmissions (0.2, 0.4, 0.8 s, ...), and its SYNs likewise from 1 s. After a
partition the link stays dead for up to as long again, and the promise is one second.

Peer links set `TCP_USER_TIMEOUT` to one lease period, so the kernel gives up and the link is dialled anew; a dial starts a
fresh attempt every 100 ms and keeps the earlier ones, so a slow link still connects. A heartbeat of our own on each link
(not built) would also catch a proxy that swallows bytes, but costs wake-ups on 800 idle members.

Measured with nftables dropping all log traffic for 7 s, under 1,000 payments/s, on a shared machine:

| | longest gap in writes, less the 7 s |
|---|---|
| with the time-out and repeated dials | 83, 112, 215 ms |
| without either (a local patch, never committed) | 6,156, 6,492, 6,182 ms |

Subscriptions and the store's appends have no such time-out: there, not reading is how back-pressure is spelt, and the
kernel counts a closed window as silence.

## Write from the calling thread

A channel to a writer task is the usual shape, and costs a wake-up for each batch at each of four hops. `Sender::flush`
instead polls the socket on the caller's thread with the background task's waker; that task runs only when the socket is
full. The channel version was not built.

rustls reads 4 KiB at a time, which at 256 MB/s would be 65,000 system calls a second, so a 128 KiB buffer lies beneath it.
