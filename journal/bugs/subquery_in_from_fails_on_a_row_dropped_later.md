# A subquery inside FROM failed on a row that the outer query drops

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A failing scalar subquery in the select list of a branch of `UNION ALL`, or of the padded side of a left join, and a `LATERAL` aggregate, raised their error for a row that an outer `WHERE` or `ON` drops. PostgreSQL pushes that condition down first.

**Cause.** The subquery's domain is a copy of the rows as they were before the outer condition was seen. A recipe cannot be followed above a union or a padded row.

**Fix.** The second try first repeats the outer conditions before the subquery's join (`algebra/src/optimize/ahead.rs`), and its sieve then takes the other values out of the domain. A `LATERAL` subquery gets gates and sieves as any other does.
The bound plan is as it was, so no stored capture is put in doubt. What remains is in `rare_subqueries_fail_on_unneeded_rows`.

**Test.** `dialect/subqueries.sql`.

**Cost.** Only in a second try, which tests those conditions twice.
