"""What the scripts in this folder share. Run them with finds/isolated, which puts lib.py on the path."""

import os
import sys

import lib

sys.path[1:1] = [os.path.join(os.path.dirname(lib.__file__), it) for it in ("moving-in", "runbooks")]

from lib import *

PLACE = f"{WORK}/place"


def case(word):
    return word in sys.argv[3:]


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]
