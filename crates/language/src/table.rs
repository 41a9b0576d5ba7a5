//! What `CREATE TABLE` declares.

use exact::{Code, Column, Dates, Error, Result, Type, Value};
use serde::{Deserialize, Serialize};

use crate::bind::former_names::either;
use crate::limits::{MAX_COLUMNS, too_complex};
use crate::{Field, Name};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub columns: Vec<TableColumn>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableColumn {
    pub name: String,
    pub ty: Type,
    /// The `n` of `varchar(n)`.
    pub max_chars: Option<u32>,
    /// Whether it is a `varchar` or a `text`, if that is known. It is not of a capture, nor of an old table.
    pub is_varchar: Option<bool>,
    pub not_null: bool,
    pub default: Value,
    /// A number that is the default, with the digits that it was written with. Another type rounds it anew.
    pub unrounded_default: Option<Value>,
    /// A date, a time or a text that is the default, as it was written and with its type then. Another type casts it anew.
    pub uncast_default: Option<(Value, Type)>,
    /// A default that computes with instants, as it was written and with the settings that its literals are read under.
    /// [`TableColumn::default_under`] computes it in each writer's time zone.
    #[serde(default)]
    pub zoned_default: Option<(String, Dates)>,
    /// By which a scenario may call it too, since a capture does.
    #[serde(skip)]
    pub former_names: Vec<String>,
}

impl Table {
    /// How an expression over a single row of this table refers to the column at `position`.
    pub fn column(&self, position: usize) -> Column {
        Column { id: position as u32, ty: self.columns[position].ty }
    }

    /// A capture or a view, as a relation to select from.
    pub fn of_fields(name: &str, fields: &[Field]) -> Table {
        let columns = fields.iter().map(|field| TableColumn::new(field.name.clone(), field.ty)).collect();
        Table { name: name.to_owned(), columns }
    }

    /// The positions of the columns in a statement's list. An empty list stands for all.
    pub fn positions(&self, names: &[Name]) -> Result<Vec<usize>> {
        if names.is_empty() {
            return Ok((0..self.columns.len()).collect());
        }
        let mut positions = Vec::new();
        for name in names {
            let position = self.position(name)?;
            if positions.contains(&position) {
                return Err(repeated_column(name));
            }
            positions.push(position);
        }
        Ok(positions)
    }

    /// Puts a column last, unless there are too many.
    pub fn add_column(&mut self, column: TableColumn) -> Result<()> {
        if self.columns.len() == MAX_COLUMNS {
            return Err(too_complex("columns", MAX_COLUMNS));
        }
        self.columns.push(column);
        Ok(())
    }

    /// Where the column of this name is.
    pub fn position(&self, name: &Name) -> Result<usize> {
        let own = self.columns.iter().position(|column| column.name == name.text);
        let former = self.columns.iter().position(|column| column.former_names.contains(&name.text));
        either(&name.text, own, former).map_err(|error| error.at(name.position))?.ok_or_else(|| {
            let message = format!("column \"{}\" of relation \"{}\" does not exist", name.text, self.name);
            Error::new(Code::UNKNOWN_COLUMN, message).at(name.position)
        })
    }
}

impl TableColumn {
    /// A column without a length, a constraint or a default.
    pub fn new(name: String, ty: Type) -> TableColumn {
        TableColumn {
            name,
            ty,
            max_chars: None,
            is_varchar: None,
            not_null: false,
            default: Value::Null,
            unrounded_default: None,
            uncast_default: None,
            zoned_default: None,
            former_names: Vec::new(),
        }
    }
}

pub(crate) fn repeated_column(name: &Name) -> Error {
    Error::new(Code::DUPLICATE_COLUMN, format!("column \"{}\" specified more than once", name.text)).at(name.position)
}
