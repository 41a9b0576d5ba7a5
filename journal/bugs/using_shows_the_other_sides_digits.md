# The merged column of JOIN USING showed 1 where PostgreSQL shows 1.00

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** With an integer on the left and a plain numeric on the right.

**Cause.** We always showed the left side.

**Fix.** An inner join shows the side that needs no cast.

**Test.** `dialect/relations.sql`.

**Cost.** None.
