# A start that failed left processes behind, and named one cause at a time

**How it showed.** After `synod up` had refused an options file, the log nodes and the router ran on. It named only the first refused option, and only after waiting for every process before that store.
Under a user ID without a name the start succeeded, and no backup or rebuild could ever log in.

**Fix.** `up` watches all that it has started, and kills them if one fails. We first stopped them in order, but a binlog server that had only just begun once ignored its SIGTERM, for [a reason found later](sigterm-is-lost-at-a-start.md). Processes that ran before are left alone. All refused options are named together.
A file with a byte-order mark, zero bytes or bare carriage returns is refused. We did not convert it, since the server reads the operator's own file. Files that it includes are not checked.
A store refuses to start under a user ID without a name.

**Cost.** One member that cannot start now keeps `synod up` from starting the others. Start those by hand if it cannot be mended.
