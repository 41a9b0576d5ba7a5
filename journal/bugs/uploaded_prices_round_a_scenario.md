# Uploaded prices rounded a scenario's values

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** A cut of 10% of 1.5, 0.5 and 2.5 gave −4.36%.

**Cause.** The upload proposed `numeric(18,1)`, the narrowest scale that held the file.

**Fix.** Fractions get a `numeric` without a scale, as with `INFER`. Levers, sheets, sweeps and the tornado say so where a type rounds.

**Test.** `test_a_cut_of_uploaded_prices_is_not_rounded_away` in `clients/workbench.py`, and `test_a_type_that_rounds_is_named_wherever_it_does` in `clients/workbench_versions.py`.

**Cost.** A column shows each value with the places that the file gave it.
