//! Which of a statement's names of over 63 bytes are truncated: all but those that an earlier version has stored whole.

use std::collections::BTreeSet;

use cluster::Cluster;
use exact::Result;
use language::{long_names, truncated};
use tables::{Entry, Kind, Transaction};

/// For more names than this, to search a text for each is the slower way.
const SEARCHES_MAX: usize = 32;

/// Those of these long names that nothing stored has.
///
/// Anybody can make a capture or a scenario. So what is merely inside one does not count against a relation or a column that
/// has the truncated name, or it would turn everybody's statements away from that.
pub(crate) async fn not_stored(cluster: &Cluster, mut names: BTreeSet<String>) -> Result<BTreeSet<String>> {
    // The statement's own snapshot is to be taken only when its names are known.
    let entries = Transaction::reading(cluster).for_listing().await?.entries().await?;
    let shortened = BTreeSet::from_iter(names.iter().map(|name| truncated(name).to_owned()));
    let all_names = entries.iter().flat_map(|entry| entry.table.name.split('.').chain(columns_of(entry)));
    let taken = BTreeSet::from_iter(all_names.filter(|name| shortened.contains(*name)));
    for entry in &entries {
        entry.table.name.split('.').for_each(|name| _ = names.remove(name));
        let in_text = text_of(entry).filter(|text| may_have_any(text, &names)).map(long_names).unwrap_or_default();
        let is_anybodys = matches!(entry.kind(), Kind::Capture | Kind::Scenario);
        for name in columns_of(entry).chain(in_text.iter().map(String::as_str)) {
            if !(is_anybodys && taken.contains(truncated(name))) {
                names.remove(name);
            }
        }
    }
    Ok(names)
}

fn columns_of(entry: &Entry) -> impl Iterator<Item = &str> {
    entry.table.columns.iter().map(|column| column.name.as_str())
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
