# A statement of just 2 MiB was refused as longer

State: mended
Class: refused
Found by: a tester (a model) of the manual

**How it showed.** It got `53400`.

**Cause.** The message's closing NUL was counted.

**Fix.** A message may have 1 KiB more. The text is still measured when it is parsed.

**Test.** `protocol::a_statement_over_the_limit_is_refused_and_the_connection_goes_on`.

**Cost.** None.
