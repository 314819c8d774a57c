# SQL could read the key that forges the log

The journal had noted it, and an independent check of the known issues showed it: the server got a copy of the member's key, which a superuser read with `pg_read_file`.

The authority now issues each member a second certificate, which names its hosts and no identity, and is good only for serving. The server gets only that.

| Option | Verdict |
|---|---|
| The store signs one itself | Clients that verify the server would refuse it, and the authority allows no intermediate |
| Two more files | Every way to deploy or export would have to carry them, and they could be older than the rest |
| Two more blocks in the key file | Chosen. The handshake secret is there already, and older builds pass over them |

A key file of 97bbc832 has none, and no member has the authority's key. Such a member serves with its own key and warns, until `synod cert renew`.

This does not help where the server shares the store's account, since a superuser can open the file itself. That stays a known issue. Refusing `pg_read_file` would leave `COPY ... PROGRAM`, so it needs a second account or a sandbox. Neither was tried.

Cost: one more signature for each certificate. Tests: the script of this name, `postgres-serves-with-a-certificate-of-its-own`, and `sql_certificate::tests`.
