# Some floats were printed with other digits than PostgreSQL's

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The real 33554448 as 3.355445e+07.

**Cause.** Rust's shortest digits may lie halfway to the next float, and break ties otherwise.

**Fix.** Only digits that are strictly nearer are taken, and ties go to the even one. 107,000 random and edge values agreed with PostgreSQL.

**Test.** `dialect/scalars.sql`.

**Cost.** A float is formatted twice and read back once.
