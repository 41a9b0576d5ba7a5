//! The scripts in `tests/golden`. Most are bugs that the fuzzer found, shrunk; their answers are PostgreSQL's.

use bench::Service;

use crate::WHATIF;

#[test]
fn golden_scripts() {
    let service = Service::start(WHATIF, 1).unwrap();
    let scripts = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden")).unwrap();
    // `GOLDEN=lateral,order` runs only the scripts with one of these in their names.
    let chosen = std::env::var("GOLDEN").unwrap_or_default();
    let is_chosen =
        |script: &std::fs::DirEntry| chosen.split(',').any(|part| script.file_name().to_string_lossy().contains(part));
    let scripts = Vec::from_iter(scripts.map(Result::unwrap).filter(is_chosen));
    assert!(!scripts.is_empty(), "no script is called so");
    let failures: Vec<_> = scripts
        .iter()
        .filter_map(|script| bench::golden::run(&service, &script.path()).err())
        .map(|error| error.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

/// There the shards' results come in any order.
#[test]
fn equal_values_have_one_spelling_on_several_nodes() -> anyhow::Result<()> {
    let service = Service::start(WHATIF, 3)?;
    bench::golden::run(&service, concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/equal_values.slt").as_ref())?;
    let mut client = service.connect(0)?;
    let rows = "SELECT id, CASE id % 2 WHEN 0 THEN '0' ELSE '-0' END::float8 AS x FROM generate_series(1, 20000) id";
    client.execute(&format!("CREATE TABLE zeros DISTRIBUTED BY (id) AS {rows}"))?;
    for allow in ["", "ALLOW (DELETE FROM zeros)"] {
        client.execute(&format!("CREATE OR REPLACE CAPTURE c AS SELECT x, count(*) FROM zeros GROUP BY x {allow}"))?;
        for (divisor, key) in [(2, "-0"), (3, "0"), (5, "0"), (7, "0")].repeat(30) {
            let scenario = format!("WHAT IF (DELETE FROM zeros WHERE id % {divisor} = 0) SELECT x::text FROM c");
            assert_eq!(client.execute(&scenario)?.golden_rows(), [[key]], "{scenario}");
        }
    }
    Ok(())
}
