//! `CREATE TABLE … AS` and `ALTER TABLE`, whose meaning depends on columns that the statement does not spell out.

use std::sync::Arc;

use exact::{Code, Dates, Error, Expr, Result, Type, Value};
use sqlparser::ast;

use crate::table::repeated_column;
use crate::{
    Binder, CreateTable, Declared, Field, KeyKind, Layout, Name, Query, Select, Table, TableColumn, WhatIf,
    WrittenConstraint, WrittenRule, bind,
};

/// `CREATE TABLE name [(column, …)] AS [WHAT IF (…)] SELECT …`
#[derive(Clone, Debug)]
pub struct CreateTableAs {
    pub name: Name,
    pub what_if: Option<WhatIf>,
    pub select: Select,
    pub if_not_exists: bool,
    /// False after `WITH NO DATA`.
    pub with_data: bool,
    /// New names for the first columns.
    pub(crate) columns: Vec<Name>,
    pub(crate) storage: Storage,
}

/// `DISTRIBUTED …` and `PARTITION BY …`, as written.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Storage {
    pub layout: Option<Layout>,
    /// Of `DISTRIBUTED BY`.
    pub keys: Vec<Name>,
    pub partition_by: Option<Arc<ast::Expr>>,
}

/// `LIKE table [INCLUDING …]`, among a new table's columns.
#[derive(Clone, Debug, PartialEq)]
pub struct Like {
    pub table: Name,
    /// How many written columns come before it.
    pub(crate) place: usize,
    pub(crate) has_defaults: bool,
    pub has_checks: bool,
    pub has_keys: bool,
}

/// `ALTER TABLE [IF EXISTS] name alteration, …`
#[derive(Clone, Debug)]
pub struct AlterTable {
    pub name: Name,
    pub if_exists: bool,
    pub alterations: Vec<Alteration>,
}

/// One part of an `ALTER TABLE`.
#[derive(Clone, Debug)]
pub enum Alteration {
    /// `RENAME TO` or `SET SCHEMA`.
    Rename {
        /// The whole new name.
        to: Name,
        /// Whether it is `SET SCHEMA`, for which that may be the old one.
        may_stay: bool,
    },
    /// `REFRESH COLUMNS`, by which an external table takes those that its lake has now.
    RefreshColumns,
    /// `SET LOCATION` or `SET CATALOG`, by which an external table is looked for elsewhere.
    SetLocation(crate::Whereabouts),
    AddColumn {
        column: TableColumn,
        if_not_exists: bool,
        /// They come with it, or not at all.
        constraints: Vec<WrittenConstraint>,
    },
    DropColumn {
        column: Name,
        if_exists: bool,
        cascade: bool,
    },
    RenameColumn {
        column: Name,
        to: Name,
    },
    SetDefault {
        column: Name,
        default: Option<Written>,
    },
    SetNotNull {
        column: Name,
        not_null: bool,
    },
    /// Of `to`, only the type and the length count.
    SetType {
        column: Name,
        to: TableColumn,
        using: Option<Written>,
    },
    /// Also `CREATE UNIQUE INDEX`, which alone can have `IF NOT EXISTS`.
    AddConstraint {
        constraint: WrittenConstraint,
        if_not_exists: bool,
    },
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameConstraint {
        name: String,
        to: String,
    },
}

/// An expression that is yet to be bound to a table, and its text.
#[derive(Clone, Debug)]
pub struct Written(pub(crate) Arc<ast::Expr>, pub(crate) String);

