# A rerun took a parameter's default from the old time zones

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** A default was a local midnight. After new rules the rerun had the new months and the old midnight, so its answer was that of neither edition.
`ALTER CAPTURE … ALLOW` failed with `42710`.

**Cause.** The definition was bound again, and only its plan was kept.

**Fix.** Its parameters are kept too (`Capture::parameters`), for reruns, `WHY NOT`, `trace()`, `sources()` and `ALTER`. `SET $p = DEFAULT` takes back
earlier settings, and so means the default of whatever answers.

**Test.** `time_zones::a_whole_definition_and_a_whole_statement_go_by_one_edition`.

**Cost.** None.
