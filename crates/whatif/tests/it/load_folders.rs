//! Which files of a folder count, and what their paths say of their rows.

use crate::loading::{Loading, assert_says};

#[test]
fn only_what_databricks_has_committed_is_loaded() {
    let mut node = Loading::start("what text");
    for (name, content) in [
        ("part-0-tid-1-a.csv", "replaced"),
        ("_committed_1", r#"{"added":["part-0-tid-1-a.csv"],"removed":[]}"#),
        ("_started_2", ""),
        ("part-0-tid-2-a.csv", "failed job"),
        ("_started_3", ""),
        ("part-0-tid-3-a.csv", "failed task"),
        ("part-0-tid-3-b.csv", "current"),
        ("_committed_3", r#"{"added":["part-0-tid-3-b.csv"],"removed":["part-0-tid-1-a.csv"]}"#),
        ("part-0-tid-4-a.csv", "unmarked"),
    ] {
        node.write(&format!("d/day=1/{name}"), content);
    }
    for path in ["d", "d/*/*.csv"] {
        assert_eq!(node.copy(&format!("FROM '~/{path}'")), "current unmarked");
        assert_says(node.notices(), &["tid-1-a", "tid-2-a", "tid-3-a"]);
    }
    node.write("d/day=1/_committed_2", r#"{"added":["#);
    assert_says(node.copy("FROM '~/d'"), &["22P04", "_committed_2"]);
}

#[test]
fn a_folder_gives_its_value_at_any_depth_and_an_error_has_the_whole_path() {
    let mut node = Loading::start("month int, n int");
    for (folder, n) in [("month=3", 1), ("month=4/union_1", 2), ("month=NULL", 3)] {
        node.write(&format!("d/{folder}/part"), format!("n\n{n}\n"));
    }
    for list in ["(n)", ""] {
        assert_eq!(node.copy(&format!("{list} FROM '~/d' CSV HEADER")), "3|1 4|2 NULL|3");
    }
    node.write("d/month=7/part", "n\nx\n");
    assert_says(node.copy("FROM '~/d' CSV HEADER"), &["d/month=7/part"]);
}

#[test]
fn a_pattern_is_refused_only_if_it_names_a_lake_tables_files() {
    let mut node = Loading::start("n int");
    for name in ["d/a.csv", "d/lake/_delta_log/0.json", "d/lake/b.csv", "hive/base_0000002/0"] {
        node.write(name, "1\n");
    }
    assert_eq!(node.copy("FROM '~/d/*.csv'"), "1");
    assert_says(node.copy("FROM '~/d/**/*.csv'"), &["0A000", "Delta"]);
    assert_says(node.copy("FROM '~/hive'"), &["0A000", "Hive"]);
}
