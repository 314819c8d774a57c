# The promises at bc67e875

An independent test played the whole deck of tests/outside on each engine, with two full members and a log-only one.

| Engine | Seed | Faults | Acknowledged writes |
|---|--:|--:|--:|
| Row store (R) | 9111 | 70 | 100,244 |
| MariaDB (M) | 9107 | 84 | 48,026 |
| PostgreSQL (P) | 9109 | 74 | 113,024 |

No acknowledged commit was lost, no refused write applied, and no unchosen row read. The members always ended equal. Beside known issues, these runs and some shorter ones found:

1. `postgres-unclear-payment-commits-after-its-lookup.py`
2. `late-answers-make-two-members-pass-as-primary.py`
3. `deadlocked-function-reads-unclear.py`
4. `postgres-declined-payment-reads-unclear.py`
5. `consistent-snapshot-stops-all-writes.py`
6. `id-in-a-variable-makes-a-payment-read-aborted.py`
7. A failover to a PostgreSQL member with syncs of 400 ms took 14.9 s, 18.6 s, and twice over 30 s. At 97bbc832 it took 12.1 to 23.0 s. In the longest, the store gave up after five lease periods and started over.
   `tests/outside/run SYNOD --engine postgres --log-only 1 --lease 2 --faults slow-follower-and-kill --seconds 50 --without backup --out NEW` shows it.

97bbc832 did not show the first, third, fourth and fifth. Once, on PostgreSQL, status was healthy 5.5 s after the last commit, which nobody has traced.

## Verdicts

The counts are cases in the three decks. "Held" speaks only for the requests that were sent.

