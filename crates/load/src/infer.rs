//! A table's columns, from the files that it is to load.
//!
//! Parquet says what they are. Text is read through once beforehand, all of it, since a type that was guessed from a sample
//! would round the digits or drop the times of day that come later, and nobody would be told.

use std::sync::Arc;

use dataflow::Priority;
use exact::{Code, Error, Result, Type, Value};
use futures::TryStreamExt;
use itertools::Itertools;
use lake::{Location, Object, folder_values, type_of_folders};
use language::{CopyFrom, Name, StoredAs, Table, TableColumn};
use statement::Call;

use crate::delimited::{Dialect, first_record};
use crate::files::Files;
use crate::loader::Loader;
use crate::paths::decompressed;
use crate::target::Target;

/// The most digits of the two sizes of `numeric(p,s)` that are kept differently.
const PRECISIONS: [usize; 2] = [18, 38];

/// For a `COPY` with `INFER`: the same with the columns that its files supply, and its table unless that `exists`.
pub async fn infer(call: &Call, loader: &Loader, copy: &CopyFrom, exists: bool) -> Result<(CopyFrom, Option<Table>)> {
    let path = copy.path.as_ref().expect("only files are inferred from");
    let mut copy = copy.clone();
    let columns = match Dialect::new(&copy.options) {
        None if exists => vec![],
        None => of_parquet(call, loader, path, &copy.columns).await?,
        Some(dialect) => {
            let files = loader.lakes().list(path).await?.files;
            if copy.columns.is_empty() {
                let name = |(field, number): (String, usize)| Name {
                    text: if dialect.header && !field.is_empty() { field } else { format!("column{number}") },
                    position: copy.table.position,
                };
                copy.columns = header(loader, &files, &dialect).await?.into_iter().zip(1..).map(name).collect();
            }
            if exists { vec![] } else { of_text(loader, &copy, &files, dialect).await? }
        }
    };
    if let Some(name) = columns.iter().map(|column| &column.name).duplicates().next() {
        return Err(Error::new(Code::DUPLICATE_COLUMN, format!("the files have the column \"{name}\" more than once")));
    }
    let mut table = Table { name: copy.table.text.clone(), columns: vec![] };
    columns.into_iter().try_for_each(|column| table.add_column(column))?;
    Ok((copy, (!exists).then_some(table)))
}

/// The first file's first record. Fields are loaded by their places, so all files must have the same header.
async fn header(loader: &Loader, files: &[Object], dialect: &Dialect) -> Result<Vec<String>> {
    let of = async |file: &Object| {
        first_record(decompressed(&file.address.key, loader.lakes().stream(file).await?), dialect).await
    };
    let first = of(&files[0]).await?;
    for file in files[1..].iter().filter(|_| dialect.header) {
        if of(file).await? != first {
            let message = format!("the files \"{}\" and \"{}\" have different headers", files[0].address, file.address);
            return Err(Error::new(Code::BAD_COPY, message));
        }
    }
    Ok(first)
}

/// Those that are `listed`, or else all.
async fn of_parquet(call: &Call, loader: &Loader, path: &str, listed: &[Name]) -> Result<Vec<TableColumn>> {
    let snapshot = loader.lakes().snapshot(&Location { stored_as: StoredAs::Parquet, path: path.to_owned() }).await?;
    snapshot.notices().for_each(|notice| call.notice(notice));
    let mut columns = snapshot.columns();
    columns.retain(|column| listed.is_empty() || listed.iter().any(|name| name.text == column.name));
    Ok(columns)
}

