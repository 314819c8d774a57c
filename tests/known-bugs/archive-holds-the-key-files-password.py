"""`file_key_management_filekey` is left out of the archived options, but mariadb-backup writes it into `backup-my.cnf`,
which is archived too.
"""

from lib import CONTROL, PORT, WORK, Cluster, command, succeed, verdict, write

SECRET = "correct-horse-battery"


write(f"{WORK}/keys.txt", "1;" + "ab" * 32 + "\n")
succeed(command("openssl", "enc", "-aes-256-cbc", "-md", "sha1", "-k", SECRET, "-in", "keys.txt", "-out", "keys.enc"))
options = f"plugin_load_add = file_key_management\nfile_key_management_filename = {WORK}/keys.enc\nfile_key_management_filekey = {SECRET}\n"
write(f"{WORK}/my.cnf", "[mariadbd]\n" + ("" if CONTROL else options))
setting = ("--set", f"mariadb.options_file={WORK}/my.cnf")
cluster = Cluster().create(*setting, members=1)
cluster.sql(f"CREATE TABLE t (id INT PRIMARY KEY) {'' if CONTROL else 'ENCRYPTED = YES'}", "INSERT t VALUES (1)")
cluster.backup("place")
succeed(Cluster("restored", PORT + 50).restore("place", *setting))
# The archive is compressed, so what came out of it is searched too.
found = command("grep", "-rla", SECRET, "place", "restored")[1].split()
verdict(found, f"the password of the key file is in {found or 'no file'}")
