# Serving clients

## Our own loop over pgwire's messages

**The problem.** While a statement runs, its connection has to pass on notices and see the client leave, since a
forgotten scan is work on every node. And a scenario takes well under a millisecond, so the protocol must cost much
less.

`pgwire` has message codecs, and above them a server loop with handler traits. Only the codecs and SCRAM are used; the
other way was not built, so there are no figures for it. Reading the codecs found two things that had to be dealt with
before they see a message: they accept up to 1 GiB, and they replace invalid UTF-8 in a statement without a word.

**Measured**, shortly before 54f6bf0: Larkspur's `revenue` at 15 million calls, the node on one core of a busy machine,
`pgbench -n -t 2000` with one client, one run each. CPU is the node's, from `schedstat`.

| Statement | Protocol | Wait, ms | CPU, µs | Wait without the audit log | CPU without |
|---|---|---|---|---|---|
| A price cut, 227 rows | simple | 0.69 | 618 | 0.66 | 583 |
| | extended | 0.66 | 588 | 0.66 | 580 |
| | prepared | 0.64 | 554 | 0.59 | 525 |
| `SHOW timezone` | simple | 0.10 | 50 | 0.04 | 20 |
| | extended | 0.08 | 48 | 0.05 | 24 |
| | prepared | 0.07 | 38 | 0.04 | 18 |

So a round trip costs about 20 µs, and its line in the log 20 to 30 more. That is 5% of the cheapest scenario, so the log
is on by default, and is written before the reply rather than by a thread that could lose it. The extended protocol costs
no more than the simple one, because an unnamed statement is checked only when it runs (`extended.rs`).

**How it is tested.** The same bytes go to a node and to PostgreSQL, and the replies must be equal, but for the wording of
errors. That found one difference: we reported a changed setting before `CommandComplete`, and PostgreSQL after.

**A cancel is the engine's to decide.** The first plan was to drop the statement's future. But an error promises that a
write has no effect, and a future can be dropped in the middle of its commit. So a cancel request only raises a flag,
which the engine ignores once a commit has begun. Futures are dropped only when nobody is left to be told.

**The limit on a statement was guessed wrong.** It began at 8 MiB, on the guess that a syntax tree is a hundred times its
text. An `INSERT` of 7.7 MB did take 790 MB, but `1 IN (1,1,1,…)` of 8 MB took 2.1 GB. Worse, only the message was
rationed, so prepared statements could pile up trees without bound. A first fix (046b326, f2ea50c) lowered the limit to
2 MiB and capped the trees that a node keeps. But messages and trees still shared one ration, so a client that stalled in
the middle of a long message would have held up all others. Now each has its own: a tree holds its share
for as long as it lives, and prepared statements are kept as text, with only the latest one's tree.

## pg_catalog

At first this was `datafusion-pg-catalog`, with corrections. [clients.md](clients.md) tells why it no longer is.

Captures are listed as tables, with the comment `capture`. "Materialized view" is nearer the truth, but `\dt` leaves
those out, as do tools that ask for tables.

## Hostile input

`hostile.rs` mutates statements, messages and `COPY` data. At 30,000 cases each (`WHATIF_FUZZ_CASES`) no node crashed and
none gave an internal error, nor in 20,000 more statements and message sequences at 72ba40b. Its one finding came at seed 268 of the first run: a mistake of ours in setting up
`pg_catalog`, which the client tests showed too.