| Promise | Verdict | R | M | P | |
|---|---|--:|--:|--:|---|
| B1 | held | 231708 | 93530 | 236254 |  |
| B2 | held | 131578 | 47506 | 123452 |  |
| B3 | **BROKEN** | 62209 | broken | 36790 | only status's dispute after a void change; final rows were equal |
| B4 | held | 335711 | 150547 | 331302 |  |
| B5 | held | 245755 | 369959 | 423653 |  |
| B6 | held | 364514 | 417257 | 470150 |  |
| B7 | held | 986415 | 1198487 | 1445715 |  |
| B8 | held | 491187 | 739651 | 847307 |  |
| B9 | held | 366679 | 320828 | 648634 |  |
| B10 | **BROKEN** | 505626 | 474658 | 556510 | known: as D7 on M, and the primary's position on P |
| B11 | held | 108979 | 129233 | 155006 |  |
| B12 | held | 31680 | 45202 | 38279 |  |
| B13 | **BROKEN** | 35 | broken | broken |  |
| B14 | **BROKEN** | 34 | broken | broken |  |
| B15 | **BROKEN** | 82237 | broken | broken | finds 1, 3, 4, 6 |
| B16 | held | 71 | 85 | 75 |  |
| B17 | **BROKEN** | 59 | 81 | broken | find 7 |
| B18 | held | 3459 | 3597 | 5603 |  |
| D1 | held | 356272 | 244346 | 375823 |  |
| D2 | held | 10929 |  | 5710 |  |
| D3 | held | 109096 | 36462 | 91989 |  |
| D5 | **BROKEN** | 575458 | broken | 959770 |  |
| D6 | **BROKEN** | 190253 | broken | 233155 |  |
| D7 | **BROKEN** | 361374 | 327335 | 413309 | known, in a run of the second checker on M |
| D8 | held | 311897 | 374614 | 397309 |  |
| D10 | held | 266175 | 116052 | 287297 |  |
| D11 | held | 5602 | 2066 | 706 |  |
| D12 | held | 919 | 456 | 708 |  |
| D13 | held | 289 | 75 | 264 |  |
| D14 | held |  | 2158 | 5641 |  |
| D15 | **BROKEN** |  | 136580 | 160295 | known 1146 after an aborted call |
| D16 | held | 110446 | 62590 | 123834 |  |
| D17 | held | 2 |  |  |  |
| D18 | held | 163923 | 25694 | 19293 |  |
| D19 | held |  | 12 |  |  |
| D20 | held | 38657 | 31622 | 38979 |  |
| D21 | held | 90 | 7 | 64 |  |
| D22 | **BROKEN** | 82235 | broken | broken | finds 3, 4 |
| D23 | **BROKEN** | 221979 | 119582 | 240324 | find 6 |
| D24 | **BROKEN** | 465 | 1088 | 606 | find 1 |
| D25 | held |  | 16536 | 32367 |  |
| D26 | held |  | 26 |  |  |
| D28 | **BROKEN** | 111305 | 168407 | broken | find 5; known 1146 and I/O errors |
| D29 | held | 36 | 42 | 39 |  |
| D30 | held | 269 | 1002 | 1675 |  |
| D31 | held | 2812 | 5720 | 2694 |  |
| D32 | **BROKEN** |  |  |  | known: 1290 for FOR UPDATE names no primary |
| D33 | held | 245593 | 369825 | 423653 |  |
| D34 | held | 131554 | 47478 | 123426 |  |
| D35 | held | 71 | 85 | 75 |  |
| D36 | held | 2 | 2 | 3 |  |
| D37 | **BROKEN** | 485 | broken | 818 |  |
| D38 | held | 131554 | 47478 | 123426 |  |
| D39 | held | 5 | 4 | 3 |  |
| D40 | **BROKEN** |  |  |  | find 7; M known |
| D43 | held | 1 | 1 | 2 |  |
| D45 | held | 11 | 7 | 10 |  |
| D46 | held | 1 | 1 | 1 |  |
| D47 | held | 131556 | 47480 | 123430 |  |
| D53 | **BROKEN** | 19 | broken | broken | find 5; once on P, cause not known |
| D54 | **BROKEN** | 4056 | 10193 | broken | finds 2, 7 |
| D55 | held | 1 | 1 | 1 |  |
| D60 | held | 7 | 11 | 11 |  |
| D64 | held | 7 | 11 | 11 |  |
| D66 | held |  | 369829 |  |  |
| D70 | held | 6 | 4 | 6 |  |
| D72 | held | 2 | 8 | 1 |  |
| D94 | held |  | 26 |  |  |
| D95 | **BROKEN** | 110059 | broken | 153344 |  |
| D96 | held |  | 78155 |  |  |
| D102 | held |  | 2 | 2 |  |
| D103 | held |  |  | 7414 |  |
| D113 | held |  | 8 |  |  |
| D114 | held |  | 15 |  |  |
| D115 | held |  | 39139 |  |  |
| D117 | held |  |  | 54011 |  |
| D125 | held |  |  | 116973 |  |
| D136 | held | 118014 | 130629 | 148110 |  |
| D137 | held | 8813 |  |  |  |
| D138 | held | 1950 |  |  |  |
| D141 | held | 6785 | 7752 |  |  |
| D144 | held |  | 1932 | 1464 |  |
| D162 | **BROKEN** | 32050 | 28106 | 46803 | finds 3, 4 |
| D184 | **BROKEN** |  |  |  | find 5 |
| D247 | **BROKEN** |  |  |  | these finds |
| B19, D4, D9, D27, D41, D42, D44, D48, D49, D50, D51, D52, D56, D57, D58, D59, D61, D62, D63, D65, D67, D68, D69, D71, D73, D74, D75, D76, D77, D78, D79, D80, D81, D82, D83, D84, D85, D86, D87, D88, D89, D90, D91, D92, D93, D97, D98, D99, D100, D101, D104, D105, D106, D107, D108, D109, D110, D111, D112, D116, D118, D119, D120, D121, D122, D123, D124, D126, D127, D128, D129, D130, D131, D132, D133, D134, D135, D139, D140, D142, D143, D145, D146, D147, D148, D149, D150, D151, D152, D153, D154, D155, D156, D157, D158, D159, D160, D161, D163, D164, D165, D166, D167, D168, D169, D170, D171, D172, D173, D174, D175, D176, D177, D178, D179, D180, D181, D182, D183, D185, D186, D187, D188, D189, D190, D191, D192, D193, D194, D195, D196, D197, D198, D199, D200, D201, D202, D203, D204, D205, D206, D207, D208, D209, D210, D211, D212, D213, D214, D215, D216, D217, D218, D219, D220, D221, D222, D223, D224, D225, D226, D227, D228, D229, D230, D231, D232, D233, D234, D235, D236, D237, D238, D239, D240, D241, D242, D243, D244, D245, D246 | not checked | | | | |
