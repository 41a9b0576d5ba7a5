//! A capture's query with a switch on each operator that `WHY NOT` may relax, and the SQL for a setting of them.

mod editor;
mod numbering;
mod rounds;
mod ties;

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use algebra::{Plan, SortKey};
use exact::{Column, Result, Value};
use serde::{Deserialize, Serialize};
use sqlparser::ast::{self, VisitMut};

use self::editor::Editor;
use self::numbering::Numbering;
pub(crate) use self::numbering::{NewNames, digest_of};
use crate::bind::naming::{limit_position, query_position};
use crate::build::inherit::IdentityKey;
use crate::{Name, Parameter, parse};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relaxable {
    /// Has the query's columns. Each operator has a boolean parameter, after the declared ones and in the operators'
    /// order, that relaxes it. A conjunct `p` is there as `$switch OR p`, and a join as a left join under a filter of
    /// that form.
    pub plan: Plan,
    pub operators: Vec<Operator>,
    pub source: Wording,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operator {
    pub name: String,
    pub kind: OperatorKind,
    /// What it compares with constants, or the key that a join looks up.
    pub subject: Option<String>,
    /// Where it is in the query: at the conjunct, the joined table or the count.
    pub position: u32,
    /// Where a join's key equalities are.
    pub(crate) keys: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperatorKind {
    Where,
    Having,
    Join,
    Limit,
    /// It is at its `SELECT`.
    DistinctOn,
    /// An `EXCEPT` or an `INTERSECT`, at its right side. Relaxed, it gives its left side's rows.
    SetOperation,
}

/// The query as written, and what binding it has shown that relaxed SQL needs. Positions are in `text`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wording {
    pub(crate) text: String,
    /// A literal for each of `$1`, `$2`, ….
    pub(crate) arguments: Vec<String>,
    /// What `now()` stands for, in microseconds since 1970.
    pub(crate) now: Option<i64>,
    /// The number of columns at each `ORDER BY`, limit or branch of a set operation whose ties can show.
    pub(crate) widths: Vec<(u32, usize)>,
    /// They are not stored, so relaxed SQL is made from a query that has just been bound.
    #[serde(skip)]
    pub(crate) notes: Notes,
}

/// See [`Notes::sorted_runs`].
type TiesOfRuns = (Vec<usize>, Vec<String>);

/// What binding a query has shown about the places in its text, each by its position.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Notes {
    /// What each bare name in an `ON` stands for, with the names of relations.
    pub whole_names: Vec<(u32, String)>,
    /// The alias to write for each relation before a column, where that is a view which had to keep its schema.
    pub stand_ins: Vec<(u32, String)>,
    /// What to write for each name in a [sealed](crate::seal) query that stands for a relation's row.
    pub sealed_rows: Vec<(u32, String)>,
    /// The column to write for each name that stands for a [row of today](crate::ROW_OF_TODAY), which plain SQL does not have.
    pub rows_of_today: Vec<(u32, String)>,
    /// Those columns, each by the alias of the subquery that is to have it.
    pub columns_for_rows: Vec<(u32, String)>,
    /// The relations of outer queries that a name in an `ON` reads.
    pub outer_relations: Vec<(u32, Name)>,
    /// What each output column without an alias is called.
    pub column_names: Vec<(u32, String)>,
    /// Each `SELECT` with the place of an output column that is an untyped literal. To sort by it would settle its type.
    pub literals: Vec<(u32, usize)>,
    /// Each `SELECT` that picks rows by an order which its `ORDER BY` lacks, with its number of columns.
    pub unordered_picks: Vec<(u32, usize)>,
    pub tie_breakers: Vec<TieBreakers>,
    /// Each `SELECT` whose `ORDER BY` leaves the members of runs in their order. Its ties go by the output columns at these places, and then
    /// by the columns that number its items' rows.
    pub sorted_runs: Vec<(u32, TiesOfRuns)>,
    /// Whether some of the `sorted_rounds` may differ from our order.
    pub has_other_rounds: bool,
    /// Each query of an `ARRAY(…)` that has no order, with whether its members are sorted by their texts.
    pub unordered_arrays: Vec<(u32, bool)>,
    /// Each `WITH` query that reads itself, by its name, with its first column.
    pub recursions: Vec<(u32, Column)>,
    /// Those of them whose order shows, each with the columns by which we take the rows of one round, numbered from 0.
    pub sorted_rounds: Vec<(u32, Vec<SortKey>)>,
    /// Those of them that inherit this order, each with the columns that number its items' rows.
    pub numbered_picks: Vec<(u32, Vec<String>)>,
    /// The numbered items whose rows have no order, each with the SQL for its columns.
    pub unordered_items: Vec<(u32, Vec<(Column, String)>)>,
    /// The columns by which we sort the rows that runs are made from, in order, each with whether its digest counts.
    pub identities: Vec<(Column, bool)>,
    /// The items of `FROM` whose order their `SELECT` inherits, by their names.
    pub ordered_items: Vec<u32>,
    /// Each relation whose row is taken whole, with the names of its fields.
    pub whole_rows: Vec<(u32, Vec<String>)>,
    /// The relations that come after a comma in their `FROM`.
    pub after_commas: Vec<u32>,
    /// Each function of one column whose value is called by the item's name, and not by the column's.
    pub bare_aliases: Vec<u32>,
    /// Each item of a `FROM` whose rows are to be numbered, by its name, with the column for that.
    pub numbered: Vec<(u32, String)>,
    /// Each schema that is written before a relation and a column or a `*`, with where that relation is in `FROM`.
    pub schemas: Vec<(u32, u32)>,
    /// The tables that somewhere need their schema to be told from another.
    pub namesakes: Vec<u32>,
    /// Each alias that names its columns by place, with the numbers among them, which are to come first.
    pub leading_numbers: Vec<(u32, Vec<String>)>,
    /// Each item that has two columns of one name, and is to be given these in their place.
    pub column_aliases: Vec<(u32, Vec<String>)>,
    /// Each `SELECT` with such items, where a `*` would have other columns than it had.
    pub starless: Vec<u32>,
    /// The relations of those `SELECT`s.
    pub reshaped: Vec<u32>,
    /// The columns that each `*` stands for, where all can be named.
    pub stars: Vec<(u32, String)>,
    /// The same for each `*` of an outer query's relation, with where that relation is in its `FROM`.
    pub outer_stars: Vec<(u32, (u32, String))>,
    /// Whether an item that is numbered is joined to another.
    pub joins_numbered_rows: bool,
    pub new_names: NewNames,
    /// The settings that it was bound under.
    pub dates: exact::Dates,
    /// For each [stored literal](crate::stored_literal) that has dates or timestamps, or for each of its members: its text, and one that
    /// means the same to every session.
    pub stored_moments: Vec<(u32, [String; 2])>,
}

