//! What names mean at one place in a statement.

use std::collections::BTreeMap;

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Function, Result, Series};
use sqlparser::ast;

use super::Binder;
use super::parameters::Parameters;
use super::series::set_outside_from;
use super::window::{WindowDefinition, windowing_error};
use crate::build::PlanBuilder;
use crate::build::expr::never_null_in;
use crate::build::grouping::Aggregates;
use crate::build::window::Windows;
use crate::mention::name_behind_alias;
use crate::relaxable::NewNames;
use crate::syntax::{is_reserved, start};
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
}

/// An item of a `FROM` that has a name.
#[derive(Clone)]
pub(super) struct Relation {
    /// Without a schema.
    pub name: Name,
    /// The whole name of the table or view, unless an alias hides it. Only then may a schema be written before `name`.
    whole_name: Option<String>,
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
    columns: Columns,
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
        });
        Scope { relations: relation.into_iter().collect(), columns }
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
        };
        Scope { relations: vec![relation], columns }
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
        let all = self.relations.iter_mut().flat_map(|relation| &mut relation.columns).chain(&mut self.columns);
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
            relation.columns.iter().find(is_it).map(|(name, _)| format!("{}.{name}", relation.name.text))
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

/// The levels of a statement around the expression that is being bound, by which its names are resolved.
#[derive(Default)]
pub(super) struct Scopes {
    /// The outermost first.
    pub levels: Vec<QueryLevel>,
    /// Each use of a column so far, in the order of binding.
    pub mentions: Vec<ColumnUse>,
    /// Whether these levels are in a [sealed](crate::seal) query.
    pub is_sealed: bool,
    /// Present if they are in a function's body.
    pub parameters: Option<Parameters>,
}

impl Scopes {
    pub(super) fn current(&mut self) -> &mut QueryLevel {
        self.levels.last_mut().expect("every expression is bound in a level")
    }

    pub(super) fn enter(&mut self, scope: Scope, clause: Clause) {
        self.levels.push(QueryLevel {
            scope,
            clause,
            has_group_by: false,
            has_grouping_sets: false,
            aggregates: Aggregates::default(),
            windows: Windows::default(),
            series: None,
            series_is_of_parts: false,
            named_windows: BTreeMap::new(),
            postponed_windows: Vec::new(),
        });
    }

    pub(super) fn leave(&mut self) -> QueryLevel {
        self.levels.pop().expect("a level was entered")
    }

    /// The columns of the nearest relation that `relation` or `schema.relation` names.
    pub(super) fn qualified(&self, path: &[ast::Ident]) -> Result<&Columns> {
        self.relation(path).map(|relation| &relation.columns)
    }

    /// That relation itself.
    pub(super) fn relation(&self, path: &[ast::Ident]) -> Result<&Relation> {
        let (written, last) = (Name::of_path(path), &path[path.len() - 1].value);
        let is_meant = |relation: &&Relation| match path {
            [_] => relation.name.text == *last || relation.stand_in.as_ref() == Some(last),
            _ => relation.whole_name.as_ref() == Some(&written.text),
        };
        let mut levels = self.levels.iter().rev().map(|level| &level.scope.relations);
        let nearest = levels.find(|relations| relations.iter().any(|relation| is_meant(&relation)));
        let mut meant = nearest.into_iter().flatten().filter(is_meant);
        let error = match (meant.next(), meant.next()) {
            (Some(relation), None) => return Ok(relation),
            (Some(_), Some(_)) => Error::new(Code::new(b"42P09"), format!("table reference \"{last}\" is ambiguous")),
            (None, _) => Error::new(Code::UNKNOWN_RELATION, format!("missing FROM-clause entry for table \"{last}\"")),
        };
        Err(error.at(written.position))
    }

    /// The value that `name`, `relation.name` or `schema.relation.name` refers to.
    pub(super) fn column(&mut self, path: &[ast::Ident]) -> Result<Expr> {
        let value = self.look_up(path)?.clone();
        self.mention(&value, start(path[0].span));
        Ok(value)
    }

    /// As [`Scopes::column`], without counting as a use. It also finds a parameter.
    pub(super) fn look_up(&self, path: &[ast::Ident]) -> Result<&Expr> {
        if let Some((_, value)) = self.parameter(path)? {
            return Ok(value);
        }
        let found = match path {
            [relation @ .., name] if !relation.is_empty() => find(self.qualified(relation)?, &name.value),
            _ => {
                let mut levels = self.levels.iter().rev();
                let scalar = || self.relation(path).ok().filter(|it| it.is_scalar).map(|it| Ok(&it.columns[0].1));
                levels
                    .find_map(|level| find(&level.scope.columns, &path[0].value).transpose())
                    .or_else(scalar)
                    .transpose()
            }
        };
        let found = found.and_then(|found| found.ok_or_else(|| self.unknown_column(path)));
        found.map_err(|error| error.at(start(path[0].span)))
    }

    /// Whether a column of an outer level takes this name from a relation further in.
    pub(super) fn hides_a_row(&self, name: &str) -> bool {
        let without_column = |level: &&QueryLevel| level.scope.columns.iter().all(|(known, _)| known != name);
        let inner = Vec::from_iter(self.levels.iter().rev().take_while(without_column));
        inner.len() < self.levels.len()
            && inner.iter().flat_map(|it| &it.scope.relations).any(|it| it.name.text == name)
    }

