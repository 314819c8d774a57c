"""Adopting PostgreSQL makes an existing role `synod_store` a superuser, and keeps the password that its maker chose.

Expected: a role with only `CREATEROLE` gains nothing by the adoption. With `control` its role has another name.
"""

from toolskit import *

name = "other" if CONTROL else "synod_store"
old = OldPostgres()
old.sql("ALTER ROLE app CREATEROLE")
old.sql(f"CREATE ROLE {name} LOGIN PASSWORD 'mine'", user="app")
status, said = old.lay_out()[1]
need(not status or name in said, said)
answer = wait(lambda: old.sql("SHOW is_superuser", user=name, password="mine"), 0)
verdict(answer == [("on",)], f"with that password, is_superuser is {answer}")
