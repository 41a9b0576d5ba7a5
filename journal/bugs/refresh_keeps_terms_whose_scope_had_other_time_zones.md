# A refresh kept terms whose scope had been judged by other time zones

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** A class's scope took a zone from each row, and the query had none. After new rules and a `DELETE`, an incremental refresh looked for the
rows on the wrong side of the scope, and stored wrong sums.

**Cause.** Only the query's plan was walked for the zones that a capture depends on.

**Fix.** `Definition::zone_rules` walks the query, its relaxable form and the scopes. The migration puts older captures with such scopes in doubt.

**Test.** `time_zones::a_whole_definition_and_a_whole_statement_go_by_one_edition`.

**Cost.** Such a capture is rerun after any new edition, until it is refreshed.
