# A scenario's date parameter was a day early, if it also met a `timestamptz`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Through asyncpg in Berlin, `joined >= $1` also took the day before, if another statement had `started_at >= $1`. No release had this.

**Cause.** [A fix](binary_parameter_takes_one_type_for_a_whole_scenario.md) described it as `timestamptz`, so the driver sent its own midnight, and the day was taken in UTC.

**Fix.** A parameter that is first a `date` or a `timestamp` is described without a zone. One that is first a `timestamptz` is that in all statements, as in 0.4.

**Test.** `parameters::each_statement_of_a_scenario_reads_a_binary_parameter_as_its_own_type`.

**Cost.** One binary value cannot carry both a day and the client's zone. So a `timestamptz` column then meets midnight in UTC, or a `date` column an instant, where a driver would send PostgreSQL two values. Use two parameters.
A `7.0` that is shared by an `integer` and a `numeric` gets `22P02`, as it does in text.
