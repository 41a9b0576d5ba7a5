//! `INFER`: a table's columns, from the files that it is to load.
//!
//! Parquet says what they are. Text is read through once beforehand, all of it, since a type that was guessed from a sample
//! would round the digits or drop the times of day that come later, and nobody would be told.

use std::sync::Arc;

use dataflow::Priority;
use exact::{Code, Error, Result, Type, Value};
use futures::TryStreamExt;
use itertools::Itertools;
use lake::files::folder_values;
use lake::{ParquetFile, Shape, common_type, places_of};
use language::{CopyFrom, Format, Header, Name, Table, TableColumn};
use statement::Call;

use super::Files;
use super::typing::{Notation, Typing};
use crate::delimited;
use crate::loader::Loader;
use crate::remarks::SharedRemarks;
use crate::target::{Rules, Target};

/// The table to create, and the statement that loads it.
pub async fn infer(call: &Call, loader: &Loader, copy: &CopyFrom) -> Result<(Table, CopyFrom)> {
    let _permit = loader.loads.statements.permit().await?;
    let (pool, loader, mut copy) = (loader.dataflow.node.pools.of(Priority::Bulk), loader.clone(), copy.clone());
    let inferring = async move {
        let (files, _) =
            Files::list(&loader, copy.path.as_ref().expect("only files are inferred from"), &copy.options).await?;
        let (remarks, mut of_types) = (SharedRemarks::default(), vec![]);
        let in_files = match copy.options.format {
            Format::Parquet => of_parquet(&loader, &files, &copy.columns).await?,
            Format::Json => of_json(&loader, &files, &copy.columns, &mut of_types).await?,
            _ => of_text(&loader, &files, &mut copy, &remarks).await?,
        };
        let target = with_folders(&copy.table.text, in_files, &files)?;
        let (mut table, given) = (target.table.clone(), target.positions.len());
        for column in &mut table.columns[given..] {
            let paths = files.files.iter().map(|file| file.paths()).collect_vec();
            let is_its = |(name, _): &(_, _)| !places_of(&column.name, &[name]).is_empty();
            let texts = paths.iter().filter_map(|paths| paths.iter().flat_map(|path| folder_values(path)).find(is_its));
            column.ty = Shape::of_folders(&texts.map(|(_, text)| text).collect_vec()).ty();
        }
        if !matches!(copy.options.format, Format::Parquet | Format::Json) {
            let notation = if copy.options.has_decimal_comma { Notation::DecimalComma } else { Notation::DecimalPoint };
            let mut typings = Vec::from_iter((0..given).map(|_| Typing::new(notation)));
            let all = (0..files.files.len()).collect();
            let mut batches = Arc::new(files).read_all(loader, all, Arc::new(target));
            while let Some(batch) = batches.try_next().await? {
                for (typing, values) in typings.iter_mut().zip(&batch.columns).filter(|(it, _)| !it.is_settled()) {
                    for value in values.values() {
                        if let Value::Text(text) = value {
                            typing.see(&text);
                        }
                    }
                }
            }
            for (column, typing) in table.columns.iter_mut().zip(typings) {
                let (ty, notice) = typing.settle(&column.name)?;
                column.ty = ty;
                of_types.extend(notice);
            }
        }
        let mut notices = vec![remarks.take()];
        // Each by itself, since remarks keep only a few.
        for notice in of_types {
            remarks.note(notice);
            notices.push(remarks.take());
        }
        Ok((table, copy, notices))
    };
    let (table, copy, notices) = pool.spawn(inferring).await?;
    notices.into_iter().for_each(|remarks| remarks.tell(call));
    Ok((table, copy))
}

/// The files' columns, and then a text for each name that only their folders have.
fn with_folders(table: &str, mut columns: Vec<TableColumn>, files: &Files) -> Result<Target> {
    let positions = (0..columns.len()).collect();
    for file in &files.files {
        for (name, _) in folder_values(&file.key).collect_vec().into_iter().rev() {
            if !name.is_empty() && columns.iter().all(|column| places_of(&column.name, &[&name]).is_empty()) {
                columns.push(column(&name, Type::Text));
            }
        }
    }
    if let Some(name) = columns.iter().map(|column| &column.name).duplicates().next() {
        return Err(Error::new(Code::DUPLICATE_COLUMN, format!("the files have the column \"{name}\" more than once")));
    }
    let mut table = Table { name: table.to_owned(), columns: vec![] };
    columns.into_iter().try_for_each(|column| table.add_column(column))?;
    Ok(Target { table, positions, rules: Rules::STRICT, remarks: Default::default() })
}

