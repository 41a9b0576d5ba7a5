//! `GROUP BY`.

use std::collections::BTreeSet;

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Function, Result};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use super::call::plain_arguments;
use super::expr::blame;
use super::misreading::Misreading;
use super::naming::unparenthesized;
use super::over_groups::{OverGroups, Place, gather_keys};
use super::scope::{GROUP_KEYS, Scope, find};
use super::select::Target;
use super::spelling::{placeholders_in, unmark};
use super::twin_keys::{WrittenKey, check_subqueries};
use crate::build::expr::size;
use crate::build::grouping::{Aggregates, GroupingSets};
use crate::limits::{MAX_COLUMNS, MAX_GROUPING_SETS, too_complex};

/// Some sets of keys, each key by its place.
type Sets = Vec<BTreeSet<usize>>;

/// The most items of one `CUBE`, as in PostgreSQL.
const MAX_CUBE_ITEMS: usize = 12;

/// The items of `GROUP BY`, while they are bound.
struct GroupByBinder<'b, 'a> {
    binder: &'b mut Binder<'a>,
    targets: &'b [Target],
    keys: Vec<Expr>,
    /// For each key, the place of the output column that it is, if it is one.
    outputs: Vec<Option<usize>>,
    /// For each key, the [casts around it](Binder::casts_around), and whether it was given by an output column's name
    /// or number.
    casts: Vec<(usize, bool)>,
    /// Under grouping sets, each way in which a key has been written.
    written: Vec<WrittenKey>,
    respelt: Vec<(Expr, Expr)>,
}

impl GroupByBinder<'_, '_> {
    /// A list of items has a set for each way of taking one set from every item.
    fn product(&mut self, items: &[ast::Expr]) -> Result<Sets> {
        let mut product = vec![BTreeSet::new()];
        for item in items {
            let sets = self.item(item)?;
            if product.len() * sets.len() > MAX_GROUPING_SETS {
                return Err(too_complex("grouping sets", MAX_GROUPING_SETS));
            }
            product = product.iter().cartesian_product(&sets).map(|(so_far, set)| so_far | set).collect();
        }
        Ok(product)
    }

    fn item(&mut self, item: &ast::Expr) -> Result<Sets> {
        match item {
            ast::Expr::Tuple(members) => self.product(members),
            ast::Expr::GroupingSets(lists) => {
                lists.iter().map(|list| self.product(list)).flatten_ok().take(MAX_GROUPING_SETS + 1).collect()
            }
            ast::Expr::Rollup(lists) => self.subsets(false, lists.iter().map(Vec::as_slice)),
            ast::Expr::Cube(lists) => self.subsets(true, lists.iter().map(Vec::as_slice)),
            // Inside `GROUPING SETS`, the parser takes these two for functions.
            ast::Expr::Function(call) if let name @ ("rollup" | "cube") = &*call.name.to_string() => {
                self.subsets(name == "cube", plain_arguments(name, call)?.into_iter().map(std::slice::from_ref))
            }
            key => Ok(vec![BTreeSet::from([self.key(key)?])]),
        }
    }

