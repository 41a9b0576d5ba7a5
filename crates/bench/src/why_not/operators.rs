//! A query's operators and its relaxed forms, from the documented rules alone.

use itertools::Itertools;

use crate::sql::{Expr, Form, Item, Join, Kind, Query, Relation, Select, Source};

/// The names of the operators, without the numbers that tell equal ones apart. Each comes with whether it is a last resort.
pub fn operators(query: &Query) -> Vec<(String, bool)> {
    let mut names = Vec::new();
    relax(&mut query.clone(), &mut |name, is_last_resort| {
        names.push((name, is_last_resort));
        false
    });
    names
}

/// The query with the operators at these places relaxed.
pub fn relaxed(query: &Query, places: &[usize]) -> Query {
    let (mut query, mut place) = (query.clone(), 0..);
    relax(&mut query, &mut |_, _| place.next().is_some_and(|place| places.contains(&place)));
    query
}

/// Is given each operator's name, always in the same order, and tells whether to relax it.
type Choice<'a> = &'a mut dyn FnMut(String, bool) -> bool;

fn relax(query: &mut Query, chosen: Choice) {
    query.with.iter_mut().for_each(|(_, query)| relax(query, chosen));
    query.selects.iter_mut().for_each(|select| relax_select(select, chosen));
    let name = query.set_operator.and_then(|words| words.split(' ').next()).filter(|name| *name != "UNION");
    for (name, place) in name.into_iter().cartesian_product(1..query.selects.len()) {
        if chosen(name.into(), true) {
            // It takes no row away, and keeps its say in the types.
            let none = Select {
                filter: vec![Expr::literal(Kind::Boolean, "false")],
                ..over(Query::of(query.selects[place].clone()))
            };
            let all = Query { selects: vec![query.selects[0].clone(), none.clone()], ..Query::default() };
            query.selects[place] = if name == "EXCEPT" { none } else { over(all) };
        }
    }
    if query.limit.is_some() && chosen("LIMIT".into(), false) {
        (query.limit, query.offset) = (None, 0);
    }
}

/// All rows and columns of a query.
fn over(query: Query) -> Select {
    let star = Item { expr: Expr::literal(Kind::Text, "*"), alias: None };
    Select { items: vec![star], from: vec![Relation::new(Source::Query(query), "branch".into())], ..Select::default() }
}

fn relax_select(select: &mut Select, chosen: Choice) {
    if !select.distinct_on.is_empty() && chosen("DISTINCT ON".into(), true) {
        select.distinct_on.clear();
    }
    let aliases: Vec<String> = select.from.iter().map(|relation| relation.alias.clone()).collect();
    let (mut filter, mut moved) = (conjuncts(std::mem::take(&mut select.filter)), Vec::new());
    for (place, relation) in select.from.iter_mut().enumerate() {
        let text = relation.source.to_string();
        let is_lateral = relation.lateral && aliases[..place].iter().any(|alias| text.contains(&format!("{alias}.")));
        if let Source::Query(query) = &mut relation.source {
            relax(query, chosen);
        }
        if !matches!(relation.join, Join::Comma | Join::Inner) {
            relation.on.iter_mut().for_each(|condition| relax_subqueries(condition, chosen));
            continue;
        }
        let mut others = conjuncts(std::mem::take(&mut relation.on));
        let written = if relation.join == Join::Comma { &mut filter } else { &mut others };
        let keys: Vec<_> = written.extract_if(.., |conjunct| is_key(conjunct, &aliases, place)).collect();
        let name = relation.using.as_ref().map_or(keys.iter().join(" AND "), |column| format!("USING ({column})"));
        let is_relaxed = match name.is_empty() {
            true => place > 0 && chosen(format!("JOIN {}", relation.alias), !is_lateral),
            false => chosen(name, false),
        };
        relation.on = keys;
        if is_relaxed { &mut moved } else { &mut relation.on }.extend(remaining(others, chosen));
        if place > 0 {
            relation.join = if is_relaxed { Join::Left } else { Join::Inner };
        }
    }
    select.filter = [remaining(filter, chosen), moved].concat();
    let had_having = !select.having.is_empty();
    select.having = remaining(conjuncts(std::mem::take(&mut select.having)), chosen);
    if had_having && select.having.is_empty() {
        select.having.push(Expr::literal(Kind::Boolean, "true"));
    }
    for item in &mut select.items {
        // A group key that is also an output is written only once.
        let keys: Vec<_> = select.group_by.iter_mut().filter(|key| **key == item.expr).collect();
        relax_subqueries(&mut item.expr, chosen);
        keys.into_iter().for_each(|key| key.clone_from(&item.expr));
    }
}

fn remaining(mut conjuncts: Vec<Expr>, chosen: Choice) -> Vec<Expr> {
    conjuncts.retain_mut(|conjunct| {
        let is_dropped = chosen(conjunct.to_string(), false);
        relax_subqueries(conjunct, chosen);
        !is_dropped
    });
    conjuncts
}

fn relax_subqueries(expr: &mut Expr, chosen: Choice) {
    expr.arguments_mut().iter_mut().for_each(|argument| relax_subqueries(argument, chosen));
    if let Form::Subquery { query, .. } = &mut expr.form {
        relax(query, chosen);
    }
}

/// Whether the expression is `(left symbol right)`.
fn is_infix(expr: &Expr, symbol: &str) -> bool {
    let Form::Call { template, .. } = &expr.form else { return false };
    Expr::pieces(template).map(|(text, _)| text.trim()).eq(["(", symbol, ")"])
}

fn conjuncts(conditions: Vec<Expr>) -> Vec<Expr> {
    let split = |condition: Expr| match is_infix(&condition, "AND") {
        true => conjuncts(condition.arguments().to_vec()),
        false => vec![condition],
    };
    conditions.into_iter().flat_map(split).collect()
}

/// Whether it sets an expression over the relation at `place` equal to one over earlier relations.
fn is_key(conjunct: &Expr, aliases: &[String], place: usize) -> bool {
    let places = |side: &Expr| -> Vec<usize> {
        let place_of = |part: &Expr| match &part.form {
            Form::Column { relation, .. } => aliases.iter().position(|alias| alias == relation),
            _ => None,
        };
        side.parts().into_iter().filter_map(place_of).sorted().dedup().collect()
    };
    let joins =
        |own: &Expr, other: &Expr| places(own) == [place] && places(other).last().is_some_and(|last| *last < place);
    match conjunct.arguments() {
        [a, b] if is_infix(conjunct, "=") && conjunct.subqueries().next().is_none() => joins(a, b) || joins(b, a),
        _ => false,
    }
}
