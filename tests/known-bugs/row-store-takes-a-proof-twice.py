"""At a change of user, the row store takes the very proof with which that connection has logged in.

Expected: a new challenge, or a refusal. The control sends the proof of another connection.
"""

from lib import CONTROL, PORT, Cluster, verdict
from wire import Wire

Cluster().create("--lease", "3s", engine="rowstore", members=1)
session, other = Wire(PORT + 1), Wire(PORT + 1)
proof = (other if CONTROL else session).proof
session.send(b"\x11u\0\x14" + proof + b"d\0\x2d\0mysql_native_password\0")
if (answer := session.receive())[0] == 0xFE:
    session.send(proof, 2)
    answer = session.receive()
verdict(answer[0] == 0, f"the old proof was {'refused' if answer[0] else 'accepted'}")