    /// Every subset of the lists for a cube, and every prefix for a rollup. The largest come first.
    fn subsets<'e>(&mut self, is_cube: bool, lists: impl Iterator<Item = &'e [ast::Expr]>) -> Result<Sets> {
        let lists: Sets = lists.map(|list| self.product(list)).flatten_ok().collect::<Result<_>>()?;
        let subsets: Vec<Vec<_>> = match is_cube {
            true if lists.len() > MAX_CUBE_ITEMS => {
                return Err(Error::new(Code::new(b"54011"), format!("CUBE is limited to {MAX_CUBE_ITEMS} elements")));
            }
            true => lists.iter().powerset().collect(),
            false if lists.len() > MAX_GROUPING_SETS => return Err(too_complex("grouping sets", MAX_GROUPING_SETS)),
            false => (0..=lists.len()).map(|length| lists[..length].iter().collect()).collect(),
        };
        Ok(subsets.into_iter().rev().map(|subset| subset.into_iter().flatten().copied().collect()).collect())
    }

    /// The key's place.
    fn key(&mut self, item: &ast::Expr) -> Result<usize> {
        // Here, unlike in ORDER BY, a column of the input wins over a target of the same name.
        let is_input = matches!(unparenthesized(item), ast::Expr::Identifier(name)
            if find(&self.binder.scopes.current().scope.columns, &name.value).map_err(blame(item))?.is_some());
        let named = if is_input { None } else { Target::find(self.targets, item, "GROUP BY")? };
        let mut key = match named {
            Some(place) => self.binder.builder.copy_expr(&self.targets[place].value)?,
            None => self.binder.expr(item)?,
        };
        if let Some(peers) = self.binder.switches.peers().filter(|_| named.is_none()) {
            peers.note(&key, item);
        }
        let read = self.binder.subqueries.columns_read(&key);
        let casts = match named {
            Some(place) => self.targets[place].casts,
            None if self.binder.may_be_key_of_sets() => self.binder.casts_around(item),
            None => 0,
        };
        if self.binder.may_be_key_of_sets() {
            if let Some(place) = self.place_of_repeated_subquery(&key, named, casts) {
                return Ok(place);
            }
            let written = WrittenKey::new(&key, item, named, self.targets);
            match written.same_among(&self.written) {
                Some(same) => self.respelt.push((std::mem::replace(&mut key, same.clone()), same)),
                // Placeholders that are not yet given all look alike.
                None if self.binder.typing.describing && !placeholders_in(item).is_empty() => {}
                None => written.add_to(&mut self.written).map_err(blame(item))?,
            }
        }
        // Two output columns are two keys even if they have one value, since a set may have one and lack the other.
        let alike = self.targets.iter().positions(|target| target.value == key);
        let output = named.or_else(|| alike.min_by_key(|place| self.targets[*place].casts != casts));
        let output = output.or_else(|| self.output_with_subquery(&key, casts));
        // Some casts do nothing here, and yet make another key in PostgreSQL. Only output columns tell the two apart.
        let is_shown = |output: Option<usize>, casts| output.is_some_and(|place| self.targets[place].casts == casts);
        let is_cast_otherwise = |place: usize| {
            let (its_casts, is_named) = self.casts[place];
            let are_shown = is_shown(output, casts) && is_shown(self.outputs[place], its_casts);
            its_casts != casts && !(are_shown && (is_named || named.is_some()))
        };
        let level = self.binder.scopes.current();
        level.check_computed_before_windows(&read, "GROUP BY").map_err(blame(item))?;
        if level.aggregates.has_result_among(&read) {
            return Err(blame(item)(Error::new(Code::GROUPING, "aggregate functions are not allowed in GROUP BY")));
        } else if self.keys.iter().positions(|known| *known == key).any(is_cast_otherwise) {
            return Err(blame(item)(Misreading::KeyBesideItsCast.refusal()));
        } else if let Some(place) = self.keys.iter().zip(&self.outputs).position(|known| known == (&key, &output)) {
            return Ok(place);
        } else if self.keys.len() == MAX_COLUMNS {
            return Err(too_complex("group keys", MAX_COLUMNS));
        }
        self.keys.push(key);
        self.outputs.push(output);
        self.casts.push((casts, named.is_some()));
        Ok(self.keys.len() - 1)
    }

    /// Under grouping sets, the first output column that is this key but for having bound its subqueries apart.
    fn output_with_subquery(&self, key: &Expr, casts: usize) -> Option<usize> {
        let subqueries = &self.binder.subqueries;
        let is_it = |target: &Target| {
            let mut value = target.value.clone();
            subqueries.recognize(key, &mut value);
            target.casts == casts && value == *key
        };
        (self.binder.may_be_key_of_sets() && subqueries.has_subquery(key))
            .then(|| self.targets.iter().position(is_it))?
    }

    /// Whether the key has a subquery, and an output column that is no key repeats it. PostgreSQL computes that one anew.
    fn is_shown_again(&self, place: usize) -> bool {
        let (subqueries, key) = (&self.binder.subqueries, &self.keys[place]);
        let repeats_it = |(output, target): (usize, &Target)| {
            let mut value = target.value.clone();
            subqueries.recognize(key, &mut value);
            value == *key && !self.outputs.contains(&Some(output))
        };
        self.outputs[place].is_some() && subqueries.has_subquery(key) && self.targets.iter().enumerate().any(repeats_it)
    }

    /// Each mention binds a subquery anew, so a key that has one differs from itself as it was listed before.
    fn place_of_repeated_subquery(&self, key: &Expr, named: Option<usize>, casts: usize) -> Option<usize> {
        let subqueries = &self.binder.subqueries;
        let output = named.or_else(|| self.output_with_subquery(key, casts));
        let is_same = |place: &usize| match (named, self.casts[*place]) {
            (Some(_), (_, true)) => named == self.outputs[*place],
            (_, (its_casts, _)) => {
                let mut key = key.clone();
                subqueries.recognize(&self.keys[*place], &mut key);
                its_casts == casts && key == self.keys[*place] && output == self.outputs[*place]
            }
        };
        subqueries.has_subquery(key).then(|| (0..self.keys.len()).find(is_same))?
    }
}

