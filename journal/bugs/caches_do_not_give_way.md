# On a node with little memory, a lone statement could be refused for what caches held

State: mended
Class: refused
Found by: a tester, with `--memory-mib 256`

**How it showed.** After some twenty captures, `CREATE CAPTURE` or a scenario got `53200` and blamed other statements, though none ran. It showed in one of three runs. A higher limit was not tried.

**Likely cause.** Cached levels and open terms kept within their quotas, but were not dropped when a statement lacked memory.

**Fix.** They give way before any statement is stopped (`scheduler/src/memory.rs`).

**Test.** That file's unit test. The tester's own run was not repeated.
