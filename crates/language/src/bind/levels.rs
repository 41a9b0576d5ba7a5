//! Looking a name up in the levels of a statement, from the innermost outwards.

use std::collections::BTreeMap;

use exact::{Code, Error, Expr, Result};
use sqlparser::ast;

use super::Binder;
use super::former_names::either;
use super::parameters::Parameters;
use super::scope::{Clause, ColumnUse, Columns, JOIN_CONDITIONS, QueryLevel, Relation, Scope, find};
use crate::build::grouping::Aggregates;
use crate::build::window::Windows;
use crate::syntax::{is_reserved, start};
use crate::{Name, truncated};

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
    /// The [former names](super::former_names) of all tables that have been scanned.
    pub scanned_former: Columns,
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
        let name = &path[path.len() - 1].value;
        // The names of today are all that a definition has, unless it would fail.
        let or_former = |own: Option<_>, former: Result<Option<_>>| match own {
            Some(_) if self.is_sealed => Ok(own),
            _ => either(name, own, former?),
        };
        let found = match path {
            [relation @ .., _] if !relation.is_empty() => {
                let relation = self.relation(relation)?;
                find(&relation.columns, name).and_then(|own| or_former(own, find(&relation.former, name)))
            }
            _ => {
                let nearest = self.levels.iter().rposition(|level| find(&level.scope.columns, name) != Ok(None));
                let scalar = || self.relation(path).ok().filter(|it| it.is_scalar).map(|it| &it.columns[0].1);
                let own = nearest.map_or_else(|| Ok(scalar()), |at| find(&self.levels[at].scope.columns, name));
                let mut passed = self.levels[nearest.unwrap_or(0)..].iter().rev();
                let former = passed.find_map(|level| find(&level.scope.former, name).transpose()).transpose();
                let former = former.and_then(|former| self.unless_hidden(name, former));
                own.and_then(|own| or_former(own, former))
            }
        };
        let found = found.and_then(|found| found.ok_or_else(|| self.unknown_column(path)));
        found.map_err(|error| error.at(start(path[0].span)))
    }

    /// A `*` hands on no dropped column. So if a former name is found only further out, a subquery may have had it too.
    fn unless_hidden<'a>(&'a self, name: &str, found: Option<&'a Expr>) -> Result<Option<&'a Expr>> {
        let mut with_rows = self.levels.iter().rev().filter(|level| !level.scope.columns.is_empty());
        let is_outer = with_rows.next().is_some_and(|level| find(&level.scope.former, name) == Ok(None));
        let other = self.scanned_former.iter().find(|(own, value)| own == name && Some(value) != found);
        either(name, found, other.map(|(_, value)| value).filter(|_| is_outer && found.is_some()))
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
