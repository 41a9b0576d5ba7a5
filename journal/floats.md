# Floats under `round`

**The problem.** A charge such as `round((fee + seconds / 60.0 * rate * 60) * (1 - discount), 2)` has thirty digits on the way to a result of
four. `exact` computed it one function at a time in 128 bits, which no processor does in vectors.

## Compiling was tried, and lost

The trial is `journal/cranelift` at 49c8eaa. It computes that charge for 15 million calls in three ways. Times are ns a term on a Zen 5,
with AVX-512 / with AVX2, the least of 21 passes. The narrow integers leave out the division, which they cannot hold.

| Arithmetic | Order of terms | Interpreter | Cranelift | rustc, one loop |
|---|---|--:|--:|--:|
| 128 bits | as loaded | 5.3 / 5.2 | 4.5 / 4.6 | 5.2 / 4.0 |
| | in runs | 4.9 / 4.8 | 4.4 / 4.3 | 3.7 / 3.8 |
| 32 and 64 bits | as loaded | 0.93 / 1.07 | 1.9 / 1.8 | 0.81 / 0.90 |
| | in runs | 0.41 / 0.52 | 2.1 / 1.9 | 0.63 / 0.78 |
| Floats, exact in doubt | as loaded | 1.10 / 1.28 | 1.5 / 1.6 | 1.00 / 1.25 |
| | in runs | 0.57 / 0.90 | 1.2 / 1.0 | 0.66 / 0.87 |

Cranelift compiles in 0.4 to 0.8 ms, which is no obstacle. But it does not vectorise, and its vectors have 128 bits.
The arithmetic is worth 4× to 12×, and compiling it an eighth at best. So we interpret.

## The choice

`exact::fused` (62aef63) turns an expression into a few steps over tiles of 64-bit floats. It carries each value's range and a bound on its
error, which `fused/bounded.rs` proves. A row that lies within that bound of a tie is computed again by the ordinary kernels, so no digit
depends on floats. `exact/tests/it/ties.rs` aims at such rows. [runs.md](runs.md#what-it-gains-the-tariffs) has the effect on scenarios.

**There are no kernels for narrow integers.** In the table they are quicker than floats by 1.2× to 1.7×, but they need a set of kernels
for each width, and floats are still needed for quotients. A float holds every integer below 2^51 exactly, so one set serves both.
We did not build the other. [kernels.md](kernels.md) shows that look-ups cost more than the arithmetic, at any width.
