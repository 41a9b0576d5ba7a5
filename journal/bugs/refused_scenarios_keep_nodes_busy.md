# Refused scenarios kept the nodes busy

State: mended
Class: crash
Found by: a tester (a model) of overload

**How it showed.** Sixty analysts sent scans of many shapes for five seconds, and most got `53000`. With no client left, the nodes then used several times the processor time of the flood.

**Cause.** A level or a baseline was ordered when its scenario was dropped, however that had ended. Only five minutes each bounded the line for long passes.

**Fix.** They are ordered with the first rows of an answer (`Wanted::begin_with`). At most four levels that nobody awaits were then in line for a long pass. A further one is
given up, and the next scenario of its shape orders it again.

The gate replaced that bound by a wait of at most 20 s, and the script showed again: 38.8 s of processor time after a flood of 15.1 s, where 0.5 took 2.3 after 9.0.
No scenario was refused any more, so all ordered their levels. The line is back, with eight places, and gives 11.2 s after 11.8 on an unoptimised build. Each figure is of one run, on three cores.

**Test.** `level_cache::a_scenario_that_gets_no_answer_orders_no_level`. The bound on the line has no test of its own.

**Cost.** A scenario that always passes its timeout no longer gets a level. Many new shapes at once get theirs over several rounds.
