//! Binding a query a second time, with a switch on each operator that `WHY NOT` may relax.
//!
//! The rest of the binder passes every conjunct, inner join and limit through here. Unless a relaxable query is being
//! bound, each comes back as it was.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{JoinKind, Plan};
use exact::{Code, Column, Columns, Error, Expr, Function, Result, Type};
use sqlparser::ast::{self, BinaryOperator};

use super::Binder;
use super::naming::{item_name, position, source_position, unparenthesized};
use super::peers::{BoundSelect, Peers};
use super::scope::{self, Relation, Scopes, pad};
use crate::build::decorrelate::{Decorrelator, depends};
use crate::build::expr::{boolean_call, is_null, not};
use crate::build::subqueries::Subqueries;
use crate::build::{PlanBuilder, defined_in};
use crate::limits::{MAX_OPERATORS, MAX_PARSER_DEPTH, too_complex};
use crate::mention::name_behind_alias;
use crate::relaxable::{NewNames, Notes};
use crate::stored_literal::with_plain_literals;
use crate::syntax::start;
use crate::{Name, Operator, OperatorKind, Relaxable, Select, Table, Wording, parse};

/// Gives each operator its switch, while a relaxable query is being bound.
#[derive(Default)]
pub(super) struct Switches(Option<Relaxing>);

struct Relaxing {
    /// The number of the first operator's parameter.
    first_switch: usize,
    /// See [`Binder::relaxing_all`].
    relaxes_all: bool,
    /// What `EXCEPT` lists, and whether the query has it.
    pins: Vec<(Name, bool)>,
    /// Whether a pinned conjunct is being bound. To relax anything in its subqueries would relax it.
    is_in_pinned: bool,
    /// Present while a recursive term is being bound, with the columns of the last round. To relax its joins, or a conjunct on those, would
    /// leave it no end.
    last_round: Option<Columns>,
    /// The positions of the `WITH` queries that pinned conjuncts are known to read.
    pinned_queries: BTreeSet<u32>,
    found: Vec<(Operator, OperatorLabel)>,
    /// For each column in a use of a `WITH` query, the one that it is a copy of.
    originals: BTreeMap<Column, Column>,
    /// The position and width of each branch of a set operation, until something is found to inherit an order.
    branches: Vec<(u32, usize)>,
    /// Likewise, what sorts each subquery that has joined listed rows.
    joined_lists: Notes,
    /// For each `SELECT` that is being bound, the innermost last.
    peers: Vec<Peers>,
    wording: Wording,
}

/// What an operator is named by.
pub(super) enum OperatorLabel {
    Conjuncts(Vec<ast::Expr>),
    Words(String),
}

/// A conjunct as written and as bound.
pub(super) struct Conjunct<'q> {
    pub written: &'q ast::Expr,
    pub bound: Expr,
}

/// An inner join, written with `JOIN` or with a comma.
pub(super) struct InnerJoin<'q> {
    pub left: Plan,
    pub right: Plan,
    /// The joined table, as it is written.
    pub item: &'q ast::TableFactor,
    pub keys: KeyEqualities<'q>,
}

pub(super) enum KeyEqualities<'q> {
    Written(Vec<Conjunct<'q>>),
    Using(Vec<String>, Vec<Expr>),
}

impl OperatorLabel {
    /// The spellings by which `EXCEPT` can name it.
    fn spellings(&self) -> Vec<String> {
        match self {
            OperatorLabel::Conjuncts(conjuncts) => {
                conjuncts.iter().map(|each| as_shown(unparenthesized(each))).collect()
            }
            OperatorLabel::Words(words) => vec![words.clone()],
        }
    }
}

