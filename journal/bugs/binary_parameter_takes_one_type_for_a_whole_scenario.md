# A parameter in binary form had its first type in all statements of a scenario

State: mended
Class: wrong
Found by: a tester (a model) of the clients

**How it showed.** Through asyncpg, noon became midnight in `WHAT IF (DELETE … WHERE joined > $1; DELETE … WHERE started_at > $1)`, since `joined` is a date. Sent as text, the same value was answered rightly.

**Cause.** Each statement types its parameters by itself, as it would in PostgreSQL. But a description has one type, and a binary value was read as that for all.

**Fix.** Where the statements differ, the parameter is described with a type that holds the values of all: `timestamp` here, and the first if there is none. Its value is then handed to each statement as text. To refuse would have taken away an id that is an `integer` in one table and a `bigint` in another.

**Test.** `parameters::each_statement_of_a_scenario_reads_a_binary_parameter_as_its_own_type`.

**Cost.** None.
