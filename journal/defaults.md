# Why these switches are off

**Problem.** A switch that is off by default has a comment that says what it gains, why it is off, when to turn it on, and which entry
tells more. A search of those comments found 21 that named no entry, or one that did not weigh the default. Each had come with
a feature, and had never been a decision of its own. This entry was written afterwards, from the code. **No other default was built or
measured for any of them.** What it adds is the alternative, and why that would be worse.

## Those that need something only the operator has

| Switch | If it were on by default |
|---|---|
| `[[users]]` | We would have to invent a password, or ship a known one. In its place there is a rule: without a user, SQL may listen only on loopback. `synod up` and `init` write a user, so only a file made by hand meets this default |
| A MySQL client's `tls`, `synod check --ca`, and `--from-ca` and `--to-ca` of `scripts/copy-rows` | Without an authority, TLS could only trust any certificate. That hides the traffic from a listener, but would hand the password to an impostor while looking safe |
| `synod_min_position` | The store does not know which commit a client has seen on another member. A client that knows none can ask for `synod_read = 'latest'`, which costs [a confirmation](strong-reads.md) |
| `SYNOD_LOG_ROTATE` | The process would have to guess which file its standard error goes to. Under systemd there is none. [The rotation is our own](libraries.md) |
| `store.pid_file` | As `log.pid_file`: a service manager needs none, and `synod up` sets it ([running-a-cluster](running-a-cluster.md)) |

## Those that open or close a door

| Switch | If it were on by default |
|---|---|
| `metrics`, of a log node, a store or a router | A file made by hand would open a port without a login that its author never asked for. `synod up` and `init` set it ([running-a-cluster](running-a-cluster.md)) |
| `store.require_tls` | The first command of a new user, a plain `mysql`, would be refused. Speed is not the reason: at 30,000 payments a second the p50 was 1.40 to 1.55 ms with TLS, and 1.40 to 1.47 without ([log-node](log-node.md)). TLS is offered either way. The price of the default is that a careless client sends rows in the clear |
| `binlog` of a user | Every user could read every change to every database, and statements that set passwords. A reader's cost is small: 9,737 payments a second against 10,006, in one run ([binlog](binlog.md)) |

## Those that skip a safeguard

| Switch | If it were on by default |
|---|---|
| `--force` of `synod cert renew` and `drop-authority` | A member that was down during the change would be locked out, and a vote lost, without anybody having chosen that ([following-the-runbook](following-the-runbook.md)) |
| `synod dispute void --without-dispute` | A mistyped position would void a record that every store has applied, and only a restore would be left. A store that has stopped at the record is the one proof that some rows lack it ([disputes](disputes.md)) |
| `synod fleet balance --keep-drained` | The command that ends maintenance would leave the machines drained, and another would be needed to end that ([sick-primaries](sick-primaries.md)) |
| `synod load --keep-accounts` | A run would check only the first 200,000 balances, and would depend on the runs before it. The runs on data beyond memory use it, since they have 40 million accounts ([measurements](measurements.md)) |

## Those for tests

| Switch | If it were on by default |
|---|---|
| The feature `solo`, of the runtime and of the row store's engine | A release would contain a store that commits without a log. As a feature, it cannot be reached by a wrong configuration |
| The model checker's `--led` | No model would cover the first election ([checking-the-core](checking-the-core.md)) |
| `SYNOD_TEST_KEEP`, and `--keep` of the outside check | Each run would leave its members' folders behind, until the disk was full |

## What does not count

A flag that only chooses what is printed (`--json`, `--watch`, `--quiet`), answers a question ahead (`--yes`), or says what a command is
to work on (`--router`, `--no-start`, `--drop`) chooses no design, and has no such comment.
