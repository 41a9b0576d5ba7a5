//! The examples in `docs/` run, and print what they are said to.
//!
//! A page's `sql` blocks go through one psql session, and its `python` blocks through one interpreter. A `text` block
//! right after one is its output; a block without one must print no error. `WHATIF_BLESS=1` writes the outputs and plots anew.

use std::path::Path;

use bench::Service;

use crate::WHATIF;
use crate::clients::{client, output, python};

const FENCE: &str = "```";
const MARK: &str = "=====";

fn check(page: &str, service: &Service) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(page);
    let text = std::fs::read_to_string(&path).unwrap();
    // Prose and blocks take turns.
    let mut parts: Vec<String> = text.split(FENCE).map(str::to_owned).collect();
    for language in ["sql\n", "python\n"] {
        let places: Vec<_> = (1..parts.len()).step_by(2).filter(|&place| parts[place].starts_with(language)).collect();
        let blocks: Vec<_> = places.iter().map(|&place| &parts[place][language.len()..]).collect();
        let script = service.folder().join("script");
        let (program, mark) = match language {
            "sql\n" => ("psql -X -q".to_owned(), format!("\\echo {MARK}\n")),
            _ => (format!("cd {} && {}", service.folder().display(), python().display()), format!("print('{MARK}')\n")),
        };
        std::fs::write(&script, blocks.join(&mark)).unwrap();
        let printed = output(client(service, "sh").args(["-c", &format!("{program} <{} 2>&1", script.display())]));
        for (place, printed) in places.into_iter().zip(printed.split(MARK)) {
            let lines = printed.lines().filter(|line| !line.starts_with("NOTICE:")).map(str::trim_end);
            let printed = lines.collect::<Vec<_>>().join("\n").trim_matches('\n').to_owned();
            if parts[place + 1].trim().is_empty() && parts.get(place + 2).is_some_and(|next| next.starts_with("text\n"))
            {
                parts[place + 2] = format!("text\n{printed}\n");
            } else {
                assert!(!printed.contains("ERROR:"), "{page}:\n{}{printed}", parts[place]);
            }
        }
    }
    // Saves writing the expected output by hand. Off, since the test then checks nothing. Set it after a change that
    // was meant, and read the diff. The gain was not measured, and it has no journal entry.
    let is_blessed = std::env::var_os("WHATIF_BLESS").is_some();
    for plot in text.split("savefig(\"").skip(1).filter_map(|rest| rest.split('"').next()) {
        let (made, shown) = (service.folder().join(plot), path.with_file_name(plot));
        if is_blessed {
            std::fs::copy(&made, &shown).unwrap();
        }
        assert!(made.try_exists().unwrap() && shown.try_exists().unwrap(), "{page} lacks {plot}");
    }
    if is_blessed {
        return std::fs::write(path, parts.join(FENCE)).unwrap();
    }
    for (found, said) in parts.iter().zip(text.split(FENCE)) {
        assert!(found == said, "{page} says\n{said}\nbut it prints\n{found}");
    }
}

#[test]
fn the_reference() {
    check("sql.md", &Service::start(WHATIF, 1).unwrap());
}

#[test]
fn access() {
    check("access.md", &Service::start(WHATIF, 1).unwrap());
}

#[test]
fn json_and_arrays() {
    let service = Service::start(WHATIF, 1).unwrap();
    check("json.md", &service);
    check("arrays.md", &service);
    check("ranges.md", &service);
}

#[test]
fn loading() {
    check("loading.md", &Service::start(WHATIF, 1).unwrap());
}

#[test]
fn the_tutorial_and_the_pages_that_follow_it() {
    let service = Service::start(WHATIF, 1).unwrap();
    for page in ["tutorial.md", "pandas.md", "classes.md", "pricing.md"] {
        check(page, &service);
    }
}
