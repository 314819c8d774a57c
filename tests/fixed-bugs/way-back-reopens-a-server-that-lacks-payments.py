"""The script of the way back reopens an old MariaDB whose replication has failed, if the operator has sent `STOP SLAVE` first.

With `started`, `START SLAVE` has then erased the error and the relay log. With `unreadable` its `master.info` is gone.
More cases: started, unreadable
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("stopped")
runpy.run_path(str(Path(__file__).parents[1] / "fixed-bugs/way-back-passes-a-failed-replication.py"))
