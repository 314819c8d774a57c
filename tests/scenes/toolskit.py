"""What the scripts about the operator's tools share."""

import sys

from lib import *
from moving import OLD_PORT, OldMariaDB, OldPostgres, as_app  # noqa: F401
from postgres import Postgres  # noqa: F401

PLACE = f"{WORK}/place"


def case(word):
    return word in sys.argv[3:]


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]
