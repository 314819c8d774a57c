# Libraries for HTTP, metrics, logs and plots

**The problem.** The HTTP server, the metrics, the log queue and the fault runs' plot were written by hand, and nobody had
[measured a reason](running-a-cluster.md). A reader has to check such code where they could trust a library, and a dashboard
would have had to grow on a parser of request lines. So each was rebuilt on the usual library, and kept if it did no harm.

| | library | lines before | after | verdict |
|---|---|--:|--:|---|
| HTTP (da2ee8e) | `axum`, `hyper` | 123 | 127 | taken, but for the accept loop |
| metrics (81a18cd) | `prometheus-client` | 291 | 271 | taken, but for the histogram |
| plot (764f3a9) | `plotters` | 141 | 103 | taken |
| log queue (fe8aa61) | `tracing-appender` | 129 | 133 | removed again (d56f99a) |

Lines exclude tests. **We expected them to halve, and they fell by a tenth.** Most of this code was our policy (bounds,
names, rotation), which no library has. What we gain is that no code of ours parses a stranger's HTTP, or writes SVG or
Prometheus's format.

## What it costs

| | before | after |
|---|--:|--:|
| `synod`, bytes | 29,758,304 | 30,657,280 |
| `synod-faults`, bytes | 6,305,512 | 6,468,504 |
| crates built for `synod`, and for `synod-faults` | 178, 113 | 198, 116 |
| clean build of the telemetry crate with all it needs, CPU seconds | 35 | 59 |
| clean build of `plotters`, CPU seconds | | 3 |
| an idle member: threads | 26 | 26 |
| wake-ups a second | 52.9 | 53.0 |
| private memory, KiB | 10,201 | 10,289 |
| resident pages of program files, KiB; members on one machine share them | 42,299 | 43,751 |

Each is one run, on a machine with a load average of 60 to 80. A member is a log node and a store. The idle figures are
the mean of three members over 30 s, after one scrape, with the old and the new cluster side by side.

## HTTP

`axum` rather than bare `hyper`, since the dashboard will want routes, extractors and streamed answers. `axum::serve`
accepts without limit, so the accept loop stays: 64 connections, of which the oldest gives way, 8 KiB, and 10 s. With 900
half-sent requests a log node went from 41 descriptors to 105, answered its health check, and was back at 41 after 10.5 s,
both before and after.

Two of `hyper`'s defaults differ from what we had: it buffers far more than 8 KiB, and drops a request whose sender has shut
down its own half. Each has a test now, as has the time limit, and each test fails without its setting. What is not HTTP gets
400, where it got 405. The 10 s cover a whole connection, so [the dashboard](dashboard.md) asks once a second, and does not stream.

## Metrics

The library's counter is the same atomic addition. Its gauge swaps where ours stored (7.8 ns against 0.7), but gauges are
set every 100 ms or when the log's state changes, not for each commit. Its histogram takes a mutex that a scrape takes too,
and records one value at a time. Instructions to record a batch's commit times, by callgrind on the two loops alone:

| transactions in the batch | ours | the library's |
|--:|--:|--:|
| 1 | 65 | 134 |
| 100 | 65 | 11,717 |

So the histogram stays ours, and the library encodes it. We also keep the map from names to metrics, because the library's
`Registry` shows a name twice if it is registered twice.

Scrapes of a log node, a store and a router have the same 301 lines as before, apart from their values and the spelling of
four bucket bounds. Those are now written as Go's client writes them: `5e-05` for `0.00005`, and `1.048576e+06` for
`1048576`. Prometheus 2 takes them for new series, once. No alert names a bound.

## The log queue stays ours

`tracing-appender` offers a bounded queue that drops lines, which is the easy sixth of the module. It rotates by time, not
size, and does not say in the log that lines were lost. Its only flush is to drop a guard, which fails us twice:

- It ends logging for good, and a store flushes in mid-life, before it discards unagreed transactions.
- If the queue is full it prints a complaint to standard output. With both outputs on one blocked pipe, as under a service
  manager, a small program that dropped the guard was still hanging when we ended it after 10 s. A process that has
  panicked would then live on, perhaps with the lease.

With the guard leaked and our own counting around it, the module was longer than before, and needed three more crates.

## The plot

Only the SVG backend is built, so no font or image library comes with it. `plotters` has no tooltips, so a band no longer
shows its fault's victims. A run prints those, and a failed run keeps them in `history.json`.
