# A function's `varchar` is compared with a `character` as a `text`

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** `c = f('DE ')` counted the trailing space, which PostgreSQL ignores if `f` returns a `varchar`. It was never released.

**Cause.** A signature has one type for both. A call passed for a `text`, as a built-in function's does. By reading, a column also kept its own kind on its way into a body, or out of one.

**Fix.** At first neither kind was known of what goes in or comes out, and a value whose spaces would matter was refused. Now the signature [records both](varchar_overload_replaces_the_text_one.md), for parameters and results, and the answer is PostgreSQL's.

**Test.** `golden/functions_of_characters.slt`.

**Cost.** A function of 0.6 is still refused such a value, until it is made again.