impl Binder<'_> {
    /// A conjunct of the clause of this name.
    pub(super) fn conjunct<'q>(&mut self, written: &'q ast::Expr, name: &str) -> Result<Conjunct<'q>> {
        let is_it = |(pin, _): &(Name, bool)| pin.text == as_shown(unparenthesized(written));
        let bound =
            self.pinned_if(|relaxing| relaxing.pins.iter().any(is_it), |binder| binder.predicate(written, name))?;
        Ok(Conjunct { written, bound })
    }

    /// Binds the `WITH` query at this position.
    pub(super) fn in_with_query<T>(&mut self, at: u32, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.pinned_if(|relaxing| relaxing.pinned_queries.contains(&at), bind)
    }

    /// Binds a recursive term.
    pub(super) fn in_step<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let around = self.switches.0.as_mut().map(|relaxing| relaxing.last_round.clone());
        self.switches.note_last_round(&[]);
        let bound = bind(self);
        self.switches.0.iter_mut().zip(around).for_each(|(relaxing, around)| relaxing.last_round = around);
        bound
    }

    fn pinned_if<T>(&mut self, test: impl FnOnce(&Relaxing) -> bool, bind: impl FnOnce(&mut Self) -> T) -> T {
        let is_pinned = self.switches.0.as_ref().is_some_and(|relaxing| !relaxing.is_in_pinned && test(relaxing));
        self.switches.0.iter_mut().for_each(|relaxing| relaxing.is_in_pinned |= is_pinned);
        let bound = bind(self);
        self.switches.0.iter_mut().for_each(|relaxing| relaxing.is_in_pinned &= !is_pinned);
        bound
    }

    /// A binder whose relaxable queries have a switch on all else that removes rows too: on `DISTINCT ON`, on `EXCEPT`, and on a join
    /// without keys to a side that is empty for all rows or for none. A capture keeps no terms for those.
    pub fn relaxing_all(mut self) -> Self {
        self.relaxes_all = true;
        self
    }

    /// The query of a capture, bound again with switches.
    pub(super) fn relaxable(&mut self, text: &str, pins: &[Name], tables: &[&Table]) -> Result<Relaxable> {
        let tree = parse::query(text)?;
        if !parse::is_shallow(&tree) {
            return Err(too_complex("operators inside one another", MAX_PARSER_DEPTH));
        }
        let arguments = self.typing.arguments_as_sql();
        let first_switch = self.typing.parameters.as_ref().map_or(0, Vec::len);
        self.subqueries.first_switch = Some(first_switch);
        let columns = tables.iter().flat_map(|table| &table.columns).map(|column| &column.name[..]);
        let notes = Notes { new_names: NewNames::besides(&Vec::from_iter(columns.chain([text]))), ..Notes::default() };
        self.switches.0 = Some(Relaxing {
            first_switch,
            relaxes_all: self.relaxes_all,
            pins: pins
                .iter()
                .map(|pin| (Name { text: crate::without_definitions(pin.text.clone()), ..*pin }, false))
                .collect(),
            is_in_pinned: false,
            last_round: None,
            pinned_queries: BTreeSet::new(),
            found: Vec::new(),
            originals: BTreeMap::new(),
            branches: Vec::new(),
            joined_lists: Notes::default(),
            peers: Vec::new(),
            wording: Wording { text: text.to_owned(), arguments, now: self.typing.now, notes, ..Wording::default() },
        });
        self.typing.stored_moments.clear();
        let (select, typing) = (Select::of(tree), self.typing.clone());
        let pinned = |binder: &Self| binder.switches.0.as_ref().map(|relaxing| relaxing.pinned_queries.len());
        // A `WITH` query has its switches before a pinned conjunct is found to read it.
        let plan = loop {
            let known = pinned(self);
            // Its positions count from the start of the query, not of the statement.
            let plan = self.query(&select).map_err(|error| Error { position: None, ..error })?.plan;
            if pinned(self) == known {
                break plan;
            }
            self.start_again(typing.clone(), Some(first_switch));
        };
        self.subqueries.first_switch = None;
        let Relaxing { pins, found, originals, mut wording, .. } = self.switches.0.take().expect("it was set above");
        wording.notes.note_orders(&plan, &self.builder.identities, &originals);
        (wording.notes.dates, wording.notes.stored_moments) = (self.typing.dates, self.typing.stored_moments.clone());

        let spellings = || found.iter().flat_map(|(_, label)| label.spellings()).collect::<Vec<_>>().join("; ");
        if let Some((pin, _)) = pins.iter().find(|(_, used)| !used) {
            return Err(Error::new(Code::UNKNOWN_OBJECT, format!("the query has no operator {} to pin", pin.text))
                .with_hint(format!("Write it as the query does. Those not pinned are: {}.", spellings()))
                .at(pin.position));
        } else if found.len() > MAX_OPERATORS {
            let message = format!("WHY NOT can search {MAX_OPERATORS} operators, and the query has {}", found.len());
            let hint = format!("Pin {} of them with WHY NOT EXCEPT (…): {}.", found.len() - MAX_OPERATORS, spellings());
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint(hint));
        }
        Ok(Relaxable { plan, operators: named(text, found)?, source: wording })
    }
}

