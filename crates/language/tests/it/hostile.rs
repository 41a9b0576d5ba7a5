//! No input crashes the parser or the binder, or keeps them busy for ever.

use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::check;

/// What a thread gets unless it asks for more.
const STACK_BYTES: usize = 2 << 20;

#[test]
fn deep_and_long_statements_are_checked_or_refused_on_a_small_stack() {
    let shapes = [
        ("SELECT ", "(", "1", ")"),
        ("SELECT 1", " + 1", "", ""),
        ("SELECT ", "NOT ", "true", ""),
        ("SELECT ", "- ", "1", ""),
        ("SELECT 1", "::int", "", ""),
        ("SELECT 1::int", "[]", "", ""),
        ("SELECT 1", " IS DISTINCT FROM 1", "", ""),
        ("SELECT ", "CASE WHEN true THEN ", "1", " END"),
        ("SELECT ", "(SELECT ", "1", ")"),
        ("SELECT ", "CAST(", "1", " AS int)"),
        ("SELECT ", "position(", "", ""),
        ("SELECT ", "INTERVAL ", "'1'", ""),
        ("SELECT ", "(", "k > 0", " BETWEEN true AND true) "),
        ("SELECT * FROM ", "(", "a CROSS JOIN b", ")"),
        ("SELECT * FROM ", "(SELECT * FROM ", "a", ") q"),
        ("SELECT 1 FROM a", " JOIN b", "", " ON true"),
        ("SELECT 1", " UNION SELECT 1", "", ""),
        ("SELECT 1", ", k + 1", " FROM a", ""),
        ("SELECT 1 FROM a WHERE true", " AND k > 1", "", ""),
        ("SELECT 1 FROM a WHERE true", " AND k NOT IN (SELECT k FROM b WHERE y < x)", "", ""),
        ("SELECT 1 FROM a WHERE ", "k NOT IN (SELECT k FROM b WHERE y < x OR ", "true", ")"),
        ("WITH w AS ", "(WITH w AS ", "(SELECT 1)", " SELECT 1 FROM w, w v)"),
        ("WHY NOT q WHERE true", " OR false", "", ""),
        ("WHAT IF (DELETE FROM a WHERE true", " OR k = 1", ") SELECT 1", ""),
    ];
    let run = move || {
        for (start, open, middle, close) in shapes {
            for times in [30, 60, 190, 250, 900, 1_900, 3_900, 50_000] {
                let mut text = format!("{start}{}{middle}{}", open.repeat(times), close.repeat(times));
                text += if start.starts_with("WITH") { " SELECT 1 FROM w" } else { "" };
                for text in [format!("CREATE CAPTURE q AS {text} ALLOW (WHY NOT)"), text] {
                    assert!(
                        check(&text, &[]).err().is_none_or(|error| error.code.as_str() != "XX000"),
                        "{start}{open}"
                    );
                }
            }
        }
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(run).unwrap().join().unwrap();
}

const SEEDS: &[&str] = &[
    "CREATE CAPTURE q AS SELECT k , sum ( x * $n ) FILTER ( WHERE s LIKE 'a' ) FROM a JOIN b USING ( k ) WHERE y > 1 \
     GROUP BY 1 HAVING count ( * ) > 1 ORDER BY 2 LIMIT 1 \
     ALLOW ( UPDATE a SET x IN ( 1 ) BY ( k ) WHERE k > 1 ; SET $n int DEFAULT 1 BETWEEN 1 AND 2 ; WHY NOT EXCEPT ( y > 1 ) )",
    "WHAT IF ( UPDATE a SET ( k , x ) = ( 1 , DEFAULT ) WHERE id = ANY ( '{1}' ) ; INSERT INTO b VALUES ( 1 , NULL ) ) TABLE a",
    "SELECT DISTINCT ( SELECT y FROM b WHERE b . k = a . k ORDER BY 1 LIMIT 1 ) , ( id , k ) IN ( VALUES ( 1 , 2 ) ) FROM a",
    "WITH w ( n ) AS ( SELECT id FROM a EXCEPT ALL SELECT k FROM b ) SELECT * FROM w , LATERAL ( SELECT n + 1 ) q OFFSET 1",
    "CREATE TABLE t ( x numeric ( 4 , 2 ) NOT NULL DEFAULT - 1 , \"é\" varchar ( 2 ) ) DISTRIBUTED BY ( x )",
    "COPY a ( k ) FROM STDIN ( FORMAT csv , QUOTE '\"' ) ; SET TIME ZONE 'UTC' ; ROLLBACK TO s ; SHOW POLYNOMIAL q LIMIT 1",
    "SELECT CASE k WHEN 1 THEN trim ( BOTH FROM s ) END :: text , INTERVAL '1' DAY , - x ISNULL , ? , $0 , $ FROM a",
];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn mangled_statements_never_crash(seed in select(SEEDS), edits in prop::collection::vec(any::<(u8, Index, Index)>(), 1..4)) {
        let all: Vec<_> = SEEDS.iter().flat_map(|seed| seed.split_whitespace()).collect();
        let mut words: Vec<_> = seed.split_whitespace().collect();
        for (how, place, word) in edits {
            let place = place.index(words.len());
            match how % 3 {
                0 => drop(words.remove(place)),
                1 => words[place] = all[word.index(all.len())],
                _ => words.insert(place, all[word.index(all.len())]),
            }
        }
        let text = words.join(" ");
        prop_assert!(check(&text, &[]).err().is_none_or(|error| error.code.as_str() != "XX000"), "{text}");
    }

    #[test]
    fn arbitrary_text_never_crashes(text in "(SELECT )?[ -~é\n\r]{0,40}") {
        drop(check(&text, &[]));
    }
}

/// Each of these takes many minutes if some step looks at all that came before it, or all that comes after.
#[test]
fn long_statements_take_time_in_proportion_to_their_length() {
    let windows: String = (0..150_000).map(|number| format!(", w{} AS (w{number})", number + 1)).collect();
    assert!(check(&format!("SELECT 1 FROM a WINDOW w0 AS (){windows}"), &[]).is_ok());
    assert!(check(&format!("SELECT 1 FROM a{}", ", (what if ".repeat(200_000)), &[]).is_err());
    assert!(check(&format!("SELECT 'é' FROM a{}", ", (what if é)".repeat(100_000)), &[]).is_err());
    assert!(language::parse(&"SHOW é;".repeat(200_000)).is_ok());
}
