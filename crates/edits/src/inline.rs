//! Turning a statement that reads other tables into a function of one row.
//!
//! The binder leaves such a statement as a plan: a scan of its table, joined to whatever else it reads. There are two
//! ways to be rid of the joins.
//!
//! * Each join's other side is read by itself. A join on equal keys becomes a list or a lookup, and any other a test of each of a
//!   row's few candidates (`layers`). That costs
//!   what the other tables do, and never reads the table that is changed, which may have billions of rows. A long list
//!   of keys is only named, if the reader has a [`Roster`] for it.
//! * Any other plan is run whole, on each distinct combination of the values that it reads from the changed table. Its
//!   result is then one lookup by those values.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Fresh, JoinKey, JoinKind, Plan, join_keys};
use exact::{Batch, Code, Column, Error, Expr, Function, Result, Roster, Type, Value};
use language::{Change, Edit, Effect, JoinedChange};

use crate::apply::{in_turn, is_true, not, only_if, substituted};
use crate::constants::Constants;
use crate::layers::Layers;

/// The most rows that a statement's lists and lookups may each have. They travel with every plan that uses them.
const CONSTANT_ROWS_MAX: usize = 4_000_000;

/// Runs plans on the tables as they are just before the statement.
pub trait Reader: Sync {
    /// All rows of a plan that is not yet optimised.
    fn batch(&self, plan: Plan) -> impl Future<Output = Result<Batch>> + Send;

    /// The same, as single values.
    fn rows(&self, plan: Plan) -> impl Future<Output = Result<Vec<Vec<Value>>>> + Send {
        async { Ok(self.batch(plan).await?.values().collect()) }
    }

    /// A name for the values of such a plan's one column, if they are better left where they are. `_tested` is looked for among them.
    fn roster(&self, _plan: Plan, _tested: &Expr) -> impl Future<Output = Result<Option<Roster>>> + Send {
        async { Ok(None) }
    }
}

/// What a statement does to one row, as functions of that row before the change.
pub struct Inlined {
    pub edit: Edit,
    /// The values of its `RETURNING`, for a row that meets the edit's condition.
    pub returned: Vec<Expr>,
}

impl From<Edit> for Inlined {
    fn from(edit: Edit) -> Inlined {
        Inlined { edit, returned: vec![] }
    }
}

/// The plain change that does the same to the table, as long as the other tables stay as they are.
pub async fn inline(joined: JoinedChange, reader: &impl Reader) -> Result<Change> {
    let edit = inlined(&joined, reader).await?.edit;
    Ok(Change { table: joined.table, edit, reads: joined.reads, position: joined.position })
}

/// The same for a statement that may have `RETURNING`.
pub async fn inlined(joined: &JoinedChange, reader: &impl Reader) -> Result<Inlined> {
    Ok(match &joined.effect {
        Effect::Insert => Edit::Insert { rows: few_rows(joined.rows.clone(), reader).await? }.into(),
        // Such a subquery is wanted for the rows that change, and not for all of its table.
        _ if joined.returned.as_ref().is_some_and(|it| it.has_subquery) => by_distinct_rows(joined, reader).await?,
        _ => match by_keys(joined, reader).await {
            Ok(Some(edit)) => edit,
            Ok(None) => by_distinct_rows(joined, reader).await?,
            // Read by itself, a join's other side may fail on rows that none of the table's asks for.
            Err(first) if first.code.is_about_data() => {
                let is_no_answer = |error: &Error| [Code::LIMIT_EXCEEDED, Code::UNDECLARED].contains(&error.code);
                by_distinct_rows(joined, reader)
                    .await
                    .map_err(|error| if is_no_answer(&error) { first } else { error })?
            }
            Err(error) => return Err(error),
        },
    })
}

pub(crate) fn too_many() -> Error {
    Error::new(
        Code::LIMIT_EXCEEDED,
        format!("the statement takes more than {CONSTANT_ROWS_MAX} rows from other tables"),
    )
    .with_hint("Narrow its subquery, or state the condition on the table's own columns.")
}

/// The rows of a plan, unless they are more than a statement may hold.
pub async fn few_rows(plan: Plan, reader: &impl Reader) -> Result<Vec<Vec<Value>>> {
    bounded(plan, reader).await?.ok_or_else(too_many)
}

