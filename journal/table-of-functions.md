# One table of functions

## The problem

What the optimiser believes of a function was in four matches, each with a catch-all: a new one was strict, never NULL by itself, and unable to fail. JSON's `->` and an array's subscript give NULL for
values that are not, `array_append` is not strict, and most of them can fail.

## The choice

A trait for each function, as in DataFusion, would spread 100 functions over as many blocks, and a plan's `Function` has to stay an enum to be stored. So it is a macro with a line for each variant, which makes one match
without a catch-all. NULLs have six cases in place of two flags. A function that fails only for some constants or types names a test in `function/failure.rs`.

Overloads are still resolved in `signature.rs`, whose catch-all refuses the call, and so is safe. Whether a call is stable is still in `simplify.rs`, and a new function is taken to be immutable there.

## The test

`exact/tests/it/functions.rs` finds each function's signatures by trying all types, so a new row is tested without a line for it. Arguments are NULLs, the ends of their types, units and patterns, each as a constant or a column.
PostgreSQL's outcome and ours must both fit the row, and the type must be PostgreSQL's. It found no wrong row in 4,000 calls of each function (`EXACT_ROUNDS=500`).
It does not draw the first days of 4714 BC, where `date_trunc` and zones can fail against their rows.

**A planted fault.** With `chr`'s row changed from `May` to `No`, `every_row_holds` failed in its usual rounds: "the table says that it cannot fail", for `chr(-32768)`.
