# The workbench refused a sweep from `-20%`, and saving a scenario that was built on

State: mended
Class: refused
Found by: a tester (a model) of the workbench

**How it showed.** They got `42804` and `42P19`. Raising whole prices by 3% gave a difference of 0 without a word.

**Cause.** The sweep's ends were sent as typed, and the scenario was made to name itself.

**Fix.** The ends may have a sign and a `%`. The former statements are written out in the scenario's place, and the draft becomes the saved scenario. A percentage on an integer says that it is rounded.

**Test.** `test_a_sweep_takes_percent_signs_and_a_whole_number_is_said_to_be_rounded` and `test_a_scenario_that_was_built_on_is_saved_under_its_name` in `clients/workbench.py`.

**Cost.** None.