    /// The scope that has this value, if an `ON` is being bound there or further in, and whether it is further in.
    pub(super) fn home_seen_from_join(&self, value: &Expr) -> Option<(&Scope, bool)> {
        let join = self.levels.iter().rposition(|level| level.clause == JOIN_CONDITIONS)?;
        let has_it = |scope: &Scope| {
            let columns = scope.relations.iter().flat_map(|relation| &relation.columns);
            columns.chain(&scope.columns).any(|(_, known)| known == value)
        };
        let home = self.levels.iter().rposition(|level| has_it(&level.scope)).filter(|home| *home <= join)?;
        Some((&self.levels[home].scope, home < join))
    }

    /// Whether the name of this relation means it here, and no other.
    pub(super) fn is_in_sight(&self, relation: &Name) -> bool {
        let named = |level: &QueryLevel| {
            let names = level.scope.relations.iter().map(|known| &known.name);
            Some(names.filter(|known| known.text == relation.text).cloned().collect::<Vec<_>>())
                .filter(|it| !it.is_empty())
        };
        self.levels.iter().rev().find_map(named).is_some_and(|nearest| nearest == [relation.clone()])
    }

    /// Notes that the columns of a value are used at this position.
    pub(super) fn mention(&mut self, value: &Expr, position: u32) {
        value.walk(&mut |part| {
            if let Expr::Column(column) = part {
                self.mentions.push(ColumnUse { column: *column, position, is_before_grouping: false });
            }
        });
    }

    /// Notes that the uses from this one on are of rows and not of groups.
    pub(super) fn mark_before_grouping(&mut self, first_mention: usize) {
        self.mentions[first_mention..].iter_mut().for_each(|mention| mention.is_before_grouping = true);
    }

    fn unknown_column(&self, path: &[ast::Ident]) -> Error {
        let last = &path[path.len() - 1];
        let message = match path {
            [.., relation, _] => format!("column {}.{} does not exist", relation.value, last.value),
            _ if last.quote_style.is_none() && is_reserved(&last.value) => {
                return match Self::is_session_word(&last.value) {
                    true => Error::new(Code::UNKNOWN_FUNCTION, format!("function {} does not exist", last.value)),
                    false => Error::new(Code::SYNTAX, format!("syntax error at or near \"{}\"", last.value)),
                };
            }
            _ => format!("column \"{}\" does not exist", last.value),
        };
        let relations = self.levels.iter().rev().flat_map(|level| &level.scope.relations);
        let candidates = relations.flat_map(|relation| relation.columns.iter().map(|(name, _)| (&relation.name, name)));
        let nearest = candidates
            .map(|(relation, name)| (edit_distance(name, &last.value), relation, name))
            .filter(|(distance, ..)| *distance <= MAX_MISSPELLING.min(last.value.len() / 2))
            .min_by_key(|(distance, ..)| *distance);
        let hint = nearest.map(|(_, relation, name)| {
            format!("Perhaps you meant to reference the column \"{}.{name}\".", relation.text)
        });
        Error { hint, ..Error::new(Code::UNKNOWN_COLUMN, message) }
    }

    /// Whether a reserved word is a function about the session that is written without parentheses.
    fn is_session_word(word: &str) -> bool {
        word.starts_with("current_") || word.ends_with("user")
    }
}

impl Binder<'_> {
    /// Binds something at a level of its own.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.scopes.enter(scope, clause);
        let bound = bind(self)?;
        self.scopes.leave();
        Ok(bound)
    }

    /// Binds a part of the current level that is another kind of place.
    pub(super) fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let before = std::mem::replace(&mut self.scopes.current().clause, clause);
        let bound = bind(self)?;
        self.scopes.current().clause = before;
        Ok(bound)
    }

    /// Binds a definition, which sees no name of the statement around it.
    pub(super) fn sealed<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let mentions = std::mem::take(&mut self.scopes.mentions);
        let around = std::mem::replace(&mut self.scopes, Scopes { mentions, is_sealed: true, ..Scopes::default() });
        let bound = bind(self);
        self.scopes = Scopes { mentions: std::mem::take(&mut self.scopes.mentions), ..around };
        bound
    }

    /// Binds something in a `FROM` that cannot see the items to its left there. Those of a `FROM` further out stay in
    /// sight, since each `FROM` begins with a level that is no `Lateral` one.
    pub(super) fn without_lateral<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let seen = self.scopes.levels.iter().rposition(|level| level.clause != Clause::Lateral).map_or(0, |at| at + 1);
        let hidden = self.scopes.levels.split_off(seen);
        let bound = bind(self)?;
        self.scopes.levels.extend(hidden);
        Ok(bound)
    }
}

/// The most edits by which a name that is suggested differs from the one written.
const MAX_MISSPELLING: usize = 3;

/// Levenshtein's, over as much of each name as PostgreSQL keeps.
fn edit_distance(a: &str, b: &str) -> usize {
    let b = truncated(b).as_bytes();
    let mut row: Vec<usize> = (0..=b.len()).collect();
    for (i, from) in truncated(a).bytes().enumerate() {
        let mut diagonal = std::mem::replace(&mut row[0], i + 1);
        for (j, to) in b.iter().enumerate() {
            let best = (diagonal + usize::from(from != *to)).min(row[j] + 1).min(row[j + 1] + 1);
            diagonal = std::mem::replace(&mut row[j + 1], best);
        }
    }
    row[b.len()]
}