impl TableColumn {
    /// Gives it a default, or none.
    pub fn set_default(&mut self, written: Option<&Written>, dates: Dates) -> Result<()> {
        self.default = written.map_or(Ok(Value::Null), |written| bind::column_default(&written.0, self, dates))?;
        let unlimited = TableColumn::new(self.name.clone(), Type::Numeric);
        // A quoted literal or a cast is a float from the start.
        let number = written.filter(|written| self.ty.is_number() || (self.ty.is_float() && is_a_number(&written.0)));
        self.unrounded_default = number.and_then(|number| bind::column_default(&number.0, &unlimited, dates).ok());
        self.uncast_default = written.and_then(|written| match bind::free_constant(&written.0, dates) {
            Ok((value, Some(ty))) if ty.is_moment() && ty != self.ty => Some((value, ty)),
            Ok((value @ Value::Text(_), None | Some(Type::Text))) if self.has_cut(&value) => Some((value, Type::Text)),
            _ => None,
        });
        let is_zoned = |written: &&Written| {
            let own_type = bind::free_constant(&written.0, dates).ok().and_then(|(_, ty)| ty);
            match is_a_literal(&written.0) && own_type.is_none_or(|ty| ty == self.ty) {
                true => false,
                false => self.ty.innermost() == Type::Timestamptz || bind::has_instant(&written.0, dates),
            }
        };
        self.zoned_default = written.filter(is_zoned).map(|written| (written.1.clone(), dates));
        Ok(())
    }

    /// What a row gets from a session with these settings. As in PostgreSQL, literals keep the meaning that they had when the default
    /// was set, and all else is computed in the writer's time zone.
    pub fn default_under(&self, dates: Dates) -> Result<Value> {
        let text = match (&self.zoned_default, &self.uncast_default) {
            (Some((text, written)), _) => crate::with_literals_as_stored(text, *written, dates)?,
            (None, Some((moment, ty))) if [*ty, self.ty].map(Type::innermost).contains(&Type::Timestamptz) => {
                moment.to_sql(*ty)
            }
            _ => return Ok(self.default.clone()),
        };
        let value = crate::parse::expression(&text).and_then(|written| bind::column_default(&written, self, dates));
        value.map_err(|error| Error { position: None, ..error })
    }

    /// Takes over the default of the column whose place it takes.
    pub fn inherit_default(&mut self, old: &TableColumn, dates: Dates) -> Result<()> {
        if old.default.is_null() {
            return Ok(());
        }
        let (value, ty) = match (&old.unrounded_default, &old.uncast_default) {
            (Some(number), _) => (number, Type::Numeric),
            (None, Some((moment, ty))) => (moment, *ty),
            (None, None) => (&old.default, old.ty),
        };
        let table = Table { name: String::new(), columns: vec![TableColumn::new(old.name.clone(), ty)] };
        let column = Written::column(&Name { text: old.name.clone(), position: 1 });
        self.default = column.assigned_to(self, &table, dates)?.evaluate_row(&|_| value.clone())?;
        self.unrounded_default.clone_from(&old.unrounded_default);
        self.uncast_default =
            ((ty.innermost().is_moment() && ty != self.ty) || self.has_cut(value)).then(|| (value.clone(), ty));
        self.zoned_default.clone_from(&old.zoned_default);
        self.default = self.default_under(dates)?;
        Ok(())
    }

    /// Whether its length has cut trailing spaces off the text that its default was made from.
    fn has_cut(&self, written: &Value) -> bool {
        self.max_chars.is_some() && matches!(written, Value::Text(_)) && *written != self.default
    }
}

impl Written {
    /// As the value that a column is given, from the row of a table.
    pub fn assigned_to(&self, column: &TableColumn, table: &Table, dates: Dates) -> Result<Expr> {
        bind::assigned_from_row(&self.0, column, table, dates)
    }

    /// Just a column.
    pub fn column(name: &Name) -> Written {
        Written(Arc::new(ast::Expr::Identifier(ast::Ident::with_quote('"', &name.text))), crate::quote(&name.text))
    }
}

impl AlterTable {
    /// Its command tag.
    pub fn tag(&self) -> &'static str {
        let [Alteration::AddConstraint { constraint, .. }] = &self.alterations[..] else { return "ALTER TABLE" };
        if matches!(constraint.rule, WrittenRule::Key { kind: KeyKind::Index, .. }) {
            "CREATE INDEX"
        } else {
            "ALTER TABLE"
        }
    }

    /// Those that it sets.
    pub fn locations(&self) -> impl Iterator<Item = &str> {
        self.alterations
            .iter()
            .filter_map(|it| if let Alteration::SetLocation(to) = it { Some(&*to.path) } else { None })
    }
}