/// The parts of a `SELECT` that are computed from its groups.
pub(super) struct AboveGroups<'e> {
    /// The output columns, and then what else rows are sorted or partitioned by.
    pub targets: Vec<&'e mut Expr>,
    /// The conjuncts of `HAVING`.
    pub having: &'e mut Vec<Expr>,
    pub others: Vec<&'e mut Expr>,
    /// The place among all mentions of columns from which on they are theirs.
    pub first_mention: usize,
}

impl Binder<'_> {
    pub(super) fn grouping_sets(&mut self, items: &[ast::Expr], targets: &[Target]) -> Result<GroupingSets> {
        self.in_clause(GROUP_KEYS, |binder| {
            let mut group_by = GroupByBinder {
                binder,
                targets,
                keys: Vec::new(),
                outputs: Vec::new(),
                casts: Vec::new(),
                written: Vec::new(),
                respelt: Vec::new(),
            };
            let sets = group_by.product(items)?;
            if sets.len() > 1 && (0..group_by.keys.len()).any(|key| group_by.is_shown_again(key)) {
                return Err(Misreading::KeyShownTwice.refusal());
            }
            Ok(GroupingSets { keys: group_by.keys, outputs: group_by.outputs, respelt: group_by.respelt, sets })
        })
    }

    /// Groups `plan`, and rewrites the expressions `above` over the groups.
    pub(super) fn group(
        &mut self,
        mut plan: Plan,
        scope: &Scope,
        mut grouping: GroupingSets,
        mut aggregates: Aggregates,
        above: AboveGroups,
    ) -> Result<Plan> {
        // A percentile has one fraction for its whole group, so it may read only keys.
        let mut fractions = aggregates.ordered_sets.fractions();
        let has_several_sets = grouping.sets.len() > 1;
        if has_several_sets && fractions.iter().any(|fraction| !fraction.columns().is_empty()) {
            return Err(Error::unsupported("a percentile whose fraction reads a column, under grouping sets"));
        }
        let AboveGroups { mut targets, having, others, first_mention } = above;
        let mut others: Vec<_> = others.into_iter().chain(&mut fractions).collect();
        if has_several_sets {
            let arguments = aggregates.groupings.iter().flat_map(|(_, arguments)| arguments);
            let uses = targets.iter().chain(&others).map(|expr| &**expr).chain(&*having).chain(arguments);
            check_subqueries(&self.subqueries, &grouping.keys, uses)?;
        } else {
            gather_keys(having, &Function::And, &grouping.keys);
        }
        for (spelling, key) in grouping.respelt.iter().filter(|(spelling, key)| spelling != key) {
            let arguments = aggregates.groupings.iter_mut().flat_map(|(_, arguments)| arguments);
            arguments.filter(|argument| *argument == spelling).for_each(|argument| *argument = key.clone());
            let key = key.clone().cast(spelling.ty())?;
            for expr in targets.iter_mut().chain(&mut others).map(|expr| &mut **expr).chain(having.iter_mut()) {
                expr.replace(&mut |part| (part == spelling).then(|| key.clone()));
            }
        }
        let (written, outputs) = (grouping.keys.clone(), grouping.outputs.clone());
        let groups_by_subquery = written.iter().any(|key| self.subqueries.has_subquery(key));
        for key in written.iter().filter(|key| self.subqueries.has_subquery(key)) {
            let arguments = aggregates.groupings.iter_mut().flat_map(|(_, arguments)| arguments);
            // PostgreSQL plans each mention of a subquery apart, so inside a wider expression it finds no such key.
            let rows = plan.columns();
            let is_grouped = |column: &Column| !rows.contains(column) || written.contains(&Expr::from(*column));
            let is_computed_anew = has_several_sets && self.subqueries.columns_read(key).iter().all(is_grouped);
            let wholes = targets.iter_mut().map(|expr| &mut **expr);
            let wholes = wholes.filter(|expr| !is_computed_anew || size(expr) == size(key));
            let parts = others.iter_mut().map(|expr| &mut **expr).chain(having.iter_mut());
            let uses = wholes.chain(parts.filter(|_| !is_computed_anew)).chain(arguments);
            uses.for_each(|expr| self.subqueries.recognize(key, expr));
        }
        let bit_masks = aggregates.groupings.iter().map(|(column, keys)| Ok((*column, grouping.bit_masks(keys)?)));
        let bit_masks = bit_masks.collect::<Result<_>>()?;
        if has_several_sets {
            grouping.keys.iter_mut().for_each(unmark);
        }
        let in_every_set = (0..written.len()).filter(|key| grouping.sets.iter().all(|set| set.contains(key)));
        let common_keys = Vec::from_iter(in_every_set.map(|key| grouping.keys[key].clone()));
        plan = self.subqueries.attach(
            &mut self.builder,
            plan,
            grouping.keys.iter_mut().chain(aggregates.arguments_mut()),
        )?;
        let ungrouped = plan.columns();
        if !has_several_sets {
            // PostgreSQL tests each row for what needs no aggregate, which shows if that tells equal keys apart.
            let is_of_rows = |condition: &&Expr| {
                condition.columns().iter().all(|column| ungrouped.contains(column))
                    && written.iter().any(|key| key.ty().has_synonyms() && condition.tells_synonyms_apart(key))
            };
            plan = plan.filter(having.iter().filter(is_of_rows).cloned().collect());
        }
        let (plan, representatives) = self.builder.group(plan, grouping, aggregates, bit_masks)?;
        if let Some(peers) = self.switches.peers() {
            peers.note_keys(&representatives, &written);
        }

        let mut over_groups = OverGroups::new(&written, &outputs, &representatives, &ungrouped, has_several_sets);
        over_groups.note_merged_keys(having, &Function::And);
        let uses = targets.iter_mut().map(|expr| (&mut **expr, Place::WHOLE));
        let uses = uses.chain(having.iter_mut().map(|expr| (expr, Place::CONJUNCT)));
        for (expr, place) in uses.chain(others.into_iter().map(|expr| (expr, Place::WHOLE))) {
            over_groups.rewrite_outermost(expr, place);
            if has_several_sets {
                unmark(expr);
            }
            self.subqueries.visit_subqueries(expr, &mut |expr, is_inside| {
                over_groups.rewrite(expr, if is_inside { Place::SUBQUERY } else { Place::OPERAND });
            });
        }
        if over_groups.may_have_missed_key {
            return Err(Misreading::ImpliedKey.refusal());
        }
        if over_groups.has_factored_key && over_groups.stray.is_none() {
            return Err(Misreading::FactoredKey.refusal());
        }
        // The output column that is a key is NULL in just the sets that lack that key.
        for (output, representative) in outputs.iter().zip(&representatives).filter(|_| has_several_sets) {
            output.iter().for_each(|output| *targets[*output] = (*representative).into());
        }
        let Some(stray) = over_groups.stray else { return Ok(plan) };
        if over_groups.merged_columns.contains(&stray) {
            let error = Error::unsupported("a key of grouping sets that is part of a wider AND or OR");
            return Err(error.with_hint("Compute the key in a subquery in FROM."));
        }
        let mut mentions = self.scopes.mentions[first_mention..].iter();
        let position = mentions.find(|used| used.column == stray && !used.is_before_grouping).map(|used| used.position);
        let name = scope.name_of(stray).unwrap_or_default();
        if scope.is_decided_by(stray, &common_keys) {
            let error = Error::unsupported(format_args!("reading \"{name}\" after GROUP BY its table's primary key"));
            return Err(Error { position, ..error.with_hint("Group by it too, which gives the same groups.") });
        }
        Err(self.not_grouped(&name, position, groups_by_subquery))
    }

    fn not_grouped(&self, column: &str, position: Option<u32>, groups_by_subquery: bool) -> Error {
        if self.switches.is_relaxing() {
            // The query has been bound once already, so only the switches can have set the two apart.
            let hint = "Compute the key in a subquery in FROM, or pin the operators in it with WHY NOT EXCEPT (…).";
            let part = if groups_by_subquery { "subquery" } else { "conjunct" };
            Error::unsupported(format_args!("relaxing a group key's {part} that is written twice")).with_hint(hint)
        } else if groups_by_subquery {
            // PostgreSQL may recognise the key where we do not, since it compares meanings and not spellings.
            let hint = "Group by the output column's position, or compute the key in a subquery in FROM.";
            Error::unsupported(format_args!("reading \"{column}\" after GROUP BY a subquery")).with_hint(hint)
        } else {
            let message =
                format!("column \"{column}\" must appear in the GROUP BY clause or be used in an aggregate function");
            Error { position, ..Error::new(Code::GROUPING, message) }
        }
    }
}

/// Whether a `GROUP BY` of these items may have several sets.
pub(super) fn has_grouping_sets(items: &[ast::Expr]) -> bool {
    items.iter().any(|item| matches!(item, ast::Expr::GroupingSets(_) | ast::Expr::Rollup(_) | ast::Expr::Cube(_)))
}
