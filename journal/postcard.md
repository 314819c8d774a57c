# Why messages and stored values are postcard

This was written after the fact. Postcard was in the very first commit (1d97195), with no reason recorded and no
comparison made. The comparison came much later, and is in [upgrades](upgrades.md#the-encoding).

**The problem.** The log's messages and stored values are some hundred Rust types, and both ends are always our own code.
They should be small, cheap to encode, and defined in one place. Transactions are not the issue: a batch is one string of
bytes to any encoding, and [change records](change-records.md) have a format of their own.

**What postcard gives.** A `derive` on the type is the whole definition, with no schema and no generated copy to convert
from. Integers are varints, which suits messages that are mostly positions and epochs. It writes no names, tags or
lengths of structs. In the later comparison (ef31d78) it was the smallest and the cheapest for each of five messages:

| bytes / instructions to encode and decode | `Accept`, with a batch of 800 bytes | `Ack` |
|---|--:|--:|
| postcard | 910 / 4,124 | 73 / 2,643 |
| CBOR arrays | 944 / 8,450 | 101 / 5,933 |
| protobuf | 958 / 10,159 | 100 / 5,691 |
| MessagePack with names | 1,241 / 15,602 | 348 / 11,490 |

That lead matters little, since it is paid for each batch and not for each payment.

**What we overlooked.** Without tags a reader cannot skip a field that it does not know. Every new field needed a new
version, and a build read only one, so no rolling upgrade could cross a change of format. Protobuf or CBOR would have had
that from the start. We mended it with a trailer of our own (e03339f), and a test that fails when a released layout changes.
The other price remains: an engine in another language cannot generate its side of the protocol from a schema.
