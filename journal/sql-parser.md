# A hand-written parser

**Problem.** The main job arrives as text: five statements a payment, 100,000 payments a second or more, with
different literals each time. The budget for a whole commit, over six processes, is about 115 µs of CPU. And
it must be fast for any statement of the subset, not just for the benchmark's.

**Options.**

1. `sqlparser` 0.62 for every statement, lowered to our own types.
2. `sqlparser` behind a cache keyed by the statement with its literals taken out. Reasoned about, not built. Every
   statement still has to be cut into tokens and hashed; with that crate's tokenizer, measured below, this alone
   costs more than option 3. With a tokenizer of our own we would have written half a parser, and would still have a
   cache to bound, and misses for every new length of an `IN` or `VALUES` list.
3. A recursive-descent parser for the subset that borrows from the query's bytes (d7a7abc).

I wrote option 3 first, expecting it to win, and measured afterwards with a throwaway program: µs a query, range
of three rounds, one core of a shared 32-core VM, jemalloc, parsing only.

| query | ours | `sqlparser` | its tokenizer alone |
|---|--:|--:|--:|
| the transfer: `BEGIN`, 2 `UPDATE`, `INSERT`, `COMMIT` | 2.7-3.1 | 20.8-22.8 | 8.7-9.8 |
| `SELECT` with a prefix, a range, `IN`, `ORDER BY`, `LIMIT` | 1.9-2.0 | 15.5-16.1 | 5.3-5.4 |
| `INSERT` of three rows with decimals | 1.9-2.0 | 12.4-14.9 | 4.5-5.5 |

So the transfer costs 0.6 µs a statement, but I had hoped for 1 µs for *any* statement, and the longer ones take 2.
The tree still allocates a box for each operator; an arena would be the next step, if a profile ever asks.

**Speed was not the only reason.** A general parser accepts thousands of clauses, and each one that the lowering
forgets to refuse is silently ignored: `ON DUPLICATE KEY`, `SKIP LOCKED`, `UNSIGNED`. Ours cannot produce what
the executor does not carry out. It also takes bytes, where `sqlparser` needs UTF-8 and drivers put raw blobs in
string literals. The price is that 1235 against 1064 is a guess from the token at which parsing stopped.

**Depth.** Bounding the parser's recursion is not enough: `1+1+1+...` is parsed by a loop but makes a deep tree, which
evaluating and even dropping recurse through. Each node carries its height instead (128 at most), and `AND`, `OR`
and `IN` are flat lists, so that generated queries with thousands of terms still work.

**No plan cache, at first.** A prepared statement keeps its tree and is bound again at each execution, with its parameters as
constants. One path serves text and prepared statements, types follow the parameters, and a schema change
invalidates nothing. That was not measured against a cache. When it was, the cache won: see [sql-cpu.md](sql-cpu.md).
