//! The names of operators, and the SQL of relaxed queries.

use exact::Value;

use crate::capture;

const PARAMETER: &str = "SET $least integer DEFAULT 1";

fn names(query: &str, line: &str) -> Vec<String> {
    let definition = capture(&format!("CREATE CAPTURE q AS {query} ALLOW ({PARAMETER}; {line})")).unwrap();
    let mut operators = definition.why_not.unwrap().operators;
    operators.sort_by_key(|operator| operator.position);
    operators.into_iter().map(|operator| operator.name).collect()
}

fn relaxed(query: &str, names: &[&str]) -> String {
    let definition = capture(&format!("CREATE CAPTURE q AS {query} ALLOW ({PARAMETER}; WHY NOT)")).unwrap();
    let relaxable = definition.why_not.unwrap();
    let chosen: Vec<_> = relaxable.operators.iter().filter(|operator| names.contains(&&*operator.name)).collect();
    assert_eq!(chosen.len(), names.len());
    relaxable.source.relaxed(&chosen, &definition.declaration.parameters, &[Value::Int(-5)]).unwrap()
}

#[test]
fn operators_are_named_as_written() {
    let query =
        "SELECT 1 FROM a JOIN b ON A.k=b.k AND y > 0 AND b.id = a.id + 1 LEFT JOIN b c ON c.y > 0 JOIN a d USING (s)
        WHERE NOT  (a.x < $least) AND (a.k IS NULL AND -a.id < 0) AND EXISTS (SELECT FROM b WHERE y > 0 OR true LIMIT 1)
        HAVING count(*) > 1 LIMIT 2";
    let exists = "EXISTS (SELECT FROM b WHERE y > 0 OR true LIMIT 1)";
    let expected =
        ["A.k=b.k AND b.id = a.id + 1", "b.y > 0", "USING (s)", "NOT  (a.x < $least)", "a.k IS NULL", "-a.id < 0"];
    let rest = [exists, "y > 0 OR true", "LIMIT", "count(*) > 1", "LIMIT #2"];
    assert_eq!(names(&query.replacen("y > 0", "b.y > 0", 1), "WHY NOT"), [&expected[..], &rest].concat());
}

#[test]
fn except_pins_operators_however_they_are_spaced() {
    let query = "SELECT 1 FROM a, b WHERE a.k = b.k AND x > 1 AND x < 9 AND y > 0 LIMIT 1";
    assert_eq!(names(query, "WHY NOT EXCEPT (X>1 AND (x < 9); LIMIT; a.k=b.k)"), ["y > 0"]);
    let error = capture(&format!("CREATE CAPTURE q AS {query} ALLOW (WHY NOT EXCEPT (x > 2))")).unwrap_err();
    assert!(error.hint.unwrap().contains("x > 1"));
}

#[test]
fn too_many_operators_are_refused_at_capture() {
    let conjuncts: Vec<_> = (0..132).map(|n| format!("k <> {n}")).collect();
    let text = format!("CREATE CAPTURE q AS SELECT 1 FROM a WHERE {} ALLOW (WHY NOT)", conjuncts.join(" AND "));
    assert!(capture(&text).unwrap_err().hint.unwrap().starts_with("Pin 4 of them"));
}

#[test]
fn a_relaxed_join_keeps_its_keys_and_moves_the_rest() {
    assert_eq!(
        relaxed("SELECT x FROM a JOIN b ON a.k = b.k AND y > $least, b c WHERE s = '''''' OR x > 0", &["a.k = b.k"]),
        "SELECT x FROM a LEFT JOIN b ON a.k = b.k, b c WHERE (s = '''''' OR x > 0) AND b.y > CAST(-5 AS integer)"
    );
    assert_eq!(
        relaxed("SELECT x FROM a, b, b c WHERE a.k = b.k AND c.k = a.id AND x > 0", &["c.k = a.id", "x > 0"]),
        "SELECT x FROM a CROSS JOIN b LEFT JOIN b c ON c.k = a.id WHERE a.k = b.k"
    );
}

#[test]
fn two_signs_do_not_become_a_comment() {
    assert_eq!(relaxed("SELECT - -k, -$least FROM a", &[]), "SELECT -(-k), -CAST(-5 AS integer) FROM a");
}

#[test]
fn a_limit_that_stays_has_its_ties_broken() {
    let query = "SELECT * FROM b WHERE y > 0 ORDER BY 2 DESC LIMIT 1 OFFSET 1";
    assert_eq!(relaxed(query, &["y > 0"]), "SELECT * FROM b ORDER BY 2 DESC, 1, 3 LIMIT 1 OFFSET 1");
    assert_eq!(relaxed(query, &["LIMIT"]), "SELECT * FROM b WHERE y > 0 ORDER BY 2 DESC");
}