impl Switches {
    /// Whether a relaxable query is being bound.
    pub(super) fn is_relaxing(&self) -> bool {
        self.0.is_some()
    }

    /// Forgets all that has been found in the query.
    pub(super) fn start_again(&mut self) {
        let Some(Relaxing { pins, found, branches, peers, wording, .. }) = &mut self.0 else { return };
        pins.iter_mut().for_each(|(_, is_found)| *is_found = false);
        (*found, *branches, *peers) = Default::default();
        let Wording { text, arguments, now, notes, .. } = std::mem::take(wording);
        let notes = Notes { new_names: notes.new_names, ..Notes::default() };
        *wording = Wording { text, arguments, now, notes, ..Wording::default() };
    }

    /// Notes that the `WITH` query at this position is read, by a copy of its plan.
    pub(super) fn note_with_query(&mut self, at: u32, original: &Plan, copy: &Plan) {
        let Some(relaxing) = &mut self.0 else { return };
        relaxing.pinned_queries.extend(relaxing.is_in_pinned.then_some(at));
        relaxing.originals.extend(defined_in(copy).into_iter().zip(defined_in(original)));
    }

    pub(super) fn note_last_round(&mut self, columns: &[Column]) {
        self.0.iter_mut().for_each(|relaxing| relaxing.last_round.get_or_insert_default().extend(columns));
    }

    /// Notes the number of columns at an `ORDER BY` or a limit whose ties can show.
    pub(super) fn note_ties(&mut self, position: Option<u32>, width: usize) {
        if let (Some(relaxing), Some(position)) = (&mut self.0, position) {
            relaxing.wording.widths.push((position, width));
        }
    }

    /// Notes a branch of a set operation that has no order of its own.
    pub(super) fn note_branch(&mut self, position: u32, width: usize) {
        if let Some(relaxing) = &mut self.0 {
            relaxing.branches.push((position, width));
        }
    }

    /// Notes a limit or a window that inherits its order, so that the ties in the branches so far can show.
    pub(super) fn note_inherited_order(&mut self) {
        if let Some(relaxing) = &mut self.0 {
            relaxing.wording.widths.append(&mut relaxing.branches);
            relaxing.wording.notes.append_picks(std::mem::take(&mut relaxing.joined_lists));
        }
    }

    /// What relaxed SQL needs to know, if a relaxable query is being bound.
    pub(super) fn notes(&mut self) -> Option<&mut Notes> {
        Some(&mut self.0.as_mut()?.wording.notes)
    }

    /// What is noted of the innermost `SELECT`, if a relaxable query is being bound.
    pub(super) fn peers(&mut self) -> Option<&mut Peers> {
        self.0.as_mut()?.peers.last_mut()
    }

    pub(super) fn enter_select(&mut self) {
        self.0.iter_mut().for_each(|relaxing| relaxing.peers.push(Peers::default()));
    }

