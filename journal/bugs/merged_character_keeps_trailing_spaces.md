# A `character` that `USING` had merged with a `text` was compared with its trailing spaces

State: mended
Class: wrong
Found by: random queries

**How it showed.** In `(SELECT N'x' AS code) one RIGHT JOIN codes USING (code) WHERE code = 'ab'`, a `text` that holds `'ab '` was missed. So it was in a `FULL JOIN`. Random queries of `character`s showed it beside PostgreSQL.

**Cause.** The merged column has the type of the left side, also where its value is the right side's.

**Fix.** Such a value is refused if it ends in a space, like any other that becomes a `character`.

**Test.** `golden/trailing_spaces_beside_a_character.slt`.

**Cost.** That refusal, also where the value is only shown, which version 0.2.2 answered rightly. An older capture with such a join is bound to another plan, and so is rerun until it is refreshed.
