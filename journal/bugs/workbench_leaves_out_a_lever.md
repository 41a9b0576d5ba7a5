# A lever was left out when its class was made wider, and a scenario was saved without it

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** After `CREATE OR REPLACE CAPTURE` with one more column in the line, the lever read "Left out", and figures and **Save** went on.

**Cause.** A step knew its class only by its text.

**Fix.** A step goes on under any class of the same action, table and scope that has the columns which it uses. Without one, the page shows no figure and saves nothing until the step is switched off.

**Test.** `test_a_lever_outlasts_a_wider_class_and_is_not_left_out_in_silence` in `clients/workbench.py`.

**Cost.** None.
