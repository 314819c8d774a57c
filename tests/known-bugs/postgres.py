"""A throwaway cluster of PostgreSQL, for the scripts beside this file. Needs psycopg."""

import glob
import os
import tomllib

import psycopg
from lib import WORK, Cluster, SetupFailed, need, read


class Postgres(Cluster):
    """Of the ways to run SQL, it has only these."""

    def create(self, *options, **how):
        # The server runs as another account.
        os.chmod(WORK, 0o755)
        return super().create(*options, engine="postgres", **how)

    def connect(self, member=0, user="u", password="p", **options):
        where = dict(host="127.0.0.1", port=self.port + member, dbname="d", connect_timeout=30)
        return psycopg.connect(user=user, password=password, autocommit=True, **where, **options)

    def sql(self, *statements, member=0, **how):
        try:
            with self.connect(member, **how) as session:
                last = [session.execute(it) for it in statements][-1]
                return last.fetchall() if last.description else []
        except psycopg.Error as error:
            raise SetupFailed(error) from error

    def file(self, member, name):
        """A file of that member's data directory."""
        return need(glob.glob(f"{self.dir}/m{member}/store/engine/**/{name}", recursive=True), f"no {name}")[0]

    def postmaster(self, member):
        return int(read(self.file(member, "postmaster.pid")).split()[0])

    def superuser(self):
        """The login that the tools use, as arguments of connect() and sql()."""
        login = tomllib.loads(read(f"{self.dir}/admin.toml"))["login"]
        return dict(user=login["user"], password=login["password"])
