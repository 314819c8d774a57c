"""Of only two members, a primary whose clock is behind makes `restore --time` include a later mistake. It is played on request."""

import runpy
import sys
from pathlib import Path

sys.argv.append("alone")
runpy.run_path(str(Path(__file__).parents[1] / "fixed-bugs/standbys-clock-breaks-no-tie.py"))
