# An accepted capture's scenario took rows of a capture that goes by the new rules

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** They picked what was deleted from the old terms, for a figure of neither edition.

**Cause.** Zones were noted as plans were bound, and a capture's plan is stored.

**Fix.** A capture that is read by the new rules notes its zones (`Asked::note_edition`).

**Test.** `time_zones::accepted_terms_answer_just_the_scenarios_that_take_no_new_rules`.

**Cost.** None.
