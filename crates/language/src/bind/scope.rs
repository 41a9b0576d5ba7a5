//! What names mean at one place in a statement.

use std::collections::BTreeMap;

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Function, Result, Series};
use sqlparser::ast;

pub(super) use super::levels::Scopes;
use super::row_of_today::RowOfToday;
use super::series::set_outside_from;
use super::window::{WindowDefinition, windowing_error};
use crate::build::PlanBuilder;
use crate::build::expr::never_null_in;
use crate::build::grouping::Aggregates;
use crate::build::window::Windows;
use crate::mention::name_behind_alias;
use crate::relaxable::NewNames;
use crate::{Name, Step, Table, quote, truncated};

/// Named values, in the order that `*` lists them. Only a column of `USING` is more than a plain column.
pub(super) type Columns = Vec<(String, Expr)>;

/// The names that a `FROM`, or a part of one, brings.
#[derive(Clone, Default)]
pub(super) struct Scope {
    /// What a qualified name can refer to.
    pub relations: Vec<Relation>,
    /// What a bare name can refer to.
    pub columns: Columns,
    /// The [former names](super::former_names) that it can be too.
    pub former: Columns,
}

/// An item of a `FROM` that has a name.
#[derive(Clone)]
pub(super) struct Relation {
    /// Without a schema.
    pub name: Name,
    /// The whole name of the table or view, unless an alias hides it. Only then may a schema be written before `name`.
    pub whole_name: Option<String>,
    /// The alias that carries a view's whole name. PostgreSQL, which runs relaxed SQL, knows it by no other.
    pub stand_in: Option<String>,
    /// Whether it is a function of one column, which its own name then stands for too.
    pub is_scalar: bool,
    /// The places of its columns that are its table's primary key.
    pub primary_key: Option<Vec<usize>>,
    /// For a [report](super::report): the stored relations whose columns it has, whichever those are.
    pub stored: Vec<String>,
    /// If a join may pad its row with NULLs, a column that is NULL just then.
    pub presence: Option<Column>,
    pub columns: Columns,
    /// Its columns' [former names](super::former_names).
    pub former: Columns,
    /// Present if its whole row has other columns than its `*`.
    pub row: Option<RowOfToday>,
}

/// One use of a column's name.
pub(super) struct ColumnUse {
    pub column: Column,
    pub position: u32,
    /// Whether it is read before its query's rows are grouped, as in `WHERE` or inside an aggregate.
    pub is_before_grouping: bool,
}

/// One level of a statement, such as a `SELECT`, while its expressions are bound.
pub(super) struct QueryLevel {
    pub scope: Scope,
    pub clause: Clause,
    pub has_group_by: bool,
    /// Whether its `GROUP BY` has `ROLLUP`, `CUBE` or `GROUPING SETS`.
    pub has_grouping_sets: bool,
    /// The calls found so far that are computed apart from the expressions that they stand in.
    pub aggregates: Aggregates,
    pub windows: Windows,
    pub series: Option<(Column, Series)>,
    /// Whether that counts the parts of arrays or of JSON.
    pub series_is_of_parts: bool,
    /// What its `WINDOW` clause defines.
    pub named_windows: BTreeMap<String, WindowDefinition>,
    /// In a rehearsal, the windows that are yet to be bound, with their names.
    pub postponed_windows: Vec<(Option<String>, ast::WindowSpec)>,
}

