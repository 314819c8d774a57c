"""A member whose log has a disk of its own lets a force be abandoned after it took writes, which loses them.

Steps: those of interrupted-force-takes-writes-that-abandoning-loses.py. To move the log elsewhere, an empty ext4 disk is mounted at `log`.
Expected: the log node refuses to go back (force.md, "A lost majority").
Happens: it takes `lost+found` for a log, joins the members that were given up, and the payment is gone.
With `control` the folder is simply moved. It needs loop devices.
It is played on request.
"""

import pathlib
import runpy
import sys

sys.argv[3:] = ["rowstore"] if "control" in sys.argv[3:] else ["rowstore", "own-disk"]
runpy.run_path(pathlib.Path(__file__).parent / "../fixed-bugs/interrupted-force-takes-writes-that-abandoning-loses.py")
