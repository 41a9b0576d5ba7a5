# One arithmetic, exact and fast

**The problem.** An answer must equal PostgreSQL's, and DataFusion's arithmetic does not: it wraps, truncates
quotients and reads `0.9` as a float. Equal values are not enough either. PostgreSQL chooses a quotient's places from
those that its operands *show*, so `CASE WHEN c THEN price ELSE 0 END` has to remember a scale for each row. And a
scenario computes over millions of terms in milliseconds, so a big integer for each row is out.

**The shape.** `scalar` defines every function a row at a time, on big integers, and is the only place that raises
errors. `kernel` holds shortcuts, each of which may decline. Nothing has to be both fast and complete, and a kernel
can be wrong only by giving a wrong value, which a property test looks for.

Times below are nanoseconds a row for 4,096 rows, the best of 300 rounds, from
`cargo run --release -p exact --example kernels` at 3acd667, on a busy shared machine with AVX-512.

## Dividing integers as floats

Rounding is division by a power of ten, and x86 has no vector instruction that divides integers. Below 2^49 a float
quotient rounds to the exact answer (`kernel/divide.rs` has the argument). The alternative is still in the code, as
the path for larger numbers, so it was timed by setting `FLOAT_EXACT` to 0. That path widens to 128 bits and checks
each row, so a tuned 64-bit loop would do better than its column shows. The last column is the same code without
run-time choice of instructions.

| Expression | As floats | As integers | As floats, baseline x86-64 |
|---|---|---|---|
| `round(greatest(0, s - 600) * rate, 2)` | 1.4 | 14.2 | 4.3 |
| `id % 200` | 0.4 | 7.1 | 3.6 |
| `id / (s + 1)` | 1.2 | 7.5 | 4.1 |
| `date_trunc('month', t)::date` | 2.8 | 15.5 | 11.8 |
| `ceil(s / 60.0) * 60` | 0.9 | 47.6 | 5.4 |
| `s * rate * (1 - discount)` (no division) | 1.1 | 1.0 | 1.5 |

`s / 60.0` alone costs 35, since each row gets its own 16 or 20 places in 128 bits. The plan was to tabulate it over
the range of `s`, but that range (7,200) is wider than a batch. Instead a rounding of a quotient is computed in one
step, which for small dividends provably equals PostgreSQL's two. The 47.6 above is the cost without that step.

## A scale for each row

A `numeric` column is digits at one common scale, and a second column of places. Both use the same integer kernels,
and for decimals the second is a constant. `CASE WHEN c THEN rate ELSE 0 END` costs 1.1, and
`least(1, d + 0.25)::numeric(4,3)` 1.5. In Arrow such values are 12-byte keys that sort as numbers (8 to write, 9 to read).

## Smaller choices

- **Summing a batch in 64 bits** before adding to the 128-bit totals took 200 groups from 1.39 to 0.93 (3acd667).
- **Text functions** go row by row through `Value`: `upper` cost 105. Computing once for each distinct text of a
  batch made it 4 where there are three texts, and `LIKE` 4 from 19 (3acd667). Columns of many texts still pay in full.
- **A wrong guess:** that `CASE` was slow because it copies one branch and then overwrites it. A one-pass loop with
  `unsafe` measured 1.13 against 1.06, and was dropped without being committed.
- **A call costs about 350 ns** whatever its rows (measured at 64 rows; the profile is flat, mostly moves and
  reference counts). So batches of 1,024 rows cost nearly twice as much a row as those of 4,096.

## What the tests found

Against PostgreSQL 15, the first run found one difference: `'1:75'::interval` was accepted. A search of 50,000 random
expressions on 12 rows each (`EXACT_ROUNDS=250`) found two more kinds. `'40000.5'::smallint` is an overflow there and
not bad syntax, which is fixed. The other remains: PostgreSQL does not fold *stable* functions such as `to_char` while
planning, and we do, so beside a constant `to_char(d, '')`, which is NULL, it can raise an error that we skip.
300,000 random expressions found no difference between kernels and rows.

## Known departures

- Timestamps end in 294246, not 294276, because we count microseconds from 1970.
- A numeric or a timestamp that is NaN or infinite is refused.
- Sums and products do not overflow at 131,072 digits.
- `interval * n` uses floats, in the same steps as PostgreSQL.
