# A long word in a string is cut to 63 bytes, if the string is given to a user's function named `trace` or `answer`

State: mended
Class: wrong
Found by: a developer (a model), while mending its neighbours

**How it showed.** The property that any string comes back unchanged failed on its first run, with seed 33: `own.trace('…')` lost the end of its argument.

**Cause.** `long_names` made the same guess as [the stored literals](literal_of_a_function_named_trace_takes_the_readers_zone.md): a string after such a word and a parenthesis is SQL, whose long names are to be truncated.

**Fix.** Both ask `SqlStrings`, which goes by the parsed tree.

**Test.** `golden/definitions_are_sealed.slt`, and `any_string_comes_back_unchanged_in_every_zone`.

**Cost.** The statement is parsed again only if one of its strings has a long word.