/// Absent if there are too many.
pub(crate) async fn bounded(plan: Plan, reader: &impl Reader) -> Result<Option<Vec<Vec<Value>>>> {
    Ok(bounded_batch(plan, reader).await?.map(|batch| batch.values().collect()))
}

async fn bounded_batch(plan: Plan, reader: &impl Reader) -> Result<Option<Batch>> {
    let batch = reader.batch(plan.first(CONSTANT_ROWS_MAX as u64 + 1)).await?;
    Ok((batch.rows <= CONSTANT_ROWS_MAX).then_some(batch))
}

/// The columns of the statement's plan that hold new values, and then those that it returns.
pub(crate) fn new_values(joined: &JoinedChange) -> Vec<Column> {
    let set = if let Effect::Update(set) = &joined.effect { &set[..] } else { &[] };
    set.iter().map(|(_, column)| column).chain(joined.returned.iter().flat_map(|it| &it.columns)).copied().collect()
}

/// How an edit refers to each column of the changed table.
fn own_columns(joined: &JoinedChange) -> BTreeMap<Column, Expr> {
    joined.row.iter().zip(0..).map(|(column, id)| (*column, Column { id, ty: column.ty }.into())).collect()
}

/// `values` are those of the [`new_values`].
fn edit(joined: &JoinedChange, condition: Expr, values: impl IntoIterator<Item = Expr>) -> Inlined {
    let mut values = values.into_iter();
    let edit = match &joined.effect {
        Effect::Update(set) => {
            Edit::Update { set: set.iter().map(|(position, _)| *position).zip(&mut values).collect(), condition }
        }
        _ => Edit::Delete { condition },
    };
    Inlined { edit, returned: values.collect() }
}

/// Absent if some join leaves a row too many candidates, or if its other side is too large.
async fn by_keys(joined: &JoinedChange, reader: &impl Reader) -> Result<Option<Inlined>> {
    let wanted = new_values(joined);
    let plan = algebra::prune(joined.rows.clone().keep(wanted.clone()));
    let mut operators = vec![&plan];
    while let Some(input) = operators[operators.len() - 1].inputs().first() {
        operators.push(input);
    }
    let mut function = RowFunction { values: own_columns(joined), conditions: vec![], fresh: Fresh::after([&plan]) };
    while let Some(operator) = operators.pop() {
        match operator {
            Plan::Scan { columns, .. } if columns.iter().all(|(_, column)| joined.row.contains(column)) => {}
            Plan::Keep { .. } => {}
            Plan::Filter { conditions, .. } => function.conditions.extend(function.all_over_row(conditions)),
            Plan::Extend { column, value, .. } => {
                _ = function.values.insert(*column, substituted(value, &function.values))
            }
            Plan::Join { kind, left, right, on } => {
                let is_last_test =
                    !operators.iter().any(|above| matches!(above, Plan::Filter { .. } | Plan::Join { .. }));
                let (mut right, mut on) = ((**right).clone(), on.clone());
                on.extend(take_open_conditions(&mut right));
                if !function.join(Join { kind: *kind, left, right: &right, on: &on, is_last_test }, reader).await? {
                    return Ok(None);
                }
            }
            _ => return Ok(None),
        }
    }
    let condition = in_turn(&function.conditions);
    let values: Vec<_> = wanted.iter().map(|column| function.values[column].clone()).collect();
    // A subquery's value is now a constant, but its errors must still wait for a row that needs it.
    let fails_when_folded = values.iter().chain([&condition]).any(|expr| expr.clone().simplify().is_err());
    if fails_when_folded {
        return Ok(None);
    }
    let values = values.into_iter().map(Expr::simplify).collect::<Result<Vec<_>>>()?;
    Ok(Some(edit(joined, condition.simplify()?, values)))
}

