# An explanation may not hold in PostgreSQL where a sorted subquery is joined under an alias that hides it

State: open
Class: wrong

**How it showed.** A window read `(sorted JOIN shops ON …) j`, where `j` has two columns of one name. We explained a row that PostgreSQL numbers otherwise. It showed too
where a window reads a subquery that joins a `UNION ALL`: only a sorted one's order is written out inside the subquery.

**Cause.** Relaxed SQL has to name the columns of `j` by their places, which a number inside it would shift. So it numbers the rows of
`j` (`language/src/bind/items.rs`), and PostgreSQL's join may have lost their order by then. From reading, the same holds where the alias has a list of
columns, and where rows that the inherited order leaves tied are joined to several partners. And a window whose frame goes by peers, as `last_value`'s
does, is sorted by a second window, which PostgreSQL may not compute just before it if a third has the same leading keys.

**Fix.** None yet. Numbering the whole join was tried, and holds only if PostgreSQL streams the sorted side. The number's place among the
columns of `j` is not known where the list is written, since the alias has hidden its items by then.

**Test.** `bugs/open/wrong/relaxed_sql_numbers_rows_too_coarsely.py`.

**Cost.** None.
