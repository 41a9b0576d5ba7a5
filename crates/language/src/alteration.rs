//! `CREATE TABLE … AS` and `ALTER TABLE`, whose meaning depends on columns that the statement does not spell out.

use std::ops::ControlFlow;
use std::sync::Arc;

use algebra::{Plan, Source};
use exact::{Code, Column, Error, Expr, Result, Type, Value};
use sqlparser::ast;

use crate::syntax::Form;
use crate::table::repeated_column;
use crate::{CreateTable, Field, Layout, Name, Query, Select, Table, TableColumn, WhatIf, bind};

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
#[derive(Clone, Debug, Default)]
pub(crate) struct Storage {
    pub layout: Option<Layout>,
    /// Of `DISTRIBUTED BY`.
    pub keys: Vec<Name>,
    pub partition_by: Option<Arc<ast::Expr>>,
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
    /// `RENAME TO` or `SET SCHEMA`: the whole new name.
    Rename(Name),
    AddColumn {
        column: TableColumn,
        if_not_exists: bool,
    },
    DropColumn {
        column: Name,
        if_exists: bool,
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
    /// A constraint that is accepted and not enforced, as written.
    Unenforced(String),
}

/// An expression that is yet to be bound to a table.
#[derive(Clone, Debug)]
pub struct Written(pub(crate) Arc<ast::Expr>);

impl Written {
    /// As the default of this column.
    pub fn default_of(&self, column: &TableColumn) -> Result<Value> {
        bind::column_default(&self.0, column)
    }

    /// As the value that a column is given, from the row of a table.
    pub fn assigned_to(&self, column: &TableColumn, table: &Table) -> Result<Expr> {
        bind::assigned_from_row(&self.0, column, table)
    }

    /// Just a column.
    pub fn column(name: &Name) -> Written {
        Written(Arc::new(ast::Expr::Identifier(ast::Ident::with_quote('"', &name.text))))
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
        Ok(CreateTable { table, layout, partition_by, if_not_exists, unenforced: vec![] })
    }
}

impl CreateTableAs {
    /// The table to create for its query. `tables` finds those that the query reads, and no capture.
    pub fn table_for<'a>(&self, query: &Query, tables: &dyn Fn(&str) -> Option<&'a Table>) -> Result<CreateTable> {
        let mut table = Table::of_renamed_fields(&self.name.text, &query.fields, &self.columns)?;
        // The binder leaves no trace of a cast that only lifts a limit, so the plan cannot tell of those.
        let widened = columns_cast_to_plain_numeric(&self.select);
        let declared_by = |name: &str, position: usize| {
            tables(name).map(|table| &table.columns[position]).filter(|column| !widened.contains(&column.name))
        };
        for (place, (column, output)) in table.columns.iter_mut().zip(query.plan.columns()).enumerate() {
            if let Some(ty) = outermost_cast(&self.select, place) {
                *column = bind::stored_column(column.name.clone(), ty)?;
                continue;
            }
            let source = source_column(&query.plan, output, &declared_by);
            column.max_chars = source.and_then(|source| source.max_chars);
            match column.ty {
                // That all its values have one scale is true of this query, and need not be of rows that come later.
                Type::Decimal { .. } if source.is_none() => column.ty = Type::Numeric,
                Type::Interval | Type::Json => {
                    return Err(Error::unsupported(format_args!("a column of type {}", column.ty))
                        .with_hint(format!("Cast {} to text.", crate::quote(&column.name))));
                }
                _ => {}
            }
        }
        self.storage.of(table, self.if_not_exists)
    }
}

/// The table's column that a plan's column comes straight from. Of a union, that of the first branch, if all are alike.
fn source_column<'a>(
    plan: &Plan,
    wanted: Column,
    declared_by: &dyn Fn(&str, usize) -> Option<&'a TableColumn>,
) -> Option<&'a TableColumn> {
    match plan {
        Plan::Scan { source: Source::Named(name), columns } => {
            declared_by(name, columns.iter().find(|(_, column)| *column == wanted)?.0)
        }
        Plan::Extend { input, column, value: Expr::Column(other) } if *column == wanted => {
            source_column(input, *other, declared_by)
        }
        Plan::Union { inputs, columns } => {
            let place = columns.iter().position(|column| *column == wanted)?;
            let mut sources = inputs.iter().map(|input| source_column(input, input.columns()[place], declared_by));
            sources
                .next()?
                .filter(|first| sources.all(|other| other.is_some_and(|other| other.max_chars == first.max_chars)))
        }
        _ => source_column(
            plan.inputs().into_iter().find(|input| input.columns().contains(&wanted))?,
            wanted,
            declared_by,
        ),
    }
}

/// The type that the item at this place of a select list is cast to, if no `*` before it hides its place.
fn outermost_cast(select: &Select, place: usize) -> Option<&ast::DataType> {
    let Form::Tree(query) = &select.0 else { return None };
    let ast::SetExpr::Select(select) = &*query.body else { return None };
    let items = select.projection.get(..=place)?.iter().map(|item| match item {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    match items.collect::<Option<Vec<_>>>()?.pop()? {
        ast::Expr::Cast { data_type, .. } => Some(data_type),
        _ => None,
    }
}

fn columns_cast_to_plain_numeric(select: &Select) -> Vec<String> {
    let Form::Tree(query) = &select.0 else { return vec![] };
    let mut names = vec![];
    _ = ast::visit_expressions(query.as_ref(), |cast| {
        if let ast::Expr::Cast { expr, data_type, .. } = cast
            && bind::stored_column(String::new(), data_type).is_ok_and(|column| column.ty == Type::Numeric)
        {
            match &**expr {
                ast::Expr::Identifier(name) => names.push(name.value.clone()),
                ast::Expr::CompoundIdentifier(path) => names.extend(path.last().map(|name| name.value.clone())),
                _ => {}
            }
        }
        ControlFlow::<()>::Continue(())
    });
    names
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
