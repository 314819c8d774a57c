"""Somebody without a password keeps 1,800 connections open through the router, from an address of their own. Each sends
a wrong password for the application's user, waits for the answer, and calls again. With `handshakes`, 3,500 begin a TLS
handshake instead, which takes a spare core. An honest client tries 30 times to log in through the router. The control
has 100 connections.

It depends on timing.
"""

import asyncio
import contextlib
import resource
import socket
import ssl
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql
from lib import CONTROL, PORT, Cluster, verdict

GUESSES = "handshakes" not in sys.argv
CROWD = 100 if CONTROL else 1800 if GUESSES else 3500
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = Cluster().create(engine="rowstore", store__threads=2)
ADDRESS, waiting = f"127.0.{PORT // 100 % 256}.66", set()
PROTOCOL_41, SSL, SECURE = 0x200, 0x800, 0x8000
body = struct.pack("<IIB23x", PROTOCOL_41 | SECURE | (0 if GUESSES else SSL), 1 << 24, 45) + (
    b"u\0\x14" + bytes(range(20)) if GUESSES else b""
)
packet = struct.pack("<I", len(body) | 1 << 24) + body
if not GUESSES:
    hello = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
    packet += hello.read()


async def stranger(delay):
    await asyncio.sleep(delay)
    while True:
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", PORT, local_addr=(ADDRESS, 0))
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            await reader.read(200)
            writer.write(packet)
            waiting.add(writer)
            with contextlib.suppress(OSError):
                await reader.read(200)
            waiting.discard(writer)
            writer.close()
        except OSError:
            await asyncio.sleep(0.1)


async def crowd():
    await asyncio.gather(*[stranger(3 * n / CROWD) for n in range(CROWD)])


def log_in(delay=0):
    time.sleep(delay)
    began = time.monotonic()
    try:
        pymysql.connect(
            host="127.0.0.1",
            port=PORT,
            user="u",
            password="p",
            connect_timeout=20,
            read_timeout=20,
            **({} if GUESSES else {"ssl": {"ca": cluster.dir + "/tls/admin/ca.pem", "check_hostname": False}}),
        ).close()
        return "in", round(time.monotonic() - began, 1)
    except (pymysql.MySQLError, OSError) as error:
        return error.args[0], round(time.monotonic() - began, 1)


assert log_in()[0] == "in"
threading.Thread(target=lambda: asyncio.run(crowd()), daemon=True).start()
time.sleep(15)
held = len(waiting)
tries = list(ThreadPoolExecutor(30).map(log_in, [n / 3 for n in range(30)]))
failed = [outcome for outcome, _ in tries if outcome != "in"]
status = cluster.synod("status").splitlines()[0]
assert failed or held > CROWD // 3, f"only {held} strangers were waiting"
verdict(
    failed,
    f"beside {CROWD} strangers, of whom {held} had been greeted, {len(failed)} of 30 logins failed, with {set(failed)}. The longest took {max(seconds for _, seconds in tries)} s. Status: {status}",
)
