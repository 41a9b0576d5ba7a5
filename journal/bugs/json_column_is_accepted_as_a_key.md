# A `json` column was accepted as a key

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `{"a":1}` and `{"a": 1}` were two keys. PostgreSQL refuses the table.

**Cause.** Nothing asked whether a key's type has equality, and the check compared the texts.

**Fix.** An enforced key on `json` gets `42704`, also by a change of type.

**Test.** `definitions::a_key_needs_a_type_with_equality` in `session`.

**Cost.** A table of 0.6 keeps such a key, which goes on comparing texts.
