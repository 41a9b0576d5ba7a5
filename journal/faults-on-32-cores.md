# The faults that need more cores than CI has

CI has eight cores. With five at once on three cores, and an unoptimised program, 7 of the 57 scripts of `bugs/mended` that ran failed or were cut off on 0.6 itself, and half took 45 s or more.
So those that keep a cluster busy moved, unchanged, to `bugs/mended/clusters`, which `make long` runs. So did eight slices of the fuzzer: side by side on eight cores, each took minutes. The three builds alone take nearly half an hour there. **CI no longer holds any of these.**

**The question for one machine of 32 cores:** after this round's changes to commits, memory and the cold start, do those scripts still pass, and does a record of seven nodes under faults, which needs six cores of its own, keep every promise?
