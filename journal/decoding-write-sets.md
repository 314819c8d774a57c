# Decoding MariaDB's write sets

On MariaDB a transaction in the log is the server's own binlog events behind a 16-byte header. Replicas never parse them.
`synod tail` must, and it must print the same lines as for the stand-in, from the record alone: it may start anywhere, and the
table may have been altered or dropped since.

## Column names cost 15%

A table map event always has the columns' types. The rest depends on `binlog_row_metadata`. These are the bytes of table maps and
rows for one payment (two updates and an insert, `binlog_row_image = MINIMAL`), read from a real server's binlog:

| `binlog_row_metadata` | with a memo of 200 bytes | what a reader has |
|---|--:|---|
| `NO_LOG`, the default | 509 | no signedness: an unsigned 255 prints as -1 |
| `MINIMAL` | 521 | right values, in columns named `@1`, `@2`; no key |
| `FULL` | 585 | names, the primary key, and the labels of `ENUM` and `SET` |

We use `FULL`. The other way to get names is to replay every schema change in the reader, as Debezium does. That needs a parser
for MariaDB's DDL and a history that is never trimmed, to save 76 bytes. The decoder reads all three.

## Why not `mysql_common`

It was the first choice, since the tests already depend on it. Reading version 0.37 beside the server's source showed that it would
have to be corrected from outside in too many places. It does not know MariaDB's two `COMPRESSED` column types, which make every
later column of the table unreadable. It prints the year 0 as 1900. It leaves timestamps as seconds, and sets and enumerations as
numbers. And its binlog feature brings in zstd, a C library, for an event that MariaDB never writes. It was not run.

The decoder is about 550 lines without `unsafe`. Its test decodes a binlog that a real server wrote for every column type at its
limits, and then each of some 12,000 corruptions of that file, none of which may panic.

## What surprised us

A write set can hold rows that were rolled back. The server normally cuts them out at `ROLLBACK TO SAVEPOINT`, but once the
transaction has created a temporary table it logs the rows and the rollback instead. The decoder therefore follows savepoints.

## What it cannot tell

`UUID` and `INET6` are logged exactly like `BINARY(16)`, so they print as hex. Text in character sets other than UTF-8, ASCII and
Latin-1 prints as hex with its collation's number. The time formats of before MariaDB 10.1 give an error, because a table map does
not say how long they are.
