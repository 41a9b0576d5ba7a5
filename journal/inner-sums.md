# Sums through inner sums, and a subquery's sums

## An inner sum that is only summed again

**The problem.** `chilling_bill` sums litres by creamery and hour, prices the hours, and sums again. A farm's factor is linear in the result, but the inner aggregate kept the terms apart by hour:
5.1 million for a scenario that needs one for each farm and quarter. Each shard also made all 140,000 hours.

| Option | |
|---|---|
| Cut both ways in each level, and take the fewer terms | The finest level gains no terms by it, and its residual narrows the inner sum by a cast. A coarser cut cannot tell that cast from a user's, which may fail. Not built. |
| Remove the inner aggregate before the first cut (`split/through.rs`) | Built. Stored captures keep their residuals, and their queries are bound as before. |

It is removed only if it is live, has a thousand groups, is not shared, and all joins above it are look-ups in smaller tables. The work above it is then done for each term, but a look-up costs less than a group.

At 15 million rows, the level for `dipsticks_are_checked` has 287,024 terms in place of 15 million. It is made on demand, and was not timed.
`a_wet_summer` still reads all terms. Its scan took 45 to 48 ms at 5 million rows before, and 94 to 132 ms at 15 million after, so it [gains little](cost-of-a-term.md).
The capture was not timed with an optimised program.

`hub_strain` is not of this kind, as was guessed: it also takes the `max` of its hours.

## A subquery's aggregates

`large_farms_get_silos` picks farms by `HAVING sum(litres) > n`, and summed all collections again for each `n`. An aggregate that no literal bears on is now a cached table (`ask/kept_aggregates.rs`),
named by its plan and the versions that it reads. The first request still scans. A test shows that the second does not; it was not timed.

Only aggregates over the capture's own tables are kept. A cached table goes with a capture's manifest, so one over another table would outlive that table's `PURGE`.
