# A parameter of a sweep's axis was widened by a later use

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to parameters

**How it showed.** `id / $1` in the axis was no longer a whole division, so points were lost. No release had this.

**Cause.** The fix of `sweep_describes_a_parameter_by_its_one_whole_point` bound each point without the axes and the target.

**Fix.** They are bound first.

**Test.** `questions::a_parameter_beside_an_input_has_a_type_for_all_points`.

**Cost.** None.
