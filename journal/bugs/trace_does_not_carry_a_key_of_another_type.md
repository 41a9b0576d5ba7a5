# `trace()` did not carry a key to a side of another type

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** It found none of the rows without a partner if a `bigint` met a `numeric`, a `date` met a `timestamp`, or one side was computed. Nor did it carry a list of pairs.

**Cause.** `carry_keys` wanted two plain columns of one type.

**Fix.** It takes any two values that the join sets equal, without their widening casts, and makes the comparison anew for the other.

**Test.** `golden/trace_finds_dropped_partners.slt`.

**Cost.** A key that fails on some row is not carried, which the trace finds out by a first try.
