# Torn, or damaged?

## The problem

A log that ends in bad bytes is either *torn* (a write that was never synced, and so never acknowledged) or *damaged*.
Taking damage for a tear loses an acknowledged entry while the node keeps its vote. Taking a tear for damage costs the
vote, and a power cut to all three members would then stop the cluster. The usual evidence, a later record that says how
far the file was synced, says nothing about the last records, a file cut at a record boundary, or a missing newest file.

## Options

| evidence | verdict |
|---|---|
| the synced length, in the same fsync as the data | not built: the length can land without the data, so a tear looks like damage |
| the synced length, in a second fsync | not built: it doubles the time of every commit |
| a *watermark* file, rewritten after each fsync but not synced | built first (a6678bd). One write to the page cache. Exact unless the power fails |
| the watermark, and zeros | what we have (a3d09c7) |

## The wrong guess

We knew that the watermark left a gap, a power cut followed by damage to the last sync, and judged it too unlikely to
pay for. The simulator reached it in seeds 150156 and 535846 and lost a chosen entry. A power cut is also just when a disk
is most likely to do damage.

## Zeros

A record is only ever written into space that is durably zero and durably inside the file. A sector lands whole or not at
all, so a torn record has a sector that is still zeros. A flipped bit, an early end of file or a missing file has not.

- A payload may be zeros itself, so records are XORed with a mask, and padded so that at least 8 bytes of one lie in each of
  its sectors. Counting a record's zero sectors in its header would have kept the files readable, but one flipped bit can
  turn a nearly empty sector into an empty one.
- The size is reserved sparsely, by doubling, in a sync that happens anyway. An idle log stays a few KB.
- A cut or a new segment takes two more fsyncs than before, to clear the space and then to say that it is clear.

The watermark stays. It names the tail, commits cuts in one step, and says *which* records are lost, so that damage to
entries that are known to be chosen is a hole to fill and costs no vote. A truncated or missing tail always costs it.

What is left: a disk that turns a sector of the last sync back into zeros, across a power cut, has undone an fsync, and
no evidence on that disk can show it. Peers' witnesses may ([old-disks.md](old-disks.md)).

## Copies

The state records the inode, birth time and change time of a file that is written once, and its own inode. That catches
`cp -a`, `cp` over the existing files, and tools that replace only what differs. The price is that `chown -R` looks like a
copy too.

## Do the tests notice?

We broke the code in ten ways: no watermark, no generations, no folder sync, no rewrite after a failed fsync, no skip
intent, state saved before its entries, state copies in the wrong order or not resynced, cutting before the new
incarnation is saved, a lost page of outcomes ignored. Nine were caught. The tenth showed a weakness of the simulated disk,
and mending that found a real bug ([bugs-storage.md](bugs-storage.md)).
