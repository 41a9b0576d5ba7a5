//! Which of a statement's names of over 63 bytes are truncated: all but those that an earlier version has stored whole.

use std::collections::BTreeSet;

use cluster::Cluster;
use exact::Result;
use language::long_names;
use tables::{Entry, Transaction};

/// For more names than this, to search a text for each is the slower way.
const SEARCHES_MAX: usize = 32;

/// Those of these long names that nothing stored has.
pub(crate) async fn not_stored(cluster: &Cluster, mut names: BTreeSet<String>) -> Result<BTreeSet<String>> {
    // The statement's own snapshot is to be taken only when its names are known.
    for entry in Transaction::reading(cluster).for_listing().await?.entries().await? {
        let columns = entry.table.columns.iter().map(|column| column.name.as_str());
        entry.table.name.split('.').chain(columns).for_each(|name| _ = names.remove(name));
        if let Some(text) = text_of(&entry).filter(|text| may_have_any(text, &names)) {
            names = &names - &long_names(text);
        }
    }
    Ok(names)
}

/// It may name a table that has been dropped, and is to be made again.
fn text_of(entry: &Entry) -> Option<&str> {
    let of_capture = entry.origin().map(|origin| &*origin.over_tables);
    of_capture.or(entry.view().map(|view| &*view.query)).or(entry.scenario_text())
}

/// A test that is quicker than taking the text apart.
fn may_have_any(text: &str, names: &BTreeSet<String>) -> bool {
    let text = text.to_ascii_lowercase();
    let has = |name: &String| name.to_ascii_lowercase().split(['"', '\'']).all(|part| text.contains(part));
    names.len() > SEARCHES_MAX || names.iter().any(has)
}
