# `tstzrange '[…)'` is a syntax error

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** It got `42601`, as did the other ranges and `bpchar 'a'`.

**Cause.** The general parser knows a typed literal only if the type's name is one of its keywords.

**Fix.** Any word that is no keyword, before a string, is a type's name, as in PostgreSQL.

**Test.** The last section of `dialect/periods.sql`.

**Cost.** None. With a schema before the type, it still has to be written as a cast.
