"""`fleet export` into a folder that has another machine's share succeeds, so the share carries other members' keys.

Steps: as `fleet init` prints them, "for each machine": `synod fleet export --dir F --host HOST --to SHARE`, and copy SHARE there.

Expected: SHARE has "the part of a fleet that one machine needs, without anybody else's keys", or the command refuses.
Seen: the third machine gets the keys of all three members, and the command says "Wrote the files of 1 members".

With `control` each export has a folder of its own.
"""

import glob

from lib import CONTROL, PORT, WORK, succeed, synod, verdict

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
succeed(
    synod("fleet", "init", "--dir", "F", "--clusters", 1, "--members", 3, "--hosts", ",".join(HOSTS), "--port", PORT)
)
for host in HOSTS:
    share = f"{WORK}/SHARE{host if CONTROL else ''}"
    status, said = synod("fleet", "export", "--dir", "F", "--host", host, "--to", share)
keys = sorted(glob.glob("**/key.pem", root_dir=share, recursive=True))
verdict(status == 0 and len(keys) > 1, f"`{said.replace(WORK, '')}` The share has {keys}")
