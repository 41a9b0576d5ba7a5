# Parquet with a dictionary of decimals or booleans was refused

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** The latter as damaged.

**Cause.** The reader was asked for the Arrow type that the writer had noted, and cannot make those dictionaries.

**Fix.** Such a column is read as its values.

**Test.** `copy_files::dictionaries_of_any_type_are_loaded`.

**Cost.** None.
