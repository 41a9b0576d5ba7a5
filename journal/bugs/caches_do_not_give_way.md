# On a node with little memory, a lone statement can be refused for what caches hold

State: open
Class: refused
Found by: a tester, with `--memory-mib 256`

**How it shows.** After some twenty captures, `CREATE CAPTURE` or a scenario gets `53200` and blames other statements, though none runs. It showed in one of three runs. A higher limit was not tried.

**Likely cause.** Cached levels and open terms keep within their quotas, but are not dropped when a statement lacks memory.

**Fix.** None yet. Empty them before a lone statement is refused.

**Test.** None.
