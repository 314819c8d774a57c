# `prune` could not free a full place

**How it showed.** Once the archiver had filled the disk, `prune` failed and deleted nothing. A reviewer of operations found it at da5c29de.

**Cause.** No file may go while the catalog counts it, and writing the catalog takes room.

**Fix.** `create` and `follow` keep 256 KiB in `.reserve`. `prune` frees that in steps until the catalog is written, and fills it again afterwards.

**Test.** `backup::obstacles::prune_makes_room_in_a_full_place`, which needs root.

**Cost.** 256 KiB in each folder. One that an earlier build has filled has no reserve, so some room must be made by hand once.
