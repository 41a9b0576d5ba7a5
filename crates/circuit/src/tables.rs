//! Putting factored tables together without losing what their dimensions spare.

use exact::{Columns, Vector};
use term_executor::factored::{Dimension, Frame, Runs, Table};

/// Shorter runs on average are not noted as such.
const RUN_ROWS_MIN: usize = 8;

pub fn columns_of(table: &Table) -> Columns {
    let nested = table.dimensions.iter().flat_map(|dimension| columns_of(&dimension.table));
    table.columns.iter().map(|(column, _)| *column).chain(nested).collect()
}

/// These columns of all rows of some tables. What lies in one dimension in the largest does so in the whole.
pub fn joined(mut tables: Vec<Table>, columns: &Columns) -> Table {
    tables.retain(|table| table.rows > 0);
    match tables.iter().max_by_key(|table| table.rows) {
        None => Table::concat(tables, columns),
        Some(only) if tables.len() == 1 => only.project(columns),
        Some(largest) => joined_like(&tables, &largest.project(columns)),
    }
}

fn joined_like(tables: &[Table], shape: &Table) -> Table {
    let mut all = Table::new(tables.iter().map(|table| table.rows).sum());
    for (column, _) in &shape.columns {
        let parts = Vec::from_iter(tables.iter().map(|table| table.vector(*column)));
        all.columns.push((*column, Vector::concat(&parts, column.ty)));
    }
    for Dimension { table: shape, .. } in &shape.dimensions {
        let (columns, mut codes, mut parts) = (columns_of(shape), Vec::with_capacity(all.rows), vec![]);
        for table in tables {
            let first = parts.iter().map(|part: &Table| part.rows as u32).sum::<u32>();
            match table.dimensions.iter().find(|own| own.table.has_all(&columns)) {
                Some(own) => {
                    codes.extend(own.codes.iter().map(|code| first + code));
                    parts.push(own.table.clone());
                }
                None => {
                    codes.extend(first..first + table.rows as u32);
                    parts.push(table.clone());
                }
            }
        }
        all.attach(codes.into(), joined_like(&parts, shape));
    }
    all
}

/// The same rows in the form in which they are best kept: no dimension has a row twice, and long runs are known.
pub fn tidied(mut table: Table) -> Table {
    for dimension in &mut table.dimensions {
        let inner = tidied(dimension.table.clone());
        let classes = inner.classes(&columns_of(&inner));
        let (codes, rows) = (classes.ids_of(&dimension.codes), Table { distinct: true, ..classes.keys });
        let runs = Runs::of_codes_if_long(&codes, RUN_ROWS_MIN).map(|runs| {
            let are_in_turn = runs.count() == rows.rows && runs.codes.iter().copied().eq(0..rows.rows as u32);
            if are_in_turn { Runs::numbered(runs.ends) } else { runs }
        });
        *dimension = Dimension { codes, runs, table: rows };
    }
    table
}

/// With the runs that it knows of.
pub fn frame_of(mut table: Table) -> Frame {
    let dimensions = std::mem::take(&mut table.dimensions);
    let mut frame = Frame::from(table);
    for Dimension { codes, runs, table } in dimensions {
        frame.add_dimension(runs.map_or_else(|| codes.into(), Into::into), table);
    }
    frame
}