/// The statement's columns, and then those of the folders' names.
async fn of_text(loader: &Loader, copy: &CopyFrom, files: &[Object], dialect: Dialect) -> Result<Vec<TableColumn>> {
    let mut columns = Vec::from_iter(copy.columns.iter().map(|name| TableColumn::new(name.text.clone(), Type::Text)));
    let table = Table { name: copy.table.text.clone(), columns: columns.clone() };
    let target = Arc::new(Target { positions: (0..columns.len()).collect(), table });
    let mut batches =
        Arc::new(Files::new(files, Some(dialect))).read_all(loader.clone(), (0..files.len()).collect(), target);
    let mut shapes = vec![Shape::Unseen; columns.len()];
    let reading = async move {
        while let Some(batch) = batches.try_next().await? {
            for (shape, values) in shapes.iter_mut().zip(&batch.columns) {
                *shape = (0..batch.rows).fold(*shape, |shape, row| shape.with(|| values.value(row)));
            }
        }
        Ok(shapes)
    };
    let shapes = loader.dataflow.node.pools.of(Priority::Bulk).spawn(reading).await?;
    columns.iter_mut().zip(shapes).for_each(|(column, shape)| column.ty = shape.ty());

    let folders = Vec::from_iter(files.iter().flat_map(|file| folder_values(&file.address.key)).unique());
    for name in folders.iter().map(|(name, _)| name).unique() {
        if !columns.iter().any(|column| column.name.eq_ignore_ascii_case(name)) {
            let texts = folders.iter().filter(|(other, _)| other == name).filter_map(|(_, text)| text.as_deref());
            columns.push(TableColumn::new(name.to_string(), type_of_folders(&texts.collect_vec())));
        }
    }
    Ok(columns)
}

/// What all the values of a column have been so far.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Unseen,
    /// With at most so many digits before the point, and after it.
    Number {
        whole: usize,
        scale: usize,
    },
    Of(Type),
}

impl Shape {
    fn with(self, value: impl FnOnce() -> Value) -> Shape {
        if self == Shape::Of(Type::Text) {
            return self;
        }
        let Value::Text(text) = value() else { return self };
        match (self, Shape::of(&text)) {
            (Shape::Unseen, next) => next,
            (Shape::Number { whole, scale }, Shape::Number { whole: more, scale: finer }) => {
                Shape::Number { whole: whole.max(more), scale: scale.max(finer) }
            }
            (Shape::Number { .. }, Shape::Of(Type::Numeric)) | (Shape::Of(Type::Numeric), Shape::Number { .. }) => {
                Shape::Of(Type::Numeric)
            }
            (Shape::Of(ty), Shape::Of(next)) => Shape::Of(ty.common(next).unwrap_or(Type::Text)),
            _ => Shape::Of(Type::Text),
        }
    }

    fn of(text: &str) -> Shape {
        let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if is_digits(whole) && is_digits(fraction) && whole.len() + fraction.len() > 0 {
            // A postcode or a telephone number would lose its zeros.
            let is_code = whole.len() > 1 && whole.starts_with('0');
            let scale = fraction.len().max(unsigned.contains('.').into());
            return if is_code { Shape::Of(Type::Text) } else { Shape::Number { whole: whole.len(), scale } };
        }
        let has_date = text.len() >= 10 && text.as_bytes()[4] == b'-' && text.as_bytes()[7] == b'-';
        let ty = match text.get(10..).filter(|_| has_date) {
            Some("") => Type::Date,
            Some(time) if time.bytes().skip(1).all(|byte| b"0123456789:.".contains(&byte)) => Type::Timestamp,
            Some(_) => Type::Timestamptz,
            None if ["true", "false", "t", "f"].iter().any(|word| word.eq_ignore_ascii_case(text)) => Type::Bool,
            None if text.contains(['e', 'E']) => Type::Numeric,
            None => Type::Text,
        };
        Shape::Of(if Value::parse(text, ty).is_ok() { ty } else { Type::Text })
    }

    fn ty(self) -> Type {
        match self {
            Shape::Unseen => Type::Text,
            Shape::Number { whole: ..=18, scale: 0 } => Type::Int8,
            Shape::Number { whole, scale } => match PRECISIONS.into_iter().find(|digits| whole + scale <= *digits) {
                Some(digits) => Type::Decimal { precision: Some(digits as u8), scale: scale as u16 },
                None => Type::Numeric,
            },
            Shape::Of(ty) => ty,
        }
    }
}
