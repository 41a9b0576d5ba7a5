# An accepted capture that allows `INSERT` refused a change of fees

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** `WI001`, once its table was gone. No release had this.

**Cause.** The fix of `accepted_capture_takes_a_scenario_of_another_edition` looked at the level's whole residual, which has the zone for inserted rows.

**Fix.** Branches for rows that the scenario does not insert are left out.

**Test.** `time_zones::accepted_terms_answer_just_the_scenarios_that_take_no_new_rules`.

**Cost.** None.
