"""Loading one PostgreSQL cluster's `pg_dumpall` into another replaces the password of `synod_tools`, and stops there.

A dump is the only way to a new major version (using/postgres.md, "Limits"). Expected: the rows arrive, and the login in admin.toml
still works. With `control` the lines about Synod's roles are taken out, of which no page tells.
"""

from toolskit import *

old, new = Postgres("old").create(members=1), Postgres("new", PORT + 50).create(members=1)
old.sql("CREATE TABLE t AS SELECT 1 i")


def tool(name, cluster, *words, **options):
    user, password = cluster.superuser().values()
    return command(
        name,
        "-w",
        "-h127.0.0.1",
        f"-p{cluster.port}",
        f"-U{user}",
        *words,
        env={**os.environ, "PGPASSWORD": password},
        **options,
    )


dump = succeed(tool("pg_dumpall", old))
status, _ = tool("psql", new, "postgres", input=re.sub(".* ROLE synod_.*", "", dump) if CONTROL else dump)
up = new.command("up")
verdict(
    status or up[0],
    f"the load exits with {status}, the rows are {wait(lambda: new.sql('SELECT * FROM t'), 0)}, and `synod up` says: {last_line(up[1])}",
)
