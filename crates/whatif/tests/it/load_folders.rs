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
    node.write("inserted/delta_0000001_0000002_v0000007/0", "1\n");
    assert_says(node.copy("FROM '~/inserted'"), &["0A000", "Hive"]);
    node.write("daily/delta_20260301/0", "1\n");
    assert_eq!(node.copy("FROM '~/daily'"), "1");
}

#[test]
fn loaded_files_are_skipped_only_when_that_is_asked_for() {
    let mut node = Loading::start("n int");
    let new_files = "COPY t FROM '~/d' (NEW_FILES); TABLE t";
    node.write("d/a", "1\n");
    for _ in 0..2 {
        assert_eq!(node.run("DELETE FROM t; COPY t FROM '~/d'; TABLE t"), "1");
    }
    node.write("d/b", "2\n");
    let mut rival = node.service.connect(0).unwrap();
    rival.execute(&format!("BEGIN; COPY t FROM '{}/import/d' (NEW_FILES)", node.service.folder().display())).unwrap();
    assert_eq!(node.run(new_files), "1 2");
    assert_eq!(rival.run("COMMIT").unwrap().unwrap_err().code, "40001");
    assert_eq!(node.run(new_files), "1 2");
    node.write("d/a", "10\n");
    assert_says(node.run(new_files), &["55000", "d/a"]);
    assert_eq!(node.run("COPY t FROM '~/d' (NEW_FILES, IGNORE_CHANGED); TABLE t"), "1 2");
    assert_eq!(node.run(&format!("TRUNCATE t; {new_files}")), "10 2");
}

#[test]
fn a_file_that_links_lead_to_is_new_only_once() {
    let mut node = Loading::start("v integer");
    node.write("exports/2026-03/bills.csv", "100\n");
    let exports = node.service.folder().join("import/exports");
    ["current", "latest"].iter().for_each(|link| std::os::unix::fs::symlink("2026-03", exports.join(link)).unwrap());
    assert_eq!(node.copy("FROM '~/exports' (FORMAT csv, NEW_FILES)"), "100");
    assert_eq!(node.copy("FROM '~/exports/*t*' (FORMAT csv, NEW_FILES)"), "100");
}

#[test]
fn a_marker_that_cannot_be_looked_at_is_not_taken_for_absent() {
    let mut node = Loading::start("n int");
    node.write("d/a.csv", "1\n");
    for (name, matters) in [("_committed_2", true), (".hoodie", true), ("_SUCCESS", false), (".Trash", false)] {
        let link = node.service.folder().join("import/d").join(name);
        std::os::unix::fs::symlink(name, &link).unwrap();
        for path in ["d", "d/*.csv"] {
            let said = node.copy(&format!("FROM '~/{path}'"));
            assert!(if matters { said.contains(name) } else { said == "1" }, "{name} beside {path}: {said}");
        }
        std::fs::remove_file(link).unwrap();
    }
}

#[test]
fn a_new_field_never_takes_the_place_of_a_folders_value() {
    let mut node = Loading::start("id integer, amount integer, month integer");
    node.write("named/month=4/a.csv", "id,amount,seconds_per_month\n2,20,600\n");
    assert_says(node.copy("FROM '~/named' (FORMAT csv, HEADER)"), &["22P04", "folders give (month)"]);
    assert_eq!(node.copy("FROM '~/named' (FORMAT csv, HEADER BY NAME)"), "2|20|4");
    assert_eq!(node.copy("(id, amount, month) FROM '~/named' (FORMAT csv, HEADER)"), "2|20|600");

    let load = "COPY u FROM '~/bare' (FORMAT csv, INFER, NEW_FILES); TABLE u";
    node.write("bare/month=3/a.csv", "1,10\n");
    assert_eq!(node.run(load), "1|10|3");
    node.write("bare/month=4/a.csv", "2,20\n");
    assert_eq!(node.run(load), "1|10|3 2|20|4");
    node.run("CREATE TABLE wider (id integer, month integer, amount integer)");
    for infers in ["", ", INFER"] {
        assert_says(node.run(&format!("COPY wider FROM '~/bare' (FORMAT csv{infers})")), &["22P04", "missing data"]);
    }
    node.write("bare/month=5/a.csv", "3,30,600\n");
    assert_says(node.run(load), &["22P04", "extra data"]);
}
