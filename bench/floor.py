"""What the disk and the network cost by themselves, to set the results against."""

import os
import socket
import statistics
import tempfile
import time

BLOCK, BLOCKS = 4096, 2000


def median_us(step):
    def timed(index):
        began = time.perf_counter()
        step(index)
        return time.perf_counter() - began

    return round(statistics.median(map(timed, range(BLOCKS))) * 1e6)


def sync_us(folder):
    """The cheapest durable write: one block, in place."""
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(bytes(BLOCK * BLOCKS))
        os.fsync(file.fileno())
        return median_us(
            lambda index: (os.pwrite(file.fileno(), b"x" * BLOCK, index * BLOCK), os.fdatasync(file.fileno()))
        )


def round_trip_us():
    """A small message to another process over loopback, and back."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as near:
        far, _ = listener.accept()
        child = os.fork()
        if child == 0:
            for _ in range(BLOCKS):
                far.sendall(far.recv(256))
            os._exit(0)
        far.close()
        median = median_us(lambda _: (near.sendall(bytes(256)), near.recv(256)))
        os.waitpid(child, 0)
        return median
