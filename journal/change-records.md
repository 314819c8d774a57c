# Change records: small, and still readable from anywhere

**Problem.** `synod tail`, and anything else that subscribes to the log, has no store, and may start at any position.
The `CREATE TABLE` that explains a row may have been trimmed months ago, and the table may have been dropped since.

The first format (d3ec62b) let every record stand alone: it carried a *table map* (names and key) for each table that it
changed, each key beside its row, and whole before images. That was simple, and a double-entry payment took 463 bytes of
log, of which 100 are its memo. Every byte is sent twice and written four times. The aim was half.

## What was left out

Bytes of a payment, counted by hand, and so a little off the measured totals below:

| | before | now | how |
|---|--:|--:|---|
| three table maps | 175 | 1.4 | once in 128 positions |
| table IDs and key columns | in the keys | 6 | given when the table changes |
| seven keys and their lengths | 52 | 0 | a store makes the key from the row |
| three before images | 24 | 15 | only the columns that changed |
| rows after, with their lengths | 175 | 174 | |
| headers | 16 | 6 | varints, and differences from the last transaction. This includes the new commit time |

Measured as the size of sealed segment files, divided by the transactions in them, on an idle 8-core virtual machine:

| offered | payments a batch | 5b3795b | 5137be3 | |
|--:|--:|--:|--:|--:|
| 30,000/s | about 5 | 460-465 | 224-227 | 49% |
| 60,000/s | 16-22 | 446-450 | 211 | 47% |

The difference between the rows is about 105 bytes a batch: the segment's header, and the entry's two tips. That did not
shrink, so **with fewer than about four payments a batch the saving is less than half**. A payment alone in its batch comes
to about 57% by that arithmetic. The log is then nearly idle.

Rows have one encoding in the log, in memory and in RocksDB. A replica still applies a record without a catalog,
since the record says which columns are the key.

## Where the names are

None of the losers was built. Arithmetic or a counter-example ruled out each.

- *Table IDs only*, with the catalog fetched from a store and dropped tables described by their `DROP`. It is the smallest,
  but `tail` is the tool for the day when no store will start, and an archive of the log would not explain itself.
- *Maps once a batch*: 35 bytes a payment at 30,000/s, which alone misses the aim. And the log splits batches.
- *Compressing batches.* Five payments give a compressor little, and it costs time at every hop that checks the chain.
- *Maps every so often*, with the reader looking back. This fails for the first records after a trim, whose maps are gone.
- *Trimming only where maps are repeated*, like key frames in video. The log would have to know something of its payloads.

**Chosen: maps behind and ahead** (`record/stretch.rs`). The log is divided into stretches of 128 positions. The first
record of a stretch that changes a table carries its map. A map that any record then went without is *owed*, and the first
record of the next stretch pays it, whatever that changes. Under a steady load the two are the same map. So a reader looks
back within the stretch, and if that is trimmed, ahead. Three more rules close the gaps that we found by asking what
happens if the next stretch never comes:

- A schema change pays what is owed, so a dropped table is described by its drop at the latest.
- A new primary cannot know what its predecessor owed, so its first record carries all maps, up to 256 KiB.
- A record that is 32 times as long as a map always carries it. Otherwise one stretch of large records could be longer than
  all that the log retains.

**What is left.** A record can lack its map if it lies in the log's first, partly trimmed stretch, and also either that is
the log's last stretch, or the primary died in it and the catalog has more than 256 KiB of names. `tail` then says that the
position is trimmed. It never prints a change without its names.

## Commit times

Restoring to a time needs one, for every engine, so it is in the batch and not in the record. It is in microseconds, and is
stored as the unsigned difference from the transaction before: one or two bytes under load, and no encoding exists for
a time that goes backward. The tip carries it, so a new primary continues from its predecessor's with no further state, and
the running checksum covers it. One time for each batch would have been smaller, but would depend on where batches are split.

The price of never going backward: after a primary whose clock was a day ahead, the time stands still for a day.
So [one clock no longer decides](commit-clock.md).
