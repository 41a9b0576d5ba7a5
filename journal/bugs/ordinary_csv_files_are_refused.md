# Ordinary CSV files were refused, and their errors named no cause

State: mended
Class: refused
Found by: trials with other programs' files

**How it showed.** Code page 1252, carriage returns, blank lines and `HEADER MATCH` were refused. Semicolons and titles
got "Correct the data". An error had only the last part of its file's path.

**Cause.** The reader had only PostgreSQL's commonest options.

**Fix.** These load, and `load/src/delimited/diagnosis.rs` names the option that a file lacks.

**Test.** `load_text::an_error_names_the_options_that_read_the_file`.
