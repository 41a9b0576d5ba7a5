# A function's `varchar` is compared with a `character` as a `text`

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** `c = f('DE ')` counted the trailing space, which PostgreSQL ignores if `f` returns a `varchar`. It was never released.

**Cause.** A signature has one type for both. A call passed for a `text`, as a built-in function's does. By reading, a column also kept its own kind on its way into a body, or out of one.

**Fix.** Neither kind is known of what goes in or comes out, so a value whose spaces would matter is refused, as the manual says.

**Test.** `golden/functions_of_characters.slt`.

**Cost.** Such a value needs a cast. To keep the kind in the signature would spare that.
