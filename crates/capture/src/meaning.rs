//! Whether a capture still stands for its text: whether that is bound today to the plan which it has.
//!
//! Two things can part them. Another version may bind the text otherwise, which a migration asks [`is_kept_form`]. And the
//! views that it names may be others by now, which [`has_its_views`] tells.
//!
//! Both sides are bound with the capture's own clock and arguments, and over its tables under the names that it has for them. Those are
//! found by their ids, so no rename shows, and a name that has passed to another table or column does.

use std::collections::BTreeSet;

use algebra::build::spelling_key;
use algebra::{Fresh, Plan, Window};
use exact::{Columns, Expr, Result};
use language::{Action, CreateCapture, Definition, Field, Parameter, Relations};
use tables::{Origin, Transaction};

use crate::build::OwnTables;
use crate::stored::binder_of;

/// What is left of a plan without its unread columns and the numbers of the others.
pub fn plain_form(plan: Plan) -> Plan {
    let mut plan = algebra::prune(plan).renumbered(&mut Fresh::default());
    plan.each_step_mut(&mut |step| *step = step.renumbered(&mut Fresh::default()));
    plan
}

/// The same, also without what decides only whether it fails. Versions differ in that.
pub fn form_of_its_rows(plan: Plan) -> Plan {
    let mut plan = plan.without_side_checks().without_narrowings(|_| true);
    drop_idle_sorts(&mut plan, true);
    plain_form(algebra::without_aliases(algebra::prune(plan)))
}

fn drop_idle_sorts(plan: &mut Plan, does_order_show: bool) {
    let shows_below = match plan {
        Plan::Sort { input, .. } if !does_order_show => {
            *plan = input.take();
            return drop_idle_sorts(plan, false);
        }
        Plan::Limit { .. } => true,
        _ => does_order_show && matches!(plan, Plan::Keep { .. } | Plan::Extend { .. }),
    };
    plan.inputs_mut().into_iter().for_each(|input| drop_idle_sorts(input, shows_below));
}

/// Whether a capture whose query is `bound` so could have kept this plan. It has gates if it failed without.
pub fn is_kept_form(kept: &Plan, bound: &Plan) -> bool {
    // Where a version puts its gates changes no row.
    let plain = |plan: Plan| form_of_its_rows(without_spellings(plan.without_side_checks().without_gates()));
    kept == bound || {
        let kept = plain(kept.clone());
        let is_kept = |plan: Plan| are_alike_but_for_further_ties([kept.clone(), plain(plan)]);
        is_kept(bound.clone()) || bound.clone().gated().is_ok_and(is_kept)
    }
}

/// The plan without the keys that only choose among equal values, such as 3 and 3.00. PostgreSQL may give either.
fn without_spellings(mut plan: Plan) -> Plan {
    let mut spellings = Columns::new();
    plan.walk_mut(&mut |node| match node {
        Plan::Extend { column, value, .. } => {
            let read = value.columns().into_iter().filter(|read| read.ty.has_synonyms());
            let mut keys = read.flat_map(|read| [spelling_key(read), Expr::from(read).spelling().ok()]).flatten();
            spellings.extend(keys.any(|key| key == *value).then_some(*column));
        }
        Plan::Window { window: Window { tie_breakers: keys, .. }, .. } | Plan::Sort { keys, .. } => {
            while keys.pop_if(|key| spellings.contains(&key.column)).is_some() {}
        }
        _ => {}
    });
    plan
}

/// A window's first tie-breakers may be an order that its rows inherit, so they count. One that only breaks further ties has no other order.
fn are_alike_but_for_further_ties(mut plans: [Plan; 2]) -> bool {
    let [ours, theirs] = plans.each_mut().map(|plan| {
        let mut counts = vec![];
        each_sorting_window(plan, |window| counts.push(window.tie_breakers.len()));
        counts
    });
    let [one, other] = plans.map(|mut plan| {
        // Unless they pair up, no window is known to be another's counterpart.
        let mut shared =
            ours.iter().zip(&theirs).map(|(one, other)| *one.min(other)).filter(|_| ours.len() == theirs.len());
        each_sorting_window(&mut plan, |window| window.tie_breakers.truncate(shared.next().unwrap_or(usize::MAX)));
        form_of_its_rows(plan)
    });
    one == other
}

/// Those that only number alike rows are left out, since one plan may have them just for another window's tie-breakers.
fn each_sorting_window(plan: &mut Plan, mut visit: impl FnMut(&mut Window)) {
    plan.walk_mut(&mut |node| match node {
        Plan::Window { window, .. } if !window.only_numbers() => visit(window),
        _ => {}
    });
}

/// Whether the capture's definition, over the views of today, comes to the query that it has.
pub(crate) async fn has_its_views(transaction: &Transaction, origin: &Origin) -> Result<bool> {
    if origin.definition == origin.over_tables {
        return Ok(true);
    }
    let own = BTreeSet::from_iter(origin.tables.iter().map(|table| table.name.clone()));
    if CreateCapture::parse(&origin.definition)?.relations().is_subset(&own)
        && language::FunctionCall::all_in(&origin.definition)?.is_empty()
    {
        return Ok(true);
    }
    let comparing = async {
        let tables = OwnTables::of(transaction, origin).await?;
        let over = Vec::from_iter(tables.scope.stored.values().map(|found| found.entry.clone()));
        let over_todays_views =
            async |text: String| transaction.write_out_over(&text, &over, origin.dates).await.map(|it| it.text.text);
        let (kept, today) =
            (tables.narrowed(&origin.over_tables)?, over_todays_views(tables.narrowed(&origin.definition)?).await?);
        if kept == today {
            return Ok(true);
        }
        let kept = query_of(&kept, &tables.scope, origin)?;
        // A later column is no change to a view that takes whole rows.
        let is_kept = |text: &str| {
            let today = tables.with_rows_narrowed_to(text, &kept.0).and_then(|it| query_of(&it, &tables.scope, origin));
            today.is_ok_and(|today| today == kept)
        };
        Ok(is_kept(&today) || is_kept(&over_todays_views(tables.narrowed_to(&origin.definition, &kept.0)?).await?))
    };
    // What cannot be bound is not the query that was captured.
    comparing.await.or_else(|error: exact::Error| if is_of_the_text(&error) { Ok(false) } else { Err(error) })
}

/// With what it allows, since a scope or a list of values may call functions too.
fn query_of(text: &str, tables: &dyn Relations, origin: &Origin) -> Result<(Plan, Vec<Field>, Allowed)> {
    let Definition { query, declaration, .. } = binder_of(origin, tables).capture(&CreateCapture::parse(text)?)?;
    let mut classes = vec![];
    for class in declaration.classes.into_iter().map(|class| (class.action, class.scope)) {
        // In format 4, a line may have been added twice.
        if !classes.contains(&class) {
            classes.push(class);
        }
    }
    Ok((plain_form(query.plan), query.fields, (classes, declaration.parameters)))
}

type Allowed = (Vec<(Action, Option<Expr>)>, Vec<Parameter>);

/// Whether it would come again, as that of an unreachable node or a cancelled statement need not.
fn is_of_the_text(error: &exact::Error) -> bool {
    error.code == tables::UNREADABLE || ["0A", "21", "22", "3F", "42", "54", "55"].contains(&&error.code.as_str()[..2])
}