/// The order in which a call takes the rows that its own `ORDER BY` leaves tied.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TieBreakers {
    /// Where the call is.
    pub position: u32,
    pub keys: Vec<ast::OrderByExpr>,
    /// Its window in full. An aggregate has none.
    pub over: Option<ast::WindowSpec>,
    /// Whether its frame goes by which rows are peers, so that its own `ORDER BY` cannot take the keys.
    pub needs_peers: bool,
}

impl Notes {
    /// Notes the orders that are known only once the whole query is bound. `originals` has the column that each of a `WITH` query's copies is of.
    pub fn note_orders(&mut self, plan: &Plan, identities: &[IdentityKey], originals: &BTreeMap<Column, Column>) {
        let with_originals = |column: Column| std::iter::successors(Some(column), |copy| originals.get(copy).copied());
        for IdentityKey { column, is_digest, .. } in identities {
            self.identities.extend(with_originals(*column).map(|own| (own, *is_digest)));
        }
        for rounds::SortedRounds { first, keys, is_our_order } in rounds::orders_within_rounds(plan) {
            self.has_other_rounds |= !is_our_order;
            let written = self.recursions.iter().find(|(_, own)| with_originals(first).any(|it| it == *own));
            self.sorted_rounds.extend(written.map(|(at, _)| (*at, keys)));
        }
    }

    /// Takes over what has been noted of the `SELECT`s that are sorted by the numbers of their rows.
    pub fn append_picks(&mut self, other: Notes) {
        self.unordered_picks.extend(other.unordered_picks);
        self.numbered_picks.extend(other.numbered_picks);
        self.numbered.extend(other.numbered);
        self.unordered_items.extend(other.unordered_items);
        self.leading_numbers.extend(other.leading_numbers);
        self.column_aliases.extend(other.column_aliases);
        self.starless.extend(other.starless);
        self.reshaped.extend(other.reshaped);
        self.joins_numbered_rows |= other.joins_numbered_rows;
    }
}

impl Operator {
    /// Whether it is this query's limit. Version 0.2 knew a `FETCH` without a count by the query's first `SELECT`.
    fn is_limit_of(&self, query: &ast::Query) -> bool {
        let positions = [limit_position(query), query.fetch.as_ref().and_then(|_| query_position(query))];
        self.kind == OperatorKind::Limit && positions.contains(&Some(self.position))
    }
}

impl Wording {
    /// Whether the operator is the `LIMIT` of the query itself.
    pub fn is_outermost(&self, limit: &Operator) -> bool {
        parse::query(&self.text).is_ok_and(|query| limit.is_limit_of(&query))
    }

    /// Whether it has a word for `ROLLUP`, `CUBE` or `GROUPING SETS`.
    pub fn may_have_subtotals(&self) -> bool {
        crate::identifiers(&self.text).iter().any(|word| ["rollup", "cube", "sets"].contains(&word.as_str()))
    }

    /// Whether relaxed SQL may order the rows of a join or of a recursion otherwise than the plan does, so that only running it tells its rows.
    pub fn may_order_otherwise(&self) -> bool {
        self.notes.joins_numbered_rows || self.notes.has_other_rounds
    }

    /// Whether it takes the whole row of a relation that a relaxed comma may pad.
    pub fn takes_a_row_after_a_comma(&self) -> bool {
        self.notes.whole_rows.iter().any(|(at, _)| self.notes.after_commas.contains(at))
    }

    /// The query with these operators relaxed, and with these values for its parameters.
    pub fn relaxed(&self, relaxed: &[&Operator], parameters: &[Parameter], values: &[Value]) -> Result<String> {
        let mut query = parse::query_to_print(&self.text)?;
        let mut editor = Editor { wording: self, relaxed, parameters, values, depth: 0, ordered: Vec::new() };
        query.visit(&mut editor).break_value().map_or(Ok(()), Err)?;
        let ControlFlow::Continue(()) = query.visit(&mut Numbering(&self.notes));
        Ok(query.to_string())
    }
}

/// Text as it has to be written.
pub fn string_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
