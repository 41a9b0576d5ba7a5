//! What a query does with its columns: whether they end up in its values, or decide about its rows.

use std::collections::BTreeSet;

use algebra::Plan;
use exact::{Column, Columns, Expr, Fold, Function, Type};

use super::lineage::{Lineage, TableColumn};

#[derive(Default)]
pub(super) struct Uses<'a> {
    /// What is tested or steers an operator, itself or as a part of another value.
    pub deciding: Columns,
    /// What the result has row by row, or in a measure. To be counted, tested, or the least of some rows is not enough.
    pub amounts: Columns,
    /// The tables' columns among those.
    pub stored_amounts: BTreeSet<TableColumn<'a>>,
    /// The tables' columns of which the result has some value, if only the least.
    pub stored_parts: BTreeSet<TableColumn<'a>>,
    /// Those, and the tables' columns that decide something or have fractions.
    stored_values: BTreeSet<TableColumn<'a>>,
}

impl<'a> Uses<'a> {
    /// The query's `operators` come after their inputs.
    pub fn new(operators: &[&'a Plan], lineage: &Lineage<'a>) -> Self {
        let mut reaching = Columns::from_iter(operators[operators.len() - 1].columns());
        let mut uses = Uses { amounts: reaching.clone(), ..Uses::default() };
        for operator in operators.iter().rev() {
            if let Plan::Scan { .. } = operator {
                let among = |all: &Columns| lineage.of(operator.defines().into_iter().filter(|it| all.contains(it)));
                uses.stored_amounts.extend(among(&uses.amounts));
                uses.stored_parts.extend(among(&reaching));
                let has_fractions = |it: &Column| it.ty.is_float() || (it.ty.is_number() && !it.ty.is_integer());
                let fractions = operator.defines().into_iter().filter(has_fractions).collect();
                uses.stored_values.extend([&reaching, &uses.deciding, &fractions].into_iter().flat_map(among));
            }
            // A group's computed key is shown, and may be as coarse as `id / 1000`.
            if let Plan::Aggregate { keys, .. } = operator {
                keys.iter()
                    .filter(|key| lineage.definitions.contains_key(key))
                    .for_each(|key| _ = uses.amounts.remove(key));
            }
            // An order without a limit changes no row.
            if !matches!(operator, Plan::Sort { .. }) {
                uses.deciding.extend(steering(operator));
            }
            for (column, value) in computed(operator) {
                let (mut tested, mut untested) = (Columns::new(), Columns::new());
                divide(&value, &mut tested, &mut untested);
                uses.deciding.extend(if uses.deciding.contains(&column) { value.columns() } else { tested });
                let is_count = matches!(operator, Plan::Aggregate { aggregates, .. }
                    if aggregates.iter().any(|(own, it)| *own == column && it.fold == Fold::Count));
                if reaching.contains(&column) && !is_count {
                    let is_row_by_row = !matches!(operator, Plan::Aggregate { .. } | Plan::Window { .. })
                        || spells_a_key(operator, &value, lineage);
                    if (is_row_by_row && uses.amounts.contains(&column)) || lineage.is_measure(&Expr::Column(column)) {
                        uses.amounts.extend(untested.iter().copied());
                    }
                    reaching.extend(untested);
                }
            }
        }
        uses
    }

    /// Whether a table's column has no other effect than to put rows in order, and is not plainly an amount.
    pub fn only_orders(&self, column: &TableColumn<'a>) -> bool {
        !self.stored_values.contains(column)
    }
}

/// Whether it is a column that is not computed, and the rows are grouped by its canonical spelling. Any of a group's values shows all.
fn spells_a_key(operator: &Plan, value: &Expr, lineage: &Lineage) -> bool {
    let Plan::Aggregate { keys, .. } = operator else { return false };
    let value = match value {
        Expr::Call { function: Function::Spelled, args, .. } => &args[0],
        value => value,
    };
    let mut definitions = keys.iter().filter_map(|key| lineage.definitions.get(key));
    matches!(value, Expr::Column(column) if !lineage.definitions.contains_key(column))
        && definitions
            .any(|it| matches!(it, Expr::Call { function: Function::Canonical, args, .. } if args[0] == *value))
}

fn divide(value: &Expr, tested: &mut Columns, untested: &mut Columns) {
    match value {
        Expr::Call { ty: Type::Bool, .. } => tested.extend(value.columns()),
        Expr::Call { args, .. } => args.iter().for_each(|arg| divide(arg, tested, untested)),
        other => untested.extend(other.columns()),
    }
}

/// The columns by which an operator keeps, repeats, pairs, groups or orders rows: all that it reads, but for what it only computes with.
pub(super) fn steering(operator: &Plan) -> Columns {
    match operator {
        Plan::Extend { .. } | Plan::Keep { .. } | Plan::Union { .. } => Columns::new(),
        Plan::Aggregate { keys, aggregates, .. } => {
            let distinct = aggregates.iter().filter(|(_, it)| it.distinct).flat_map(|(_, it)| it.argument.columns());
            keys.iter().copied().chain(distinct).collect()
        }
        Plan::Window { window, .. } => {
            window.partition.iter().copied().chain(window.order.iter().map(|key| key.column)).collect()
        }
        Plan::Limit { input, .. } if input.order().is_empty() => Columns::from_iter(input.columns()),
        Plan::Limit { input, .. } => input.order().iter().map(|key| key.column).collect(),
        _ => operator.reads(),
    }
}

/// The columns that an operator computes, each with a value that goes into it.
pub(super) fn computed(operator: &Plan) -> Vec<(Column, Expr)> {
    let each = |column: Column, values: Vec<&Expr>| Vec::from_iter(values.into_iter().map(|it| (column, it.clone())));
    match operator {
        Plan::Scan { .. } | Plan::Values { .. } => vec![],
        Plan::Aggregate { aggregates, .. } => aggregates.iter().map(|(own, it)| (*own, it.argument.clone())).collect(),
        Plan::Window { window, .. } => {
            window.calls.iter().flat_map(|(own, call)| each(*own, Vec::from_iter(call.exprs()))).collect()
        }
        Plan::Union { inputs, columns } => {
            let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
            pairs.map(|(own, theirs)| (*own, Expr::Column(theirs))).collect()
        }
        _ => operator.defines().into_iter().flat_map(|own| each(own, operator.exprs())).collect(),
    }
}