    pub(super) fn leave_select(&mut self, bound: BoundSelect) {
        let Some(relaxing) = &mut self.0 else { return };
        let peers = relaxing.peers.pop().expect("the SELECT was entered");
        if peers.spell_out(bound, &mut relaxing.wording.notes, &mut relaxing.joined_lists) {
            self.note_inherited_order();
        }
    }

    /// Notes what may have to be written otherwise in the relation before a column or a `*`: a view's name, or a schema.
    pub(super) fn note_relation(&mut self, path: &[ast::Ident], scopes: &Scopes) {
        let (Some(notes), [first, rest @ ..]) = (self.notes(), path) else { return };
        let Ok(relation) = scopes.relation(path) else { return };
        if let Some(alias) = &relation.stand_in {
            notes.stand_ins.push((start(first.span), crate::quote(alias)));
        } else if !rest.is_empty() {
            notes.schemas.push((start(first.span), relation.name.position));
            notes.namesakes.extend((!scopes.is_in_sight(&relation.name)).then_some(relation.name.position));
        }
    }

    /// Notes how to write a view's whole row so that no outer column takes its name, since PostgreSQL has no seals. As a member of a
    /// `ROW`, which would spread a `*` out, it is made JSON of this type first.
    pub(super) fn note_whole_row(&mut self, name: &ast::Ident, in_row: Option<Type>, scopes: &Scopes) {
        let (Some(notes), true) = (self.notes(), scopes.is_sealed) else { return };
        let Ok(relation) = scopes.relation(std::slice::from_ref(name)) else { return };
        let star = format!("{}.*", relation.qualifier());
        notes.sealed_rows.push((start(name.span), in_row.map_or(star.clone(), |ty| format!("to_{ty}({star})"))));
    }

    /// The same for a function of one column, if the name of a value is that function's.
    pub(super) fn note_scalar(&mut self, path: &[ast::Ident], value: &Expr, scopes: &Scopes) {
        let (Some(notes), [name], true) = (self.notes(), path, scopes.is_sealed) else { return };
        let (Ok(relation), Ok(columns)) = (scopes.relation(path), scopes.qualified(path)) else { return };
        if let ([(column, own)], true) = (&columns[..], relation.is_scalar)
            && own == value
            && *column != name.value
        {
            notes.sealed_rows.push((start(name.span), format!("{}.{}", relation.qualifier(), crate::quote(column))));
        }
    }

    /// Notes what the `*` at this position stands for, if it is that of an outer query's relation.
    pub(super) fn note_star(&mut self, at: u32, path: &[ast::Ident], scopes: &Scopes) {
        let (Some(notes), Ok(relation)) = (self.notes(), scopes.relation(path)) else { return };
        let mut own = scopes.levels.last().into_iter().flat_map(|level| &level.scope.relations);
        let columns = relation.star(&notes.new_names);
        if !columns.is_empty() && own.all(|own| own.name != relation.name) {
            notes.outer_stars.push((at, (relation.name.position, columns)));
        }
    }

    /// Notes that the name at this position takes a relation's [row of today](super::row_of_today), whose alias is at another, as JSON of this type.
    pub(super) fn note_row_of_today(&mut self, at: u32, relation: &Relation, alias: u32, ty: Type) {
        let Some(notes) = self.notes() else { return };
        let column = crate::quote(&format!("{}row as {ty}", notes.new_names.prefix));
        notes.sealed_rows.retain(|(own, _)| *own != at);
        notes.rows_of_today.push((at, format!("{}.{column}", relation.qualifier())));
        let item = (alias, format!("to_{ty}({}.*) AS {column}", crate::quote(crate::ROW_OF_TODAY)));
        notes.columns_for_rows.extend((!notes.columns_for_rows.contains(&item)).then_some(item));
    }

    /// Notes that a relation's row is taken whole, with these fields.
    pub(super) fn note_fields(&mut self, relation: &Relation, fields: &scope::Columns) {
        if let Some(notes) = self.notes() {
            notes.whole_rows.push((relation.name.position, fields.iter().map(|(name, _)| name.clone()).collect()));
        }
    }

