# The faults that need more cores than CI has

CI has eight cores. With five at once on three cores, and an unoptimised program, 7 of the 57 scripts of `bugs/mended` that ran failed or were cut off on 0.6 itself, and half took 45 s or more.
So those that keep a cluster busy moved, unchanged, to `bugs/mended/clusters`, which `make long` runs. So did eight slices of the fuzzer: side by side on eight cores, each took minutes. The three builds alone take nearly half an hour there. **CI no longer holds any of these.**

**The question for one machine of 32 cores:** after this round's changes to commits, memory and the cold start, do those scripts and slices still pass, and does a record of seven nodes under faults, which needs six cores of its own, keep every promise?

## The answer, on acc4744c

- All 42 scripts of `bugs/mended/clusters` passed, as did the three of `bugs/checks` about Parquet's and JSON's memory.
- A record of seven nodes for 240 s, with seed 100534, lost nothing and had no wrong answer. A schedule [ignored a linked table](bugs/schedule_ignores_a_table_that_a_foreign_key_pins.md), which is known.
  On a crowded machine [one timeout came late](bugs/timeout_comes_late_at_a_commit_while_two_nodes_are_down.md); the same seed on a quiet one did not repeat that. Its judge caught 54 of 54 planted faults.
- The testers' own scripts for 91 bugs of this round are gone. Of 329 for earlier rounds, 324 were gone at once. Two lacked a Python package, and passed with it. One about sweeps was refused on crowded cores, and passed alone.
  One restarts three nodes without the recovery that they have needed since 0.6, and its copy here passed. One needs a browser, and did not run.
- The fuzzer's eight slices, 1,666 cases, had no difference. Seven ran on the optimised program of acc4744c, which lacks the later fixes of the binder.
