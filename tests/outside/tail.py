"""Copies one member's log in brief, through all its faults. usage: tail.py SYNOD ADMIN_DIR MEMBER OUT

A line has a position, a checksum, the ID, the time, whether it is the result of a failed schema change, and the numbers appended.
"""

import re
import subprocess
import sys
import time
import zlib

synod, folder, member, out = sys.argv[1:]
with open(f"{out}/tail{member}.txt", "w", buffering=1) as file, open(f"{out}/tail.out", "a") as errors:
    start = []
    while True:
        process = subprocess.Popen(
            [synod, "tail", "--dir", folder, "--follow", "--member", member, *start],
            stdout=subprocess.PIPE,
            stderr=errors,
        )
        print("start", file=file)
        start = []  # if the next position has been trimmed, go on with the oldest
        for line in process.stdout:
            if line.endswith(b"\n"):
                end = line[line.rindex(b'"id":"') :].decode()
                txn, pos, when = re.match(r'"id":"([\d-]+)".*?"position":(\d+).*"time":"([^"]+)"', end).groups()
                ops = {op.decode() for op in re.findall(rb'"after":\{"k":\d+,"v":"(?:[\d,]*,)?(\d+),"', line)}
                print(
                    pos,
                    zlib.crc32(line),
                    txn,
                    when,
                    int('"op":"result"' in end and '"error":0,' not in end),
                    ",".join(ops),
                    file=file,
                )
                start = ["--from", str(int(pos) + 1)]
        process.wait()
        time.sleep(1)