    /// Notes what a column's name means: in case its item is numbered, or its conjunct moves from an `ON` to where more names are in sight.
    pub(super) fn note_name(&mut self, path: &[ast::Ident], value: &Expr, scopes: &Scopes) {
        let Some(Relaxing { wording, .. }) = &mut self.0 else { return };
        if let ([name], Ok(relation @ Relation { is_scalar: true, .. })) = (path, scopes.relation(path))
            && scopes.qualified(path).is_ok_and(|own| own[0].1 == *value && own[0].0 != name.value)
        {
            wording.notes.bare_aliases.push(relation.name.position);
        }
        let Some((scope, is_outer)) = scopes.home_seen_from_join(value) else { return };
        let at = start(path[0].span);
        let mut in_sight = |relation: &Name| {
            if is_outer {
                wording.notes.outer_relations.push((at, relation.clone()));
            }
            scopes.is_in_sight(relation)
        };
        let spelled = scope.spelled(value, &mut in_sight).filter(|_| path.len() == 1);
        wording.notes.whole_names.extend(spelled.map(|spelled| (at, spelled)));
    }

    /// The switch of a new operator. None if nothing is being relaxed, or if it is pinned.
    fn switch(&mut self, kind: OperatorKind, at: Option<u32>, label: impl FnOnce() -> OperatorLabel) -> Option<Expr> {
        let relaxing = self.0.as_mut()?;
        let (label, mut pinned) = (
            label(),
            relaxing.is_in_pinned
                || (relaxing.last_round.is_some() && matches!(kind, OperatorKind::Join | OperatorKind::Limit)),
        );
        let spellings = label.spellings();
        for (_, used) in relaxing.pins.iter_mut().filter(|(pin, _)| spellings.contains(&pin.text)) {
            (*used, pinned) = (true, true);
        }
        let position = at.filter(|_| !pinned)?;
        let operator = Operator { name: String::new(), kind, subject: None, position, keys: Vec::new() };
        relaxing.found.push((operator, label));
        Some(Expr::Parameter(relaxing.first_switch + relaxing.found.len() - 1, Type::Bool))
    }

    pub(super) fn operator_count(&self) -> usize {
        self.0.as_ref().map_or(0, |relaxing| relaxing.found.len())
    }

    fn newest_operator(&mut self) -> &mut Operator {
        &mut self.0.as_mut().and_then(|relaxing| relaxing.found.last_mut()).expect("it has a switch").0
    }

    /// The conjuncts, each of which holds whenever it is dropped.
    pub(super) fn droppable(&mut self, conjuncts: Vec<Conjunct>, kind: OperatorKind) -> Vec<Expr> {
        let conditions = conjuncts.into_iter().map(|Conjunct { written, bound }| {
            let last_round = self.0.as_ref().and_then(|relaxing| relaxing.last_round.as_ref());
            let at =
                position(written).filter(|_| last_round.is_none_or(|columns| columns.is_disjoint(&bound.columns())));
            let Some(switch) = self.switch(kind, at, || OperatorLabel::Conjuncts(vec![written.clone()])) else {
                return bound;
            };
            self.newest_operator().subject = subject(written, &bound).map(as_shown);
            Expr::any([switch, bound])
        });
        conditions.collect()
    }