impl Storage {
    /// The statement that creates this table so.
    pub(crate) fn of(&self, table: Table, if_not_exists: bool) -> Result<CreateTable> {
        let layout = match self.keys.is_empty() {
            true => self.layout,
            // Rows that agree on several columns agree on the first, so it alone keeps them together.
            false => Some(Layout::By(table.positions(&self.keys)?[0])),
        };
        let partition_by = self.partition_by.as_ref().map(|key| bind::partition_key(key, &table)).transpose()?;
        Ok(CreateTable {
            table,
            layout,
            partition_by,
            if_not_exists,
            constraints: vec![],
            likes: vec![],
            storage: Storage::default(),
        })
    }
}

impl CreateTable {
    /// The same statement with the columns of these tables, one for each `LIKE`, written out.
    pub fn with_columns_of(&self, patterns: &[&Table]) -> Result<CreateTable> {
        let mut columns = self.table.columns.clone();
        for (like, pattern) in self.likes.iter().zip(patterns).rev() {
            let mut copies = pattern.columns.clone();
            for copy in copies.iter_mut().filter(|_| !like.has_defaults) {
                copy.set_default(None, Dates::default())?;
            }
            columns.splice(like.place..like.place, copies);
        }
        let mut table = Table { name: self.table.name.clone(), columns: vec![] };
        for column in columns {
            if table.columns.iter().any(|earlier| earlier.name == column.name) {
                return Err(Error { position: None, ..repeated_column(&Name { text: column.name, position: 1 }) });
            }
            table.add_column(column)?;
        }
        Ok(CreateTable { constraints: self.constraints.clone(), ..self.storage.of(table, self.if_not_exists)? })
    }
}

impl CreateTableAs {
    /// Its query, and the table to create for that.
    pub fn bind(&self, binder: &mut Binder) -> Result<(Query, CreateTable)> {
        let (query, declared) = binder.query_of_new_table(&self.select)?;
        let mut table = Table::of_renamed_fields(&self.name.text, &query.fields, &self.columns)?;
        for ((column, output), declared) in table.columns.iter_mut().zip(query.plan.columns()).zip(declared) {
            column.is_varchar = binder.is_varchar(output);
            (column.ty, column.max_chars) = match (declared, column.ty) {
                (Some(Declared { ty, max_chars }), _) => (ty, max_chars),
                // That all its values have one scale is true of this query, and need not be of rows that come later.
                (None, ty) if ty != ty.undeclared() => (ty.undeclared(), None),
                (None, Type::Interval) => {
                    return Err(Error::unsupported(format_args!("a column of type {}", column.ty))
                        .with_hint(format!("Cast {} to text.", crate::quote(&column.name))));
                }
                (None, ty) => (ty, None),
            };
        }
        Ok((query, self.storage.of(table, self.if_not_exists)?))
    }
}

impl Table {
    /// A query's result as a relation that is to have a name. Its first columns are called by `names`.
    pub fn of_renamed_fields(name: &str, fields: &[Field], names: &[Name]) -> Result<Table> {
        if let Some(surplus) = names.get(fields.len()) {
            return Err(Error::new(Code::SYNTAX, "too many column names were specified").at(surplus.position));
        }
        let mut table = Table::of_fields(name, fields);
        table.columns.iter_mut().zip(names).for_each(|(column, name)| column.name.clone_from(&name.text));
        for (position, column) in table.columns.iter().enumerate() {
            if table.columns[..position].iter().any(|earlier| earlier.name == column.name) {
                let error = repeated_column(&Name { text: column.name.clone(), position: 1 });
                return Err(Error { position: None, ..error });
            }
        }
        Ok(table)
    }
}

/// Whether it is one literal, with or without a type.
fn is_a_literal(written: &ast::Expr) -> bool {
    match written {
        ast::Expr::Nested(expr) => is_a_literal(expr),
        ast::Expr::Cast { expr, .. } => matches!(**expr, ast::Expr::Value(_)),
        _ => matches!(written, ast::Expr::Value(_) | ast::Expr::TypedString(_)),
    }
}

/// Whether it is digits, with or without a sign.
fn is_a_number(written: &ast::Expr) -> bool {
    match written {
        ast::Expr::Value(literal) => matches!(literal.value, ast::Value::Number(..)),
        ast::Expr::Nested(expr) | ast::Expr::UnaryOp { expr, .. } => is_a_number(expr),
        _ => false,
    }
}
