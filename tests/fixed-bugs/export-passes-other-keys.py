"""`fleet export` still accepts a folder with somebody else's key.

`nested` (the default): two machines' shares are in `shares/a` and `shares/b`, and the third is written to `shares`.
  Seen: it succeeds, and that share carries all three members' keys.
`fleets`: the folder is the same machine's share of another fleet, whose clusters have the same names.
  Seen: it succeeds, and writes over that member's key and configuration.

Expected: a refusal. With `control` the folder is new.

More cases: fleets
"""

import glob
import sys

from lib import CONTROL, PORT, WORK, read, succeed, synod, verdict

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def export(fleet, host, to):
    return synod("fleet", "export", "--dir", fleet, "--host", host, "--to", to)


def keys(folder):
    return {path: read(path) for path in glob.glob(f"{WORK}/{folder}/**/key.pem", recursive=True)}


for fleet, port in (("F", PORT), ("G", PORT + 50)):
    succeed(synod("fleet", "init", "--dir", fleet, "--clusters", 1, "--hosts", ",".join(HOSTS), "--port", port))
succeed(export("F", HOSTS[0], "shares/a"))
if "fleets" in sys.argv:
    before = keys("shares/a")
    status, said = export("G", HOSTS[0], "new" if CONTROL else "shares/a")
    verdict(keys("shares/a") != before, f"it exits with {status}: {said}")
succeed(export("F", HOSTS[1], "shares/b"))
share = "new" if CONTROL else "shares"
status, said = export("F", HOSTS[2], share)
verdict(status == 0 and len(keys(share)) > 1, f"it exits with {status}, and the share has {len(keys(share))} keys")