    /// Takes the key equalities of a join of `right` to `left` out of `conjuncts`, if joins are being relaxed.
    pub(super) fn take_keys<'q>(
        &self,
        conjuncts: &mut Vec<Conjunct<'q>>,
        left: &Plan,
        right: &Plan,
        later: &[Plan],
        subqueries: &Subqueries,
    ) -> KeyEqualities<'q> {
        if self.0.is_none() {
            return KeyEqualities::Written(Vec::new());
        }
        KeyEqualities::Written(key_equalities(conjuncts, left, right, later, subqueries))
    }

    /// The join, which keeps unmatched rows when it is relaxed, and its switch. The `relations` are those of its right side.
    pub(super) fn inner_join(
        &mut self,
        builder: &mut PlanBuilder,
        join: InnerJoin,
        relations: &mut [Relation],
    ) -> Result<(Plan, Option<Expr>)> {
        let InnerJoin { left, mut right, item, keys } = join;
        let (label, subject, places, on) = match keys {
            KeyEqualities::Written(keys) => {
                let subject = keys.first().and_then(|key| looked_up(key, &right)).map(as_shown);
                let places = keys.iter().filter_map(|key| position(key.written)).collect();
                let (written, on) = keys.into_iter().map(|key| (key.written.clone(), key.bound)).unzip();
                (OperatorLabel::Conjuncts(written), subject, places, on)
            }
            KeyEqualities::Using(names, on) => {
                (OperatorLabel::Words(parse::using(&names)), names.first().cloned(), Vec::new(), on)
            }
        };
        let at = source_position(item);
        let switch = if !on.is_empty() {
            self.switch(OperatorKind::Join, at, || label)
        } else if self.is_relaxing() && may_be_empty(&right) && (self.relaxes_all() || depends(&right, &left.columns()))
        {
            let name = item_name(item).map(|name| name_behind_alias(&name.value).unwrap_or(&name.value));
            self.switch(OperatorKind::Join, at, || OperatorLabel::Words(parse::join_to(name)))
        } else {
            None
        };
        let Some(switch) = switch else {
            return Ok((Decorrelator::new(builder).dependent_join(left, JoinKind::Inner, right, on)?, None));
        };
        let operator = self.newest_operator();
        (operator.subject, operator.keys) = (subject, places);

        let presence = pad(relations, &mut right, &on, builder);
        let matched = Expr::any([switch.clone(), not(is_null(presence.into()))]);
        Ok((Decorrelator::new(builder).padded_join(left, right, on)?.filter(vec![matched]), Some(switch)))
    }

    fn relaxes_all(&self) -> bool {
        self.0.as_ref().is_some_and(|relaxing| relaxing.relaxes_all)
    }

    /// The switch of a `DISTINCT ON` or an `EXCEPT`, if [those are relaxed](Binder::relaxing_all).
    pub(super) fn removal(&mut self, kind: OperatorKind, at: Option<u32>, words: &str) -> Option<Expr> {
        let is_open = self.0.as_ref().is_some_and(|relaxing| relaxing.relaxes_all && relaxing.last_round.is_none());
        is_open.then(|| self.switch(kind, at, || OperatorLabel::Words(words.to_owned()))).flatten()
    }

    /// Makes both counts of a `LIMIT` vanish when it is dropped.
    pub(super) fn droppable_limit(&mut self, at: Option<u32>, counts: [Expr; 2]) -> [Expr; 2] {
        let Some(switch) = self.switch(OperatorKind::Limit, at, || OperatorLabel::Words("LIMIT".to_owned())) else {
            return counts;
        };
        let args = |count| vec![switch.clone(), Expr::null(Type::Int8), count];
        counts.map(|count| Expr::Call { function: Function::Case, args: args(count), ty: Type::Int8 })
    }
}

/// False only if the plan surely has a row.
fn may_be_empty(plan: &Plan) -> bool {
    match plan {
        Plan::Values { rows, .. } => rows.is_empty(),
        Plan::Aggregate { input, keys, .. } => !keys.is_empty() && may_be_empty(input),
        Plan::Extend { input, .. }
        | Plan::Keep { input, .. }
        | Plan::Sort { input, .. }
        | Plan::Window { input, .. } => may_be_empty(input),
        Plan::Union { inputs, .. } => inputs.iter().all(may_be_empty),
        Plan::Join { kind: JoinKind::Left | JoinKind::Mark(_), left, .. } => may_be_empty(left),
        Plan::Join { kind: JoinKind::Inner, left, right, on } if on.is_empty() => {
            may_be_empty(left) || may_be_empty(right)
        }
        _ => true,
    }
}

