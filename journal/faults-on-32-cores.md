# The faults that need more cores than CI has

CI has eight cores. With five at once on three cores, and an unoptimised program, 7 of the 57 scripts of `bugs/mended` that ran failed or were cut off on 0.6 itself, and half took 45 s or more.
So those that keep a cluster busy moved, unchanged, to `bugs/mended/clusters`, which `make long` runs. **CI no longer holds them.**

**The question for one machine of 32 cores:** after this round's changes to commits, memory and the cold start, do those scripts still pass, and does a record of seven nodes under faults, which needs six cores of its own, keep every promise?
