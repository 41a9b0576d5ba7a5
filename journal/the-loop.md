# The loop

## The problem

There was one profile, `release`. A change to `dataflow` took six minutes to reach the program, and no test ran with overflow checks or debug assertions.

## Why `dataflow` and `capture` were slow to build

Large async types were suspected. That was half right. `cargo --timings` showed that the time was the front end's, and not code generation: 93 s of `dataflow`'s 111, 60 of `capture`'s 74, and 49 of `load`'s 56
(the first incremental build, beside another build). So no setting of the optimiser could have helped.

`perf` on `rustc` had the trait solver at the top, confirming auto traits. `-Zself-profile` named the functions: every one was a method under `#[async_trait]`, at up to 2.8 s to check and as much again for its MIR.
Even a `resolve` of three lines took 1.3 s. The macro adds `where Self: 'async_trait` to each method. With lifetimes among its where-clauses the solver does not use what it has proved elsewhere,
so each such method proves again that the node, the cluster and every future below it are `Send`.

| `cargo check` of `dataflow`, on a busy machine | s |
|---|--:|
| As it was, not incremental, under the profiler | 63 |
| `unsafe impl Send` and `Sync` for the three structs that hold everything, likewise | 28 |
| No `#[async_trait]` on the methods that await much; incremental, after an edit of most of its files | 11 |

The second is unsafe and leaves the futures. The third was chosen. Traits that are never `dyn` return `impl Future + Send`, and their implementations are plain `async fn`. The others return a `BoxFuture`.
`cluster` keeps the macro, and may gain as much.

## The profile

`dev` is incremental, at `opt-level = 1` and without debug information. Dependencies are at 2, without assertions. Level 0 was not tried.
No test failed for an overflow or an assertion.

The fuzzer's seed 16 is near its 60 s even when optimised, and a cluster's slices took over seven minutes on this profile. So `make test` gives those the optimised program, as it does the promises and the scripts of `bugs/`.

## What cost more than it saved

- **Two sets of dependencies.** `cargo test --workspace --test it` left out `format`, whose tests had other names, and with it one dev-dependency. That changed the fingerprints of the macros' crates,
  and so built Arrow and DataFusion again: ten minutes and 1.3 GB for each checkout. `format`'s tests are now called `it` like the others. `cargo build` still has a set of its own.
- **An edit of `exact` is not quick.** Everything uses its types, so little of the incremental cache stays valid: 28 minutes of processor time to all the tests' programs.
- **The cache is large:** 7 GB for a checkout, and as much again whenever a crate gains a dependency. Deleting old products to make room broke three builds, since a product's age does not say whether it is in use.
- **Tests wait for the disk.** Beside six builds a capture of 500 rows took 41 s, and nine tests ran into their limits. `TMPDIR=/dev/shm` took the golden scripts from over ten minutes to under one.

## The replay

`replay` answers scenarios from a file that has a capture's declaration, polynomials and segments. A hook in the node that records a statement was weighed, and dropped: it would be code in the product
for a developer's sake. An example of `capture` reads a stopped node's folder instead. The replay runs each plan whole, where a node runs it for each shard, and it makes no level on demand.
So it times the evaluator over committed levels, and is no substitute for a figure from the wire.

## The comparison

`whatif-bench compare` gives two programs the same work. For the fuzzer's cases, comparing rows directly would report every answer that depends on the plan. So there PostgreSQL judges both, and a
change is a request on which only the earlier program agrees with it. A cost counts only above a floor, 50 terms or 100 ms, since processor time is counted in ticks of 10 ms.

Its first run held 0.6 to 4a2a38dc on 25 cases from seed 7100: 447 requests were compared, 12 were better and one worse. That one was seed 7118, which PostgreSQL fails too, and where both programs vary in which error they raise.

## Build times since

On 32 idle cores, with the dependencies built, the workspace takes about seven minutes in all of its three profiles side by side. From nothing, the optimised program took 504 s at 4a2a38dc and 377 s at cab2c435, once each.
An edit of `circuit` reaches its property test in 40 to 60 s, beside other work.

On twelve quiet cores with warm caches, **an edit of `provenance` reaches the built tests of the whole program in 16 s** (three times; it changed a private constant). An edit of `tables` that removed two methods took 43 s, once.
The aim was 90. Beside five other builds such edits take 5 to 20 minutes.

## The comparison against 0.5

It was **not** run before most of the large merges of 0.6. On dfe0f40d, with 50 cases of each shape from seed 84100 and on a busy machine, it compared 554 pieces. No answer had changed, nothing new was refused, 20 were better and two worse:

- Seed 84125 of `--wide` stores 76 terms where it stored none. Its `WHERE` has a comparison of constants that is false, and 0.5 dropped the whole query for it. Why the terms now stay was not looked into.
- Thirty requests of `move_listed_customers` took the node 300 ms for 50. They come straight after a capture, and the node's whole time is counted, so this is probably the building of circuits.

On 56f12cbb, from seed 84200, it compared 561. Again no answer had changed and nothing new was refused; 26 were better and two worse. Seed 84249 of `--generous --with-changes` stores 889 terms for 301, and `refund_listed_calls` took 570 ms for 210. Neither was looked into, so **the comparison fails on 0.6.**
