# A subquery inside FROM can still fail on a row that the outer query drops

State: open
Class: wrong

**How it showed.** A failing scalar subquery in the select list of a branch of `UNION ALL`, or of the padded side of a left join, and a `LATERAL` aggregate, raise their error for a row that an outer `WHERE` or `ON` drops. PostgreSQL pushes that condition down first.

**Cause.** The subquery's domain is a copy of the rows as they were before the outer condition was seen. A recipe cannot be followed above a union or a padded row.

**Fix.** None yet. Recipes mend the other shapes. These need the outer conditions pushed into the copies, which are not tied to their original. The outcome is an error, and never other rows.

**Test.** `bugs/open/wrong/subquery_in_from_fails_on_a_row_dropped_later.py`.

**Cost.** None.