/// Takes out of a subquery's last filter what reads a sweep's inputs, so that the rest can be read once for all points.
fn take_open_conditions(plan: &mut Plan) -> Vec<Expr> {
    match plan {
        Plan::Filter { input, conditions } if !conditions.iter().any(Expr::can_fail) => {
            let (open, fixed) = conditions.drain(..).partition(Expr::has_parameter);
            *plan = input.take().filter(fixed);
            open
        }
        Plan::Extend { input, .. } => take_open_conditions(input),
        Plan::Keep { input, columns } => {
            let open = take_open_conditions(input);
            let read: BTreeSet<_> = open.iter().flat_map(Expr::columns).filter(|own| !columns.contains(own)).collect();
            columns.extend(read);
            open
        }
        _ => vec![],
    }
}

/// A part of the statement's plan, as expressions over one row of the changed table.
struct RowFunction {
    values: BTreeMap<Column, Expr>,
    /// Each sees only rows that passed those before it.
    conditions: Vec<Expr>,
    fresh: Fresh,
}

struct Join<'a> {
    kind: JoinKind,
    left: &'a Plan,
    right: &'a Plan,
    on: &'a [Expr],
    /// If so, any one of a row's matches will do, as it does in PostgreSQL.
    is_last_test: bool,
}

impl RowFunction {
    fn all_over_row(&self, exprs: &[Expr]) -> Vec<Expr> {
        exprs.iter().map(|expr| substituted(expr, &self.values)).collect()
    }

    /// Takes in a join, unless it cannot be a lookup.
    async fn join(&mut self, join: Join<'_>, reader: &impl Reader) -> Result<bool> {
        let left_columns = join.left.columns();
        let reads_left = |column: &Column| left_columns.contains(column);
        let (keys, rest) = join_keys(join.on, &left_columns);
        let reads_both = |rest: &Expr| rest.columns().iter().any(reads_left) && !rest.columns().iter().all(reads_left);
        if rest.iter().any(|rest| reads_both(rest) && (!rest.has_parameter() || join.kind == JoinKind::Left)) {
            return self.join_in_layers(join, (&keys, rest), reader).await;
        }
        // A sweep's inputs have no value yet. They can be tested once a row has looked up its one partner.
        let (open, rest): (Vec<_>, Vec<_>) =
            rest.into_iter().partition(|rest| rest.has_parameter() && join.kind != JoinKind::Left);
        let (on_left, on_right): (Vec<_>, Vec<_>) =
            rest.into_iter().partition(|rest| rest.columns().iter().all(reads_left));

        let gives_columns = matches!(join.kind, JoinKind::Inner | JoinKind::Left);
        let mut given = join.right.columns();
        given.retain(|column| gives_columns || open.iter().any(|condition| condition.columns().contains(column)));
        let (side, key_columns) = self.with_keys(join.right.clone().filter(on_right), &keys);
        let tested = Vec::from_iter(keys.iter().map(|key| substituted(&key.left, &self.values)));
        let on_left = self.all_over_row(&on_left);
        let is_plain = |ty: Type| !ty.has_synonyms() && !ty.is_float();
        let is_list = matches!(&keys[..], [key] if !key.nulls_equal && is_plain(key.left.ty()) && key.left.ty() == key.right.ty())
            && open.is_empty()
            && given.iter().all(|column| join.kind == JoinKind::Inner && keys[0].right == (*column).into());
        let roster = match is_list {
            true => reader.roster(side.clone().keep(key_columns.clone()), &tested[0]).await?,
            false => None,
        };
        let has_key = if let Some(roster) = roster {
            self.values.extend(given.iter().map(|column| (*column, tested[0].clone())));
            Expr::Call { function: Function::Among(roster.into()), args: tested, ty: Type::Bool }
        } else {
            let side = distinct(side, [&key_columns[..], &given].concat(), &mut self.fresh);
            let Some(rows) = candidates(side, &keys, reader).await? else { return Ok(false) };
            let row_count = rows.rows;
            let table = Constants::new(tested, rows);
            if table.row_count() < row_count && !(join.is_last_test && open.is_empty()) {
                return Ok(false);
            }
            for (place, column) in given.iter().enumerate() {
                let value = table.value(place, column.ty);
                let value = if on_left.is_empty() { value } else { only_if(Expr::all(on_left.clone()), value) };
                self.values.insert(*column, value);
            }
            table.has_key()
        };
        let matched = Expr::all(on_left.into_iter().chain([has_key]).chain(self.all_over_row(&open)));
        Ok(self.take_matches(join.kind, matched))
    }