fn column(name: &str, ty: Type) -> TableColumn {
    TableColumn::new(language::truncated(name).to_owned(), ty)
}

/// Those that are `listed`, or else all that any file has.
async fn of_parquet(loader: &Loader, files: &Files, listed: &[Name]) -> Result<Vec<TableColumn>> {
    let mut columns = listed.iter().map(|name| (name.text.clone(), None::<Type>)).collect_vec();
    // The names of those that a float may not hold.
    let mut are_exact = std::collections::BTreeSet::new();
    let mut have_floats = std::collections::BTreeSet::new();
    for file in &files.files {
        let in_file = |error: Error| files.blame(file, error);
        let found = ParquetFile::open(files.open(loader, file).await?, file.bytes).await.map_err(in_file)?;
        let (names, types): (Vec<_>, Vec<_>) =
            found.fields().iter().map(|field| (field.name.clone(), field.ty.clone())).unzip();
        let known = columns.iter().flat_map(|(name, _)| places_of(name, &names)).collect_vec();
        let new = (0..names.len()).filter(|place| listed.is_empty() && !known.contains(place));
        columns.extend(new.map(|place| (names[place].clone(), None)));
        for (name, so_far) in &mut columns {
            let Some(&place) = places_of(name, &names).first() else { continue };
            let Some(ty) = types[place].clone().map_err(in_file)? else { continue };
            if !are_exact.contains(name) && !found.fits_a_float(place).await.map_err(in_file)? {
                are_exact.insert(name.clone());
            }
            have_floats.extend(ty.is_float().then(|| name.clone()));
            let ty = if ty == Type::Uuid { Type::Text } else { ty };
            let earlier = so_far.unwrap_or(ty);
            let message = || format!("column \"{name}\" is of type {ty}, and in another file of type {earlier}");
            *so_far =
                Some(common_type(earlier, ty).ok_or_else(|| in_file(Error::new(Code::TYPE_MISMATCH, message())))?);
        }
    }
    // Beside small integers, floats stay floats: a `numeric` has no NaN and no infinity.
    let settled = |name, ty| {
        if ty == Type::Numeric && have_floats.contains(name) && !are_exact.contains(name) { Type::Float8 } else { ty }
    };
    Ok(columns.iter().map(|(name, ty)| column(name, settled(name, ty.unwrap_or(Type::Text)))).collect())
}

/// Those that are `listed`, or else one for each key of any object.
async fn of_json(
    loader: &Loader,
    files: &Files,
    listed: &[Name],
    notices: &mut Vec<String>,
) -> Result<Vec<TableColumn>> {
    let mut keys = crate::json::Keys::new(listed);
    for file in &files.files {
        let bytes = files.open(loader, file).await?.stream();
        keys.read(bytes, &files.options).await.map_err(|error| files.blame(file, error))?;
    }
    let mut columns = vec![];
    for settled in keys.columns() {
        let (name, ty, notice) = settled?;
        columns.push(column(&name, ty));
        notices.extend(notice.filter(|_| ty == Type::Text));
    }
    let none = || Error::new(Code::BAD_COPY, "the files have no key from which to tell a column");
    if columns.is_empty() { Err(none()) } else { Ok(columns) }
}

/// All of type text. Without a header, the statement is made to list them.
async fn of_text(
    loader: &Loader,
    files: &Files,
    copy: &mut CopyFrom,
    remarks: &SharedRemarks,
) -> Result<Vec<TableColumn>> {
    let has_header = copy.options.header != Header::Absent;
    let mut names = copy.columns.iter().map(|name| name.text.clone()).collect_vec();
    if names.is_empty() {
        for file in &files.files[..if has_header { files.files.len() } else { 1 }] {
            let found = delimited::first_record(files.open(loader, file).await?.stream(), &copy.options).await;
            let (found, notices) = found.map_err(|error| files.blame(file, error))?;
            if names.is_empty() {
                notices.into_iter().for_each(|notice| remarks.note(format!("{}: {notice}", files.origin(file))));
                names = found;
            } else if found.iter().sorted().ne(names.iter().sorted()) {
                let message =
                    format!("{} and {} have different headers", files.origin(&files.files[0]), files.origin(file));
                return Err(Error::new(Code::BAD_COPY, message).with_hint("Create the table, and use HEADER BY NAME."));
            }
        }
        for (name, number) in names.iter_mut().zip(1..) {
            *name =
                if has_header && !name.trim().is_empty() { name.trim().to_owned() } else { format!("column{number}") };
        }
    }
    if !has_header {
        copy.columns = names.iter().map(|name| Name { text: name.clone(), position: copy.table.position }).collect();
    }
    Ok(names.iter().map(|name| column(name, Type::Text)).collect())
}
