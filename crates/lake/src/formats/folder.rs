//! A folder of Parquet files. Its state is its listing, and its columns are all that any file or folder name has.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use exact::{Bounds, DateOrder, Result, Type};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Contents, Location, identity_of, several_at_once};
use crate::columns::{Columns, LakeColumn, Place, common_type, is_lossless};
use crate::files::{Listing, Stores, bucket_of, folder_value, folder_values, path_of};
use crate::lakes::Reading;
use crate::names::places_of;
use crate::parquet_file::{ParquetFile, StoredField};
use crate::shape::Shape;
use crate::snapshot::{DataFile, Object, Snapshot, exactly};
use crate::statistics::spanning;

pub(crate) struct State {
    files: Vec<Object>,
    notices: Vec<String>,
    /// The path of a file that is left out, and may have rows.
    pub(super) passed_over: Option<String>,
}

/// What a footer says, before the table's columns are known.
pub(crate) struct Outline {
    rows: u64,
    /// Shared with other files, as far as they agree.
    fields: Arc<[StoredField]>,
    /// For each field.
    bounds: Vec<Bounds>,
}

/// The next snapshot need not read these again.
pub(crate) type Outlines = HashMap<Object, Arc<Outline>>;

impl State {
    pub(super) async fn of(stores: &Stores, location: &Location) -> Result<State> {
        let (Listing { files, notices, passed_over, .. }, bucket) =
            (stores.listing(&location.path, true).await?, bucket_of(&location.path)?);
        files.iter().try_for_each(|file| file.check_written(bucket))?;
        let files = files.into_iter().map(|file| Object { bucket: bucket.map(str::to_owned), file }).collect();
        Ok(State { files, notices, passed_over: passed_over.map(|key| path_of(bucket, &key)) })
    }

    pub(super) fn identity(&self) -> String {
        self.files.iter().map(|object| identity_of(&object.file)).join("\n")
    }

    pub(super) async fn read(
        self,
        stores: &Stores,
        location: &Location,
        earlier: Option<&Reading>,
    ) -> Result<Contents> {
        let last_fields = &Mutex::default();
        let outline = async |file| match earlier.and_then(|earlier| earlier.outlines.get(file)) {
            Some(known) => Ok(known.clone()),
            None => Object::open(file, stores).await.map(|parquet| Arc::new(Outline::of(&parquet, last_fields))),
        };
        let outlines = several_at_once(self.files.iter().map(outline).collect()).await?;
        let mut contents = Contents { notices: self.notices, ..Contents::default() };
        let schemas = outlines.iter().map(|it| &*it.fields).unique_by(|fields| fields.as_ptr()).collect_vec();
        add_stored_columns(&mut contents, &schemas, location);
        for (object, outline) in self.files.iter().zip(&outlines) {
            outline.widen_for_folders(object, &mut contents.columns);
        }
        contents.folder_columns = add_columns_of_folders(&mut contents, &self.files);
        for (object, outline) in self.files.iter().zip(&outlines) {
            contents.files.push(outline.describe(object, &contents.columns).map_err(|error| object.blame(error))?);
        }
        Ok(Contents { outlines: self.files.into_iter().zip(outlines).collect(), ..contents })
    }
}

fn add_stored_columns(contents: &mut Contents, schemas: &[&[StoredField]], location: &Location) {
    let mut untyped = Columns::default();
    for fields in schemas {
        let known = (0..untyped.all.len()).flat_map(|position| untyped.candidates(position, fields)).collect_vec();
        let new = fields.iter().enumerate().filter(|(number, _)| !known.contains(number));
        untyped.all.extend(new.map(|(_, field)| LakeColumn::named(&field.name, Type::Text)));
    }
    for (position, column) in untyped.all.iter().enumerate() {
        let of_schema = |fields: &&[StoredField]| {
            Vec::from_iter(untyped.candidates(position, fields).into_iter().map(|at| fields[at].clone()))
        };
        let fields = schemas.iter().flat_map(of_schema).filter(|field| !matches!(field.ty, Ok(None))).collect_vec();
        let types = fields.iter().filter_map(|field| field.ty.clone().ok().flatten()).collect_vec();
        // A writer that saw only NULLs in a column may have given it no type.
        let first = types.first().copied().unwrap_or(Type::Text);
        let common = types.iter().try_fold(first, |common, ty| common_type(common, *ty));
        let named = fields.iter().map(|field| &field.read_as).unique().join(" and ");
        match common.filter(|_| types.len() == fields.len()) {
            Some(ty) => contents.columns.all.push(LakeColumn { ty, ..column.clone() }),
            None if types.is_empty() => contents.leave_out(&column.name, named),
            None => {
                let refusal =
                    location.refusal(format_args!("column \"{}\" has the types {named} in its files", column.name));
                contents.mixed.push((column.name.clone(), refusal));
            }
        }
    }
}

/// One for each name that only folders have, outermost first. Gives their number.
fn add_columns_of_folders(Contents { columns, mixed, .. }: &mut Contents, files: &[Object]) -> usize {
    let (stored, mut texts) = (columns.all.len(), BTreeMap::<_, Vec<_>>::new());
    for (name, text) in files.iter().flat_map(|it| folder_values(&it.file.key).collect_vec().into_iter().rev()).unique()
    {
        let is_left_out = mixed.iter().any(|(column, _)| !places_of(column, &[&name]).is_empty());
        if !name.is_empty() && !is_left_out && position_of(columns, &name).is_none() {
            columns.all.push(LakeColumn::named(&name, Type::Text));
        }
        if let Some(position) = position_of(columns, &name).filter(|position| *position >= stored) {
            texts.entry(position).or_default().push(text);
        }
    }
    texts.into_iter().for_each(|(position, texts)| columns.all[position].ty = Shape::of_folders(&texts).ty());
    columns.all.len() - stored
}

