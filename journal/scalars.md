# Powers, floats, time and patterns

## Powers and logarithms of numerics

PostgreSQL chooses a result's places from a float's estimate of its size, and `exact/src/power.rs` has to choose the same.
63,000 random calls of `sqrt`, `exp`, `ln`, `log` and `power`, and 15,552 powers of round numbers, gave PostgreSQL 15's text.
They are computed in big integers, so a batch computes each distinct argument once.

## Floats

Version 0.1 refused them, since a sum of floats depends on the order of its rows. Nothing else about them does, and
refusing them also refused `power(2, n)`, `date_part`, `percent_rank() * 100` and a bound Python `float`.

0 equals -0, and NaN equals NaN. The system already had values that are equal and not the same (1.0 and 1.00), and joins, groups,
sorts and domains ask `Type::has_synonyms`. So floats became one more such type, and no executor changed. The rules that multiply a sum out
ask for a number, which a float is not, so a float expression is never rearranged. There are no kernels for them.

`exp`, `ln` and `power` of floats are the C library's, as in PostgreSQL. Nodes with different libraries could differ in the last bit.

## The present

The binder turns `now()` into a literal. So a capture's terms, its plan for reruns and its `relaxed_sql` all hold the same time,
and nothing after the binder knows of clocks.

## Time zones

`chrono-tz` was in the program already, through Arrow. It spells out changes of clocks only to 2099, so a later year is read as
one whose weekdays fall alike. Its database is that of the build, and PostgreSQL's that of its machine; they can differ where a country has just changed its rules.

## Regular expressions

A backtracking engine could not be stopped inside a match, so `regex-automata` runs them in linear time, and back references
and lookarounds are refused. The hard part is that PostgreSQL takes the longest match and the engine the first: `a|ab` finds `ab` in
one and `a` in the other. A second, anchored search finds the longest end. For groups there is no such trick. But in a sequence of
repeated single characters, the greater of two valid sets of boundaries is valid too, so there is one greatest, and both rules find it.
Groups are read from those patterns only.