    /// The same for a join whose other conditions, the `rest`, compare its two sides.
    async fn join_in_layers(
        &mut self,
        join: Join<'_>,
        (keys, rest): (&[JoinKey], Vec<Expr>),
        reader: &impl Reader,
    ) -> Result<bool> {
        let (own, gives_columns) = (join.right.columns(), matches!(join.kind, JoinKind::Inner | JoinKind::Left));
        let is_on_right = |rest: &Expr| !rest.has_parameter() && rest.columns().iter().all(|it| own.contains(it));
        let (on_right, tests): (Vec<_>, Vec<_>) = rest.into_iter().partition(is_on_right);
        let is_tested = |column: &Column| tests.iter().any(|test| test.columns().contains(column));
        // Those that only the new values read decide which of several partners is taken.
        let mut given = Vec::from_iter(own.iter().copied().filter(|column| gives_columns || is_tested(column)));
        given.sort_by_key(is_tested);
        let (side, key_columns) = self.with_keys(join.right.clone().filter(on_right), keys);
        let side = distinct(side, [&key_columns[..], &given].concat(), &mut self.fresh);
        let Some(rows) = candidates(side, keys, reader).await? else { return Ok(false) };
        let tested = Vec::from_iter(keys.iter().map(|key| substituted(&key.left, &self.values)));
        let Some(layers) = Layers::of((&tested, rows), &given, &tests, &self.values) else { return Ok(false) };
        if gives_columns && !join.is_last_test && layers.len() > 1 {
            return Ok(false);
        }
        self.values.extend(given.iter().filter(|_| gives_columns).map(|column| (*column, layers.value(*column))));
        Ok(self.take_matches(join.kind, layers.matched()))
    }

    /// A join's other side with a column for each of its keys, and those.
    fn with_keys(&mut self, side: Plan, keys: &[JoinKey]) -> (Plan, Vec<Column>) {
        let columns: Vec<_> = keys.iter().map(|key| self.fresh.column(key.right.ty())).collect();
        (keys.iter().zip(&columns).fold(side, |side, (key, column)| side.extend(*column, key.right.clone())), columns)
    }

    /// Takes in whether a row has a partner. False for a join that is no function of one row.
    fn take_matches(&mut self, kind: JoinKind, matched: Expr) -> bool {
        match kind {
            JoinKind::Inner | JoinKind::Semi => self.conditions.push(matched),
            JoinKind::Anti => self.conditions.push(not(is_true(matched))),
            JoinKind::Mark(mark) => _ = self.values.insert(mark, is_true(matched)),
            JoinKind::Left => {}
            JoinKind::Full => return false,
        }
        true
    }
}

/// The rows of a join's other side that can match, whose first columns are its keys. Absent if there are too many.
async fn candidates(side: Plan, keys: &[JoinKey], reader: &impl Reader) -> Result<Option<Batch>> {
    let Some(rows) = bounded_batch(side, reader).await? else { return Ok(None) };
    let can_match =
        |row: &u32| keys.iter().zip(&rows.columns).all(|(key, own)| key.nulls_equal || !own.is_null(*row as usize));
    Ok(Some(rows.take(&Vec::from_iter((0..rows.rows as u32).filter(can_match)))))
}

/// Each combination of these columns once. Without any, one row if the plan has some.
fn distinct(plan: Plan, columns: Vec<Column>, fresh: &mut Fresh) -> Plan {
    if !columns.is_empty() {
        return plan.aggregate(columns, vec![]);
    }
    let constant = fresh.column(Type::Bool);
    plan.extend(constant, true.into()).aggregate(vec![constant], vec![])
}

async fn by_distinct_rows(joined: &JoinedChange, reader: &impl Reader) -> Result<Inlined> {
    let wanted = new_values(joined);
    let (table, _) = outcomes(joined, joined.rows.clone(), &joined.reads, &wanted, reader).await?;
    Ok(looking_up(joined, table))
}

/// The edit that changes the rows which are among its `outcomes`.
pub(crate) fn looking_up(joined: &JoinedChange, outcomes: Constants) -> Inlined {
    let (condition, found) = outcomes.into_found();
    edit(joined, condition, new_values(joined).iter().enumerate().map(|(place, column)| found.value(place, column.ty)))
}

