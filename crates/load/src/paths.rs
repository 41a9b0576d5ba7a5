//! The values that a file's folders give to its rows.

use std::collections::BTreeSet;

use exact::{Result, Type};
use lake::files::{folder_value, folder_values};
use lake::places_of;

use crate::target::Target;

/// The target for one file. Folders such as `month=3` above it give their values to the columns that the file does not supply,
/// which are those that the statement leaves out, and those for which `is_in_file` is false.
pub(crate) fn with_folder_values(
    target: &Target,
    paths: &[String],
    is_in_file: impl Fn(&str) -> bool,
) -> Result<Target> {
    let mut target = target.clone();
    let mut taken = BTreeSet::new();
    // Of folders for one column, the first path's innermost counts.
    for (name, text) in paths.iter().flat_map(|path| folder_values(path)) {
        let columns = &mut target.table.columns;
        let exact = columns.iter().position(|column| column.name == name);
        let Some(position) =
            exact.or_else(|| columns.iter().position(|column| !places_of(&column.name, &[&name]).is_empty()))
        else {
            continue;
        };
        let column = &mut columns[position];
        if !taken.insert(position) || (target.positions.contains(&position) && is_in_file(&column.name)) {
            continue;
        }
        if text == "NULL" && column.ty == Type::Text {
            target.remarks.note(format!(
                "the folder {name}=NULL gives the text 'NULL', though its writer may have meant no value"
            ));
        }
        column.default = folder_value(&name, text, column.ty, target.rules.dates())?;
        if target.rules.keeps_values {
            lake::kept::check_folder(&name, text, column.ty, target.rules.dates())?;
        }
        target.positions.retain(|given| *given != position);
    }
    Ok(target)
}
