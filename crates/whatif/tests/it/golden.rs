//! The scripts in `tests/golden`. Most are bugs that the fuzzer found, shrunk; their answers are PostgreSQL's.

use bench::Service;

use crate::WHATIF;

#[test]
fn golden_scripts() {
    let service = Service::start(WHATIF, 1).unwrap();
    let scripts = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden")).unwrap();
    let failures: Vec<_> = scripts
        .filter_map(|script| bench::golden::run(&service, &script.unwrap().path()).err())
        .map(|error| error.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}
