"""After the manual's steps for "every copy was set aside", a `DROP` whose ID reads `void` has dropped a table.

The statement also names a table with a space in its name, so the member cannot finish it by itself. It is played on request.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("odd")
runpy.run_path(str(Path(__file__).parents[1] / "fixed-bugs/void-drop-has-dropped-a-table.py"))
