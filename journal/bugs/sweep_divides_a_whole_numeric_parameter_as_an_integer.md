# A sweep computes with a whole `numeric` parameter as an integer

State: mended
Class: wrong
Found by: a tester (a model) of the last fixes

**How it showed.** `SWEEP $f IN (1.5, 2) SELECT $1 / $f` describes `$1` as `numeric`. For 5 it gives 2 at the point 2, where version 0.4 gives 2.5.

**Cause.** `arguments` (`server/src/wire/parameters.rs`) leaves a whole value for each point to type, as the statement by itself would.

**Fix.** A parameter has its described type at every point. The session describes a sweep that has untyped arguments before it runs it (`with_described_types`), so the answer is the same whether or not the client has asked, and over HTTP. An earlier fix in the protocol was taken back for lack of that.

**Test.** `parameters::a_sweeps_parameter_has_its_described_type_at_every_point`.

**Cost.** Such a sweep is bound once more. The type depends on all points: `$1 / $f` at the point 2 is a fraction if another point is 1.5. A cast says which is meant.