/// What a plan gives for each distinct combination of the changed table's columns at these positions, and whether it gives
/// any of them a choice.
async fn outcomes(
    joined: &JoinedChange,
    plan: Plan,
    reads: &[usize],
    wanted: &[Column],
    reader: &impl Reader,
) -> Result<(Constants, bool)> {
    let (plan, key) = plan_of_outcomes(joined, plan, reads, wanted);
    let rows = bounded_batch(plan, reader).await?.ok_or_else(too_many)?;
    let row_count = rows.rows;
    let table = Constants::new(key, rows);
    let has_choice = table.row_count() < row_count;
    Ok((table, has_choice))
}

/// With the key by which a row of the table finds its own.
pub(crate) fn plan_of_outcomes(
    joined: &JoinedChange,
    mut plan: Plan,
    reads: &[usize],
    wanted: &[Column],
) -> (Plan, Vec<Expr>) {
    let mut fresh = Fresh::after([&plan]);
    let read: BTreeSet<_> = reads.iter().map(|position| joined.row[*position]).collect();
    let read = Vec::from_iter(read);
    plan = algebra::prune(plan.keep([&read[..], wanted].concat()));
    plan.walk_mut(&mut |node| {
        if matches!(node, Plan::Scan { .. }) && !read.is_empty() && node.columns().contains(&read[0]) {
            let columns = node.columns();
            *node = node.take().aggregate(columns, vec![]);
        }
    });
    let plan = distinct(plan, [&read[..], wanted].concat(), &mut fresh);
    let own = own_columns(joined);
    (plan, read.iter().map(|column| own[column].clone()).collect())
}

/// A statement cut in two, for a reader who may not see all the columns that it reads: the search for each row's partner, and
/// the arithmetic that follows. Only the first is run.
pub struct Search<'a> {
    joined: &'a JoinedChange,
    plan: Plan,
    /// Those of the plan's columns that the new values need, beside the row's own.
    found: Vec<Column>,
    values: Vec<Expr>,
    /// The positions of the changed table's columns that the search reads.
    pub reads: Vec<usize>,
}

impl Search<'_> {
    pub fn of(joined: &JoinedChange) -> Search<'_> {
        let (mut plan, mut values) = (&joined.rows, Vec::from_iter(new_values(joined).into_iter().map(Expr::from)));
        while let Plan::Keep { input, .. } | Plan::Extend { input, .. } = plan {
            if let Plan::Extend { column, value, .. } = plan {
                let definition = BTreeMap::from([(*column, value.clone())]);
                values.iter_mut().for_each(|value| *value = substituted(value, &definition));
            }
            plan = input;
        }
        let found = BTreeSet::from_iter(values.iter().flat_map(Expr::columns).filter(|it| !joined.row.contains(it)));
        let (found, mut scanned) = (Vec::from_iter(found), vec![]);
        algebra::prune(plan.clone().keep(found.clone())).walk(&mut |node| {
            scanned.extend(matches!(node, Plan::Scan { .. }).then(|| node.columns()).unwrap_or_default())
        });
        let reads = (0..joined.row.len()).filter(|position| scanned.contains(&joined.row[*position])).collect();
        Search { joined, plan: plan.clone(), found, values, reads }
    }

    /// As [`inline`]. Absent if the outcome could differ from that one's.
    pub async fn inline(self, reader: &impl Reader) -> Result<Option<Change>> {
        let JoinedChange { table, reads, position, .. } = self.joined;
        let (partners, has_choice) = outcomes(self.joined, self.plan, &self.reads, &self.found, reader).await?;
        let ((condition, partners), mut known) = (partners.into_found(), own_columns(self.joined));
        known.extend(self.found.iter().enumerate().map(|(place, column)| (*column, partners.value(place, column.ty))));
        let values: Result<Vec<_>> = self.values.iter().map(|value| substituted(value, &known).simplify()).collect();
        let edit = values.ok().filter(|_| !has_choice).map(|values| edit(self.joined, condition, values).edit);
        Ok(edit.map(|edit| Change { table: table.clone(), edit, reads: reads.clone(), position: *position }))
    }
}