impl Reading {
    /// Fails if no one type holds a column's values. With the `known` columns of a table, only those count.
    pub fn check_types(&self, known: Option<&Columns>) -> Result<()> {
        let counts = |name: &str| known.is_none_or(|known| position_of(known, name).is_some());
        self.mixed.iter().find(|(name, _)| counts(name)).map_or(Ok(()), |(_, refusal)| Err(refusal.clone()))
    }

    /// Its snapshot, for a table that has the `known` columns. The type of one that only folders give is guessed from the values
    /// of the day, so it stays the table's while that holds them all: `month=01` is 1 in a table that began in October.
    pub fn snapshot_for(&self, known: &Columns) -> Cow<'_, Snapshot> {
        let mut snapshot = Cow::Borrowed(&self.snapshot);
        let places = self.snapshot.columns.places_among(known).into_iter().enumerate();
        for (position, place) in places.skip(self.snapshot.columns.all.len() - self.folder_columns) {
            let ty = place.map(|place| known.all[place].ty).filter(|ty| *ty != snapshot.columns.all[position].ty);
            if let Some(retyped) = ty.and_then(|ty| with_folders_as(&snapshot, position, ty)) {
                snapshot = Cow::Owned(retyped);
            }
        }
        snapshot
    }
}

/// Absent unless the type holds the values of all folders for the column at this position.
fn with_folders_as(snapshot: &Snapshot, position: usize, ty: Type) -> Option<Snapshot> {
    let mut columns = Columns::clone(&snapshot.columns);
    columns.all[position].ty = ty;
    let (mut files, mut texts) = (vec![], BTreeMap::new());
    for file in snapshot.data_files() {
        let (mut file, paths) = (DataFile::clone(file), file.object.file.paths());
        let mut folders = paths.iter().flat_map(|path| folder_values(path));
        if let Some((name, text)) = folders.find(|(name, _)| position_of(&columns, name) == Some(position)) {
            let value = folder_value(&name, text, ty, DateOrder::Undeclared).ok()?;
            texts.insert(text.to_owned(), value.to_text(ty));
            file.constants.insert(position, value);
        }
        files.push(file);
    }
    // A text holds anything, and an integer is read from nothing that it would change.
    let holds = ty == Type::Text
        || ty.is_integer()
        || match Shape::of_folders(&texts.keys().map(String::as_str).collect_vec()) {
            Shape::Unseen => true,
            Shape::Of(own) => is_lossless(own, ty) && own != Type::Timestamptz,
        };
    // `code=7` and `code=007` are two folders.
    let stay_apart = !ty.is_integer() || texts.values().flatten().all_unique();
    (holds && stay_apart).then(|| Snapshot::new(snapshot.fingerprint, columns, files))
}

/// That of the column which a folder's name stands for.
fn position_of(columns: &Columns, name: &str) -> Option<usize> {
    let exact = columns.all.iter().position(|column| column.name == name);
    exact.or_else(|| columns.all.iter().position(|column| !places_of(&column.name, &[name]).is_empty()))
}

impl Outline {
    fn of(parquet: &ParquetFile, last_fields: &Mutex<Arc<[StoredField]>>) -> Outline {
        let bounds = |(number, field): (usize, &StoredField)| match field.ty {
            Ok(Some(ty)) => spanning(parquet.bounds(number, ty)),
            _ => Bounds::ANY,
        };
        let bounds = parquet.fields().iter().enumerate().map(bounds).collect();
        let essence = |field: &StoredField| (field.name.clone(), field.read_as.clone(), field.ty.clone().ok());
        let mut fields = last_fields.lock();
        if fields.iter().map(essence).ne(parquet.fields().iter().map(essence)) {
            *fields = parquet.fields().into();
        }
        Outline { rows: parquet.rows(), fields: fields.clone(), bounds }
    }

    /// Makes room for what its folders give to columns that only other files store.
    fn widen_for_folders(&self, object: &Object, columns: &mut Columns) {
        for (name, text) in object.file.paths().iter().flat_map(|path| folder_values(path)) {
            if let Some(position) = position_of(columns, &name)
                && columns.candidates(position, &self.fields).is_empty()
                && let Some(ty) =
                    crate::kept::needed_by_folder(text, columns.all[position].ty, DateOrder::Undeclared.into())
            {
                columns.all[position].ty = ty;
            }
        }
    }

    fn describe(&self, object: &Object, columns: &Columns) -> Result<DataFile> {
        let mut constants = BTreeMap::new();
        // Of folders for one column, the first path's innermost counts.
        for (name, text) in object.file.paths().iter().flat_map(|path| folder_values(path)) {
            if let Some(position) = position_of(columns, &name)
                && !constants.contains_key(&position)
                && columns.candidates(position, &self.fields).is_empty()
            {
                constants.insert(position, folder_value(&name, text, columns.all[position].ty, DateOrder::Undeclared)?);
            }
        }
        let bounds = |(position, column): (usize, &LakeColumn)| {
            let is_alike = |ty: Type| ty == column.ty || (ty.is_integer() && column.ty.is_integer());
            Result::<_>::Ok(match columns.place_in(position, &self.fields)? {
                Place::Stored(at) if matches!(self.fields[at].ty, Ok(Some(ty)) if is_alike(ty)) => {
                    self.bounds[at].clone()
                }
                Place::Stored(_) => Bounds::ANY,
                Place::Constant(value) => exactly(&value),
            })
        };
        Ok(DataFile::new(
            object.clone(),
            self.rows,
            constants,
            columns.all.iter().enumerate().map(bounds).try_collect()?,
        ))
    }
}