/// The conditions that stand in for a join's other conjuncts where they move to `WHERE` past an outer join: one for
/// the join's place, and one for `WHERE`.
pub(super) fn movable(condition: Expr, switch: &Expr) -> (Expr, Expr) {
    (boolean_call(Function::Or, vec![switch.clone(), condition.clone()]), Expr::any([not(switch.clone()), condition]))
}

/// Takes the key equalities of a join of `right` to `left` out of `conjuncts`. They read none of the `later` items.
pub(super) fn key_equalities<'q>(
    conjuncts: &mut Vec<Conjunct<'q>>,
    left: &Plan,
    right: &Plan,
    later: &[Plan],
    subqueries: &Subqueries,
) -> Vec<Conjunct<'q>> {
    let sides = [left.columns(), right.columns(), later.iter().flat_map(Plan::columns).collect()];
    let reads = |expr: &Expr| sides.each_ref().map(|side| expr.columns().iter().any(|column| side.contains(column)));
    let is_key = |conjunct: &mut Conjunct| match (&conjunct.bound, unparenthesized(conjunct.written)) {
        (Expr::Call { function: Function::Equal, args, .. }, ast::Expr::BinaryOp { .. }) => {
            let read = BTreeSet::from([reads(&args[0]), reads(&args[1])]);
            read == BTreeSet::from([[true, false, false], [false, true, false]])
                && !subqueries.has_subquery(&conjunct.bound)
        }
        _ => false,
    };
    conjuncts.extract_if(.., is_key).collect()
}

/// An expression without what has been written into it for the binder.
pub(super) fn as_shown(written: &ast::Expr) -> String {
    with_plain_literals(written.to_string())
}

/// The side of a key equality that is over the earlier tables.
pub(super) fn looked_up<'q>(key: &Conjunct<'q>, joined: &Plan) -> Option<&'q ast::Expr> {
    let ast::Expr::BinaryOp { left, right, .. } = unparenthesized(key.written) else { return None };
    let own = joined.columns();
    Some(if key.bound.args()[0].columns().iter().any(|column| own.contains(column)) { right } else { left })
}

/// What a conjunct compares with constants, if that is what it does.
pub(super) fn subject<'q>(written: &'q ast::Expr, bound: &Expr) -> Option<&'q ast::Expr> {
    let side = match unparenthesized(written) {
        ast::Expr::BinaryOp { op: BinaryOperator::Or, .. } => return None,
        ast::Expr::BinaryOp { right, .. } if bound.args().first()?.columns().is_empty() => right,
        ast::Expr::BinaryOp { left: value, .. }
        | ast::Expr::Between { expr: value, .. }
        | ast::Expr::InList { expr: value, .. }
        | ast::Expr::Like { expr: value, .. }
        | ast::Expr::ILike { expr: value, .. } => value,
        _ => return None,
    };
    (!matches!(unparenthesized(side), ast::Expr::Tuple(_))).then_some(side)
}

/// Gives each operator its text as written, and a number if an earlier one has the same.
pub(super) fn named(text: &str, found: Vec<(Operator, OperatorLabel)>) -> Result<Vec<Operator>> {
    let mut operators = Vec::new();
    for (operator, label) in found {
        let name = match label {
            OperatorLabel::Conjuncts(conjuncts) => {
                with_plain_literals(parse::as_written(text, &conjuncts)?.join(" AND "))
            }
            OperatorLabel::Words(words) => words,
        };
        operators.push(Operator { name, ..operator });
    }
    let plain = operators.clone();
    for operator in &mut operators {
        let earlier = plain.iter().filter(|other| other.name == operator.name && other.position < operator.position);
        if let repeats @ 1.. = earlier.count() {
            operator.name = format!("{} #{}", operator.name, repeats + 1);
        }
    }
    Ok(operators)
}
