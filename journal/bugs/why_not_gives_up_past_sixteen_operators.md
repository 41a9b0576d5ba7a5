# Where over 16 operators can affect a row, `WHY NOT` may stop early or give `53400`

State: open
Class: refused
Found by: TPC-DS, and the fuzzer

**How it showed.** A total needs any 15 of 30 filters relaxed, and no explanation is found. A large query's question can also [take over half a minute](../why-not.md), and a subquery that is repeated as a key is refused. The exception (E16) was written down after such runs.

**Cause.** Sets of operators are tried by size, and the search stops after some seconds' work.

**Fix.** None can list every least set quickly, since there may be exponentially many. It could often find one, by starting from all and taking some away.

**Way round.** Pin conditions with `EXCEPT`.

**Test.** `bugs/long/refused/why_not_gives_up_past_sixteen_operators.py`.

**Cost.** None.
