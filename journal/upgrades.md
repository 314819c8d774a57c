# Upgrades: formats that can gain fields

Everything was postcard, which has no names and no lengths. One more field anywhere meant a new version, and a build read exactly
one. So a cluster could be upgraded only to a build with the same formats, and the runbook's test "upgraded" to the very same binary.

## The encoding

The commit path must not grow. Each cell is bytes / instructions to encode and decode one message, counted by callgrind over 1,000
rounds, so the busy machine does not matter. The types are copies of the real ones, with every derive on them, and a batch has 800
bytes. Frames and the batch's checksum are left out, since they are the same for all. The program is `bench/encodings` in ef31d78.

| | append | Accept | entry in a segment | Ack | chosen |
|---|--:|--:|--:|--:|--:|
| postcard, as before | 856 / 1,955 | 910 / 4,124 | 866 / 2,350 | 73 / 2,643 | 10 / 376 |
| **postcard with a trailer** | 856 / 1,989 | 910 / 4,250 | 866 / 2,407 | 73 / 2,724 | 10 / 398 |
| the same, with one added field set | 862 / 6,133 | 916 / 9,648 | 872 / 6,779 | 79 / 7,047 | 16 / 3,527 |
| a length before each struct | 862 / 3,503 | 928 / 9,096 | 874 / 4,574 | 82 / 5,202 | 11 / 672 |
| CBOR arrays (minicbor 2.3) | 868 / 3,343 | 944 / 8,450 | 882 / 4,230 | 101 / 5,933 | 14 / 820 |
| protobuf (prost 0.14) | 871 / 4,072 | 958 / 10,159 | 888 / 5,178 | 100 / 5,691 | 14 / 647 |
| MessagePack with names (rmp-serde 1.3) | 963 / 5,453 | 1,241 / 15,602 | 1,007 / 6,961 | 348 / 11,490 | 50 / 1,327 |

I expected to choose the lengths. They cost 8 bytes an entry, and need a serde format of our own; mine here is a quick one, whose
instructions could surely be cut. minicbor is the best library, at 16 bytes an entry and a number on every field of a hundred types.
Neither would have been a disaster: a few thousand instructions a *batch* are little beside the 100 µs of a payment.

The trailer won because it changes no byte: the stored fixture opened as it was, and no version had to rise. It is 200 lines. Today's
commit path pays 20 to 130 instructions a message for it. It has two prices:

- **A value that has a trailer is decoded twice,** because only the end of the body shows where the trailer starts. For an `Accept`
  that includes copying and checksumming the batch again, which the table leaves out. So a field that is set in every message costs
  about what the libraries cost always. A last byte with the trailer's length would end that, for one byte in every value.
- **It uses a thread-local,** since serde passes no context down to a field. Only `synod-types` depends on postcard now, so nothing
  can encode these types behind the codec's back.

## Skipping is not enough

No encoding above keeps copies the same. A follower decodes an entry and encodes it again for its segment, a leader builds the next
membership from the last, and any node may serve history. An older build drops what it does not know at each of those steps. Keeping
unknown bytes, as protobuf can, would keep the copies equal, but an older leader would still *ignore* a field that says who may vote.

So there is a **format level**, in the membership, raised by an operator, as with Kafka's metadata version or CockroachDB's cluster
version. It does not rise by itself when the last member is upgraded, because that is just when one may want to go back. A field that
matters names its level in the trailer, and a member that does not read that level refuses the whole value. The level is itself such a
field. So one check covers the state file, the entries, and every message with a membership in it, and safety does not rest on
`finish-upgrade` having asked everybody.

What I had wrong at first:

- **Refusing would have locked the routers out,** since a `View` holds the membership, and nobody can list the routers to ask their
  version. Those who store nothing now skip every field.
- **Unreadable meant damaged.** A state file that passed its checksum and failed to decode counted as lost, and the log was then cut.
  An entry was treated alike. An older build would have destroyed a newer folder. Both are errors now. The refusal changes no byte,
  unless the process stopped within the lease period before its state file took in the new level: then the level is found among the
  entries, after the watermark has been written again as at any start.
- **I meant log nodes to skip messages of unknown kinds,** since Paxos bears loss. But a skipped `Accept` is sent again for ever. New
  kinds wait for the level instead. Only questions and calls, which come from commands of any version, are refused one by one.

A new cluster starts at level 1 whatever its build, and `synod status` then advises finishing. That keeps founders of different
versions from starting with different logs.

## A second build

A cargo feature would have put `cfg` on fields and constructors all over the log, and its binary would overwrite the real one in
`target/release`; another profile would compile RocksDB again. `scripts/next-release` patches a copy of the sources instead, gives it
another version, and shares the compiled libraries. Nothing of it is in the real code, so no release can carry it. The price is a patch
that must follow the lines which it touches. The build took 35 s, and 4.7 minutes of CPU, on 32 busy cores. Without optimisation it
took 15 s, but I did not want a member so slow that its peers might call it sick.

The test finds the new fields in `Accept`, `Ack`, `View`, the state file and both engines' payloads, and finds them missing from the
older member's. The outcomes and manifests use the same codec, but the patch adds nothing to them.

Golden bytes for a hundred types, many of them private, would be a hundred hand-made values. So only one commit's messages have them.
For the rest a test parses the sources, and compares each definition with a recorded line. It cannot see a tuple that is built where it
is sent, or a change of meaning.

## From 5b3795b

Its rows, change records, certificates and log all differ, and nobody runs it with data that matters, so readers for all those would
be dead weight. `scripts/copy-rows` goes through SQL. `mariadb-dump` cannot, because the stand-in has no `SHOW CREATE TABLE`.

I ran it from a cluster of the real 5b3795b binary: 1,110,003 rows in 26 s on four busy cores, and the `mysql` client's output for every
table had the same MD5 on both. **That run showed a wrong answer.** Transaction 22-111009 was committed in the old cluster, and the new
one, which had an epoch 22 of its own, called it `aborted`. A client that believed this would pay twice. A warning in the runbook was not
good enough. `synod init --after` now founds the new cluster beyond the old one's epoch and position, as a restore does, and the script
refuses a cluster that does not answer `forgotten`. A second run from the real binary gave the same rows, and `forgotten`.

## MariaDB's minor releases

By hand, at 500 payments a second: three members went from 10.11.18 to 10.11.19 one at a time, with a primary of each version, and one
went back and forward again. All 20,000 payments were there, `synod verify` passed at each stage, and the longest gap was 79 ms.
`mariadb-upgrade` was not run. No test repeats this, since it needs two packages of the server, and no member was rebuilt from a donor of
the other version.

## Under faults

One run by hand on each engine, at 200 payments a second: log nodes and stores were killed, frozen or emptied, and came back as either release; a member was replaced
and one added by commands of the other release; and a member went back during `finish-upgrade`. No payment was lost, and `synod verify` passed. The older archiver
and binlog server followed throughout, and each release restored the archive. An older member that is added afterwards stops with the reason in its own
output, while `synod member add` says only that it does not answer.
