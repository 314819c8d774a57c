"""A small client of MySQL's protocol, for what PyMySQL lacks: prepared statements, batches, cursors and compression.

Each call returns a list with one entry for each result: ("ok", rows changed, insert ID, status), ("rows", [...]) or ("error", number, text).
"""

import hashlib
import socket
import struct
import zlib

MORE_RESULTS, CURSOR_EXISTS = 8, 64


def number(data, at):
    size = {0xFC: 2, 0xFD: 3, 0xFE: 8}.get(data[at])
    if size is None:
        return data[at], at + 1
    return int.from_bytes(data[at + 1 : at + 1 + size], "little"), at + 1 + size


def text(data, at):
    size, at = number(data, at)
    return data[at : at + size].decode(errors="replace"), at + size


def encoded(value):
    if isinstance(value, int):
        return b"\x08\0", struct.pack("<q", value)
    return b"\xfd\0", b"\xfd" + len(value.encode()).to_bytes(3, "little") + value.encode()


def error_of(results):
    return results[-1][1] if results[-1][0] == "error" else None


def prove(password, salt):
    once = hashlib.sha1(password.encode()).digest()
    return bytes(a ^ b for a, b in zip(once, hashlib.sha1(salt + hashlib.sha1(once).digest()).digest()))


class Wire:
    def __init__(self, port, user="u", password="p", database="d", compress=False, timeout=30):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file, self.is_compressed, self.plain = self.socket.makefile("rb"), False, b""
        greeting = self.receive()
        at = greeting.index(0, 1) + 1
        self.id = int.from_bytes(greeting[at : at + 4], "little")
        proof = self.proof = prove(password, greeting[at + 4 : at + 12] + greeting[at + 31 : at + 43])
        head = struct.pack("<IIB19xI", 0xF8208 | 0x2000 | (32 if compress else 0), 1 << 24, 45, 4)
        self.send(head + f"{user}\0\x14".encode() + proof + f"{database}\0mysql_native_password\0".encode(), 1)
        if (answer := self.receive())[0]:
            raise OSError(answer)
        self.is_compressed = compress

    def change_user(self):
        """Becomes the user u anew. Gives the error's number, if any."""
        self.send(b"\x11u\0\0d\0\x2d\0mysql_clear_password\0")
        if (answer := self.receive())[0] == 0xFE:
            self.send(prove("p", answer[answer.index(0) + 1 :][:20]), 2)
            answer = self.receive()
        return int.from_bytes(answer[1:3], "little") if answer[0] else None

    def send(self, body, sequence=0):
        packet = len(body).to_bytes(3, "little") + bytes([sequence]) + body
        self.socket.sendall(len(packet).to_bytes(3, "little") + bytes(4) + packet if self.is_compressed else packet)

    def raw(self, size):
        if len(data := self.file.read(size)) < size:
            raise ConnectionError("closed")
        return data

    def take(self, size):
        if not self.is_compressed:
            return self.raw(size)
        while len(self.plain) < size:
            head = self.raw(7)
            body = self.raw(int.from_bytes(head[:3], "little"))
            self.plain += zlib.decompress(body) if any(head[4:]) else body
        data, self.plain = self.plain[:size], self.plain[size:]
        return data

    def receive(self):
        return self.take(int.from_bytes(self.take(4)[:3], "little"))

    def row(self, packet, is_binary):
        values, at = [], 1 + (len(self.types) + 9) // 8 if is_binary else 0
        for column, kind in enumerate(self.types):
            size = {1: 1, 2: 2, 13: 2, 3: 4, 9: 4, 4: 4, 8: 8, 5: 8}.get(kind)
            if packet[1 + (column + 2) // 8] >> (column + 2) % 8 & 1 if is_binary else packet[at] == 0xFB:
                value, at = None, at + (not is_binary)
            elif is_binary and size:
                value, at = str(int.from_bytes(packet[at : at + size], "little", signed=True)), at + size
            else:
                value, at = text(packet, at)
            values.append(value)
        return tuple(values)

    def results(self, is_binary=False, is_fetch=False):
        results = []
        try:
            while True:
                packet = b"\1" if is_fetch else self.receive()
                if packet[0] == 0:
                    changed, at = number(packet, 1)
                    insert_id, at = number(packet, at)
                    status = int.from_bytes(packet[at : at + 2], "little")
                    results.append(("ok", changed, insert_id, status))
                elif packet[0] != 0xFF:
                    if not is_fetch:
                        self.types = [self.receive()[-6] for _ in range(packet[0])]
                        if (packet := self.receive())[0] == 0xFE and packet[3] & CURSOR_EXISTS:
                            return results + [("cursor",)]
                    results.append(("rows", rows := []))
                    while packet[0] != 0xFF and (packet := self.receive())[0] < 0xFE:
                        rows.append(self.row(packet, is_binary))
                    status = packet[3]
                if packet[0] == 0xFF:
                    return results + [
                        ("error", int.from_bytes(packet[1:3], "little"), packet[9:].decode(errors="replace"))
                    ]
                if not status & MORE_RESULTS:
                    return results
        except OSError as error:
            return results + [("error", 2013, str(error))]

    def command(self, body, **how):
        try:
            self.send(body)
        except OSError as error:
            return [("error", 2013, str(error))]
        return self.results(**how)

    def query(self, sql):
        return self.command(b"\3" + sql.encode())

    def value(self, sql):
        first = self.query(sql)[0]
        return first[1][0][0] if first[0] == "rows" and first[1] else None

    def prepare(self, sql):
        """The statement's number, or a list with its error."""
        self.send(b"\x16" + sql.encode())
        packet = self.receive()
        if packet[0]:
            return [("error", int.from_bytes(packet[1:3], "little"), packet[9:].decode())]
        statement, columns, parameters = struct.unpack("<IHH", packet[1:9])
        for _ in range(columns + bool(columns) + parameters + bool(parameters)):
            self.receive()
        return statement

    def execute(self, statement, *values, cursor=False):
        statement = self.prepare(statement) if isinstance(statement, str) else statement
        if isinstance(statement, list):
            return statement
        body = struct.pack("<BIBI", 0x17, statement, cursor, 1)
        if values:
            kinds, data = zip(*map(encoded, values))
            body += bytes((len(values) + 7) // 8) + b"\1" + b"".join(kinds + data)
        results = self.command(body, is_binary=True)
        return self.fetch(statement) if results == [("cursor",)] else results

    def fetch(self, statement, rows=1000):
        return self.command(struct.pack("<BII", 0x1C, statement, rows), is_binary=True, is_fetch=True)

    def batch(self, statement, rows):
        statement = self.prepare(statement) if isinstance(statement, str) else statement
        if isinstance(statement, list):
            return statement
        body = struct.pack("<BIH", 0xFA, statement, 128) + b"".join(encoded(it)[0] for it in rows[0])
        return self.command(body + b"".join(b"\0" + encoded(it)[1] for row in rows for it in row), is_binary=True)

    def close(self):
        self.file.close()
        self.socket.close()
