"""`synod check` passes a server with two system tablespace files, and its advice for them does not make adoption work.

Expected: the check fails, or adoption succeeds with the setting in `mariadb.options_file`. The control has one file.
"""

import os

from lib import CONTROL, WORK, Cluster, Stock, synod, verdict, write
from moving import OLD_PORT

FILES = "innodb_data_file_path=" + ("ibdata1:12M:autoextend" if CONTROL else "ibdata1:12M;ibdata2:12M:autoextend")
old = Stock("old", f"--{FILES}", port=OLD_PORT)
old.sql("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "GRANT ALL ON *.* TO mover IDENTIFIED BY 'p'")
status, said = synod(
    "check", "--server", f"127.0.0.1:{OLD_PORT}", "--user", "mover", env={**os.environ, "MYSQL_PWD": "p"}
)
if status:
    verdict(False, said)
write(f"{WORK}/members.cnf", f"[mariadbd]\n{FILES}\n")
status, refusal = Cluster().adopt(old.backup("backup"), f"--set=mariadb.options_file={WORK}/members.cnf", members=1)
verdict(status, f"the check said `{said.splitlines()[-1]}`, and adoption: {refusal if status else 'succeeded'}")
