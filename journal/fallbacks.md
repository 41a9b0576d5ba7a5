# No silent fallback

## The problem

Some twenty files decided what to do after an error, each with its own list of codes, and six places read the message. A sweep turned any internal error into asking its points one by one, and
the way for a few keys dropped every error. The evaluator is about to be replaced, and one that always failed would have passed every test of answers: the plain scan stands behind it.

## What was built

- `Error::cause` gives one of about twenty causes. Most follow from the code. The others are in a field, which travels with the error.
- `Fallback::answers` is one exhaustive match, from causes to the fallbacks that are for them. None is for a bug.
- Each fallback is counted and logged.

Three places still read a text, since it is all that they get: DataFusion's refusals of memory and of spill room, the reason that the catalog keeps for a failed write, and the node's name in a shuffle's `53100`.

The lists differed in small ways, and were kept as they were, but for one: a cached level that does not fit is now given up where it is made, and not by its caller.

## How a test knows

| Option | Why not, or why |
|---|---|
| A setting that forbids fallbacks | It would have to reach other nodes and background work, and tests would then not run what users run. |
| Read the metric | It needs the HTTP port, and dies with a node that a test kills. |
| **Read the log when the service is dropped** | Chosen. It needs no line in a test, and covers killed nodes. |

To fail on every fallback proved useless. One run of the program's 554 tests took 37,000, and most are how plans are chosen: a level is tried, and declines when it has too many terms.

| In that run | Taken | By services |
|---|--:|--:|
| The table executor, for want of memory | 31,096 | 51 |
| A level not kept or not cached | 3,480 | 158 |
| A refresh afresh, or one table again | 1,192 | 118 |
| Gates | 409 | 13 |
| Point by point | 287 | 44 |
| **The plain residual, which then gave an answer** | 55 | 5 |

So tests watch the last and the first, and anything after a bug. The plain residual is counted only if it answers: when it confirms the evaluator's error, nothing was hidden.
Two tests expect it. The fuzzer took it for about one scenario in 600, and fails at one in a hundred. Sweeps that go point by point are counted and not watched; `explore`'s tests assert the shared pass themselves.

`Fallback::retry` was first given an async closure. The compiler could then not prove its callers `Send` ("not general enough"), so it takes a function that returns a future. The one caller that must
change its definition between the attempts asks `follows` instead.

## Planted faults

Every circuit was made to fail as it began an answer, with `WI900`. No client sees that error: the plain residual answers, rightly.

| Check | Outcome |
|---|---|
| The tutorial, and two tests of `provisioning.rs` | Their answers held, and each failed with "the nodes have fallen back". |
| The fuzzer, seeds 1 to 8 | No difference in 160 scenarios. It failed with "too many scenarios were answered without the evaluator". |
| The fuzzer, seeds 1 to 3 | **Passed,** with 32 fallbacks in 60 scenarios. Any campaign is allowed 40. |
| `circuits.rs` and `evaluator.rs` | 15 of 17 failed, since they demand that circuits answer. |
| The golden scripts | **Passed.** They logged no such fallback, so they are no test of circuits. |

With `XX000` in its place nothing fell back, and the fuzzer stopped at the error.