/// The kind of place that an expression stands in, which decides what it may hold.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Clause {
    /// The select list, `HAVING` and `ORDER BY`: the only places for aggregates.
    Result,
    /// Any other part of a query, by its name in messages.
    Row(&'static str),
    /// No place at all. The level holds the items to the left in a `FROM`, which only `LATERAL` sees.
    Lateral,
    /// The condition of `WHY NOT` or `SHOW POLYNOMIAL`.
    Question,
    Scenario,
    /// A default, a domain, a scope or a row to store, by its name in messages.
    Plain(&'static str),
}

pub(super) const CHECK: Clause = Clause::Plain("check constraints");
pub(super) const GROUP_KEYS: Clause = Clause::Row("GROUP BY");
pub(super) const GROUPING_ARGUMENT: Clause = Clause::Row("the argument of grouping");
pub(super) const JOIN_CONDITIONS: Clause = Clause::Row("JOIN conditions");

impl Scope {
    /// The columns of something that has at most an alias for a name.
    pub fn of(alias: Option<Name>, columns: Columns) -> Scope {
        if let Some(Name { text, position }) = &alias
            && let Some(whole_name) = name_behind_alias(text)
        {
            let mut scope = Scope::of_named(&Name { text: whole_name.to_owned(), position: *position }, columns);
            scope.relations[0].stand_in = Some(text.clone());
            return scope;
        }
        let relation = alias.map(|name| Relation {
            name,
            whole_name: None,
            stand_in: None,
            is_scalar: false,
            primary_key: None,
            stored: Vec::new(),
            presence: None,
            columns: columns.clone(),
            former: Columns::new(),
            row: None,
        });
        Scope { relations: relation.into_iter().collect(), columns, former: Columns::new() }
    }

    /// The columns of a table or a view that goes by its own name.
    pub fn of_named(whole: &Name, columns: Columns) -> Scope {
        let name = Name { text: whole.text.rsplit('.').next().unwrap_or_default().to_owned(), ..*whole };
        let relation = Relation {
            name,
            whole_name: Some(whole.text.clone()),
            stand_in: None,
            is_scalar: false,
            primary_key: None,
            stored: Vec::new(),
            presence: None,
            columns: columns.clone(),
            former: Columns::new(),
            row: None,
        };
        Scope { relations: vec![relation], columns, former: Columns::new() }
    }

    /// A single row of a table, as [`Table::column`] numbers it.
    pub fn of_table(name: &str, table: &Table) -> Scope {
        Scope::of_named(&Name { text: name.to_owned(), position: 1 }, Scope::row_of(table))
    }

    /// A table's columns, as [`Table::column`] numbers them.
    pub fn row_of(table: &Table) -> Columns {
        table.columns.iter().enumerate().map(|(at, column)| (column.name.clone(), table.column(at).into())).collect()
    }

    /// The row of the table that a statement changes.
    pub fn of_target(step: &Step, columns: Columns) -> Scope {
        match &step.alias {
            Some(alias) => Scope::of(Some(alias.clone()), columns),
            None => Scope::of_named(&step.target, columns),
        }
    }

    /// Has the names of one column stand for another.
    pub fn replace(&mut self, old: Column, new: Column) {
        let all = self.relations.iter_mut().flat_map(|it| it.columns.iter_mut().chain(&mut it.former));
        let all = all.chain(&mut self.columns).chain(&mut self.former);
        all.filter(|(_, value)| *value == old.into()).for_each(|(_, value)| *value = new.into());
    }

    pub fn append(&mut self, other: Scope) -> Result<()> {
        let clashes = |new: &&Relation| self.relations.iter().any(|known| known.clashes_with(new));
        if let Some(Relation { name, .. }) = other.relations.iter().find(clashes) {
            let message = format!("table name \"{}\" specified more than once", name.text);
            return Err(Error::new(Code::new(b"42712"), message).with_hint("Give it an alias.").at(name.position));
        }
        self.relations.extend(other.relations);
        self.columns.extend(other.columns);
        self.former.extend(other.former);
        Ok(())
    }

    /// One of its values as SQL in which each column has its relation's name, if those are all `in_sight`.
    pub fn spelled(&self, value: &Expr, in_sight: &mut dyn FnMut(&Name) -> bool) -> Option<String> {
        for relation in &self.relations {
            let mut names = relation.columns.iter().filter(|(_, known)| known == value).map(|(name, _)| name);
            if let Some(name) = names.find(|name| find(&relation.columns, name).is_ok()) {
                return in_sight(&relation.name).then(|| format!("{}.{}", relation.qualifier(), quote(name)));
            }
        }
        // It is a column that `USING` has merged.
        let Expr::Call { function, args, ty } = value else { return None };
        let args = args.iter().map(|arg| self.spelled(arg, in_sight)).collect::<Option<Vec<_>>>()?.join(", ");
        match function.with_dates().1 {
            Function::Coalesce => Some(format!("coalesce({args})")),
            Function::Cast => Some(format!("CAST({args} AS {})", ty.undeclared())),
            _ => None,
        }
    }

    /// The same, where a relation's columns have [names of their own](Relation::distinct_names) and all are in sight.
    pub fn spelled_apart(&self, value: &Expr, new_names: &NewNames) -> Option<String> {
        self.spelled(value, &mut |_| true).or_else(|| {
            self.relations.iter().find_map(|relation| {
                let place = relation.columns.iter().position(|(_, known)| known == value)?;
                Some(format!("{}.{}", relation.qualifier(), quote(&relation.distinct_names(new_names)?[place])))
            })
        })
    }

    /// The columns of the relation at this position, each as [`Scope::spelled_apart`] has it.
    pub fn spelled_columns(&self, at: u32, new_names: &NewNames) -> Vec<(Column, String)> {
        let own = self.relations.iter().filter(|it| it.name.position == at).flat_map(|it| &it.columns);
        let spelled = |(_, value): &(String, Expr)| match value {
            Expr::Column(column) => Some((*column, self.spelled_apart(value, new_names)?)),
            _ => None,
        };
        own.filter_map(spelled).collect()
    }

    /// Whether only its schema tells the table at this position from another of these relations.
    pub fn has_namesake(&self, at: u32) -> bool {
        let (own, others): (Vec<_>, Vec<_>) = self.relations.iter().partition(|it| it.name.position == at);
        own.iter().any(|own| others.iter().any(|other| other.qualifier() == own.qualifier()))
    }

    /// Whether the column is one of a table whose whole primary key is among these values.
    pub fn is_decided_by(&self, column: Column, values: &[Expr]) -> bool {
        self.relations.iter().any(|Relation { columns, primary_key, presence, .. }| {
            let is_given = |place: &usize| columns.get(*place).is_some_and(|(_, own)| values.contains(own));
            (*presence == Some(column) || columns.iter().any(|(_, own)| *own == column.into()))
                && primary_key.as_ref().is_some_and(|key| key.iter().all(is_given))
        })
    }

    /// A column's qualified name, if it is one of these.
    pub fn name_of(&self, column: Column) -> Option<String> {
        let is_it = |(_, value): &&(String, Expr)| *value == Expr::Column(column);
        let qualified = self.relations.iter().find_map(|relation| {
            let mut all = relation.columns.iter().chain(relation.row.iter().flat_map(|row| &row.fields));
            all.find(is_it).map(|(name, _)| format!("{}.{name}", relation.name.text))
        });
        qualified.or_else(|| self.columns.iter().find(is_it).map(|(name, _)| name.clone()))
    }
}

impl Relation {
    /// If two of its columns have one name, which no query can then use: a name for each that no other has.
    pub fn distinct_names(&self, new_names: &NewNames) -> Option<Vec<String>> {
        let is_shared = |name: &String| find(&self.columns, name).is_err();
        let distinct = |(place, (name, _)): (usize, &(String, Expr))| match is_shared(name) {
            true => new_names.twin(place),
            false => name.clone(),
        };
        let has_twins = self.columns.iter().any(|(name, _)| is_shared(name));
        has_twins.then(|| self.columns.iter().enumerate().map(distinct).collect())
    }

    /// The select list that its `*` stands for, once its columns have distinct names.
    pub fn star(&self, new_names: &NewNames) -> String {
        let names = || self.columns.iter().map(|(name, _)| name.clone());
        let distinct = self.distinct_names(new_names).unwrap_or_else(|| names().collect());
        let item = |(name, distinct): (String, String)| {
            format!("{}.{} AS {}", self.qualifier(), quote(&distinct), quote(&name))
        };
        names().zip(distinct).map(item).collect::<Vec<_>>().join(", ")
    }

    /// What relaxed SQL writes before its columns.
    pub fn qualifier(&self) -> String {
        quote(self.stand_in.as_ref().unwrap_or(&self.name.text))
    }

    /// Two tables of one name may stand in one `FROM` if their schemas tell them apart.
    fn clashes_with(&self, other: &Relation) -> bool {
        let differ = matches!((&self.whole_name, &other.whole_name), (Some(one), Some(another)) if one != another);
        self.name.text == other.name.text && !differ
    }
}

/// Notes that a join may pad these relations of its `side`, whose rows are there only where they pass the conditions `on`. Gives a column
/// that tells whether they are.
pub(super) fn pad(relations: &mut [Relation], side: &mut Plan, on: &[Expr], builder: &mut PlanBuilder) -> Column {
    let columns = side.columns();
    let witness = on.iter().find_map(|condition| never_null_in(condition, &columns));
    let witness = witness.unwrap_or_else(|| {
        let constant = builder.compute(side, true.into());
        builder.witnesses.insert(constant);
        constant
    });
    // The witness of a join further in is NULL wherever this one pads it too.
    relations.iter_mut().for_each(|relation| _ = relation.presence.get_or_insert(witness));
    witness
}

impl QueryLevel {
    /// Refuses the result of a window function or a series among the columns that are `read` in a `place` that is
    /// computed before those are.
    pub fn check_computed_before_windows(&self, read: &[Column], place: &str) -> Result<()> {
        if self.windows.has_result_among(read) {
            Err(windowing_error(format!("window functions are not allowed in {place}")))
        } else if self.series.as_ref().is_some_and(|(column, _)| read.contains(column)) {
            Err(set_outside_from(place))
        } else {
            Ok(())
        }
    }
}

/// The one column of this name, if there is any.
pub(super) fn find<'c>(columns: &'c Columns, name: &str) -> Result<Option<&'c Expr>> {
    // `COMPARE` lengthens the names of its columns, and a statement that writes one out has had it truncated.
    let is_whole = columns.iter().any(|(known, _)| known == name);
    let is_meant = |known: &str| name == if is_whole { known } else { truncated(known) };
    let mut found = columns.iter().filter(|(known, _)| is_meant(known)).map(|(_, value)| value);
    match (found.next(), found.next()) {
        (first, None) => Ok(first),
        _ => Err(Error::new(Code::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))),
    }
}
