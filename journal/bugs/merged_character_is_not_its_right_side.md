# After `RIGHT JOIN … USING` of a `character`, a query grouped by the right side could not show the merged column

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT code FROM (SELECT N'x' AS code) one RIGHT JOIN codes USING (code) GROUP BY codes.code` got `42803`. Version 0.2.2 answered it, and no release had this.

**Cause.** The fix of `merged_character_keeps_trailing_spaces` made the merged column read the left side too, only so that it would count as a `character`.

**Fix.** It reads the right side alone. The refusal of trailing spaces around that is what marks it.

**Test.** `golden/trailing_spaces_beside_a_character.slt`.

**Cost.** None.
