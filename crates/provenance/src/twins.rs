//! Telling identical rows of a table apart, where a query takes some of them and not the others.
//!
//! Lineage knows a row by its values. That will do where twins stand or fall together, which they do everywhere but in a
//! limit and in a window that numbers its rows. There each gets a *twin number*, 1, 2, … among the rows that are equal to
//! it, which a scan finds after the table's own columns. The ties that such an operator leaves open are then broken by
//! the rows that its input comes from, so that it takes the same ones each time that it is computed.

use algebra::{Fresh, JoinKind, Plan, SortKey, Source, Window};
use exact::{Aggregate, Column, Expr, Function, Result, Type, WindowCall, WindowFunction};
use itertools::Itertools;
use language::Table;

use crate::build::name;

pub struct Twins<'a> {
    pub table: &'a Table,
    pub fresh: &'a mut Fresh,
}

/// The columns that tell which rows of the tables a row comes from.
#[derive(Default)]
struct Origin {
    values: Vec<Column>,
    /// These are sorted by last, so that the same values are taken whichever table is traced.
    twin_numbers: Vec<Column>,
}

impl Twins<'_> {
    /// The same rows, from a plan in which no limit or window leaves a tie between rows of different origins.
    pub fn told_apart(&mut self, plan: Plan) -> Result<Plan> {
        plan.rewrite(&mut |mut node| {
            let columns = node.columns();
            match &mut node {
                Plan::Limit { input, .. } => {
                    if let Plan::Sort { input, keys } = &mut **input {
                        self.break_ties(input, keys)?;
                    }
                }
                Plan::Window { input, window }
                    if window.calls.iter().any(|(_, call)| call.depends_on_order_of_peers()) =>
                {
                    self.break_ties(input, &mut window.tie_breakers)?;
                }
                _ => {}
            }
            Ok(node.keep(columns))
        })
    }

    /// Whether some scan reads a twin number.
    pub fn are_read_in(&self, plan: &Plan) -> bool {
        plan.contains(&|node| self.number_in(node).is_some())
    }

    /// A plan that has a row if two rows of the table may be equal. It need not compare all their columns for that.
    pub fn any(&mut self) -> Result<Plan> {
        let compared = self.table.columns.iter().enumerate().filter(|(_, column)| !column.ty.has_synonyms());
        let columns: Vec<_> = compared.map(|(position, column)| (position, self.fresh.column(column.ty))).collect();
        let keys = columns.iter().map(|(_, column)| *column).collect();
        let alike = self.fresh.column(Type::Int8);
        let rows = Plan::Scan { source: Source::Named(self.table.name.clone()), columns };
        let are_several = Expr::call(Function::Greater, vec![alike.into(), Expr::integer(1)])?;
        let groups = rows.aggregate(keys, vec![(alike, Aggregate::count_rows())]).filter(vec![are_several]);
        Ok(groups.keep(vec![alike]))
    }

    /// The plan over the table as it is, with each twin number that a scan reads computed.
    pub fn numbered(&mut self, plan: Plan, may_have_twins: bool) -> Result<Plan> {
        plan.rewrite(&mut |node| {
            let (Some(number), Plan::Scan { source, columns }) = (self.number_in(&node), &node) else {
                return Ok(node);
            };
            let own = |(position, column): (usize, &language::TableColumn)| {
                let read = columns.iter().find(|(read, _)| *read == position);
                read.copied().unwrap_or_else(|| (position, self.fresh.column(column.ty)))
            };
            let row: Vec<_> = self.table.columns.iter().enumerate().map(own).collect();
            let mut rows = Plan::Scan { source: source.clone(), columns: row.clone() };
            if !may_have_twins {
                return Ok(rows.extend(number, Expr::integer(1).cast(Type::Int8)?).keep(node.columns()));
            }
            let mut window = Window::default();
            for (_, column) in row {
                window.partition.push(self.sortable(&mut rows, column)?);
                if column.ty.has_synonyms() {
                    let spelling = name(&mut rows, Expr::from(column).spelling()?, self.fresh);
                    window.tie_breakers.push(SortKey::ascending(spelling));
                }
            }
            window.calls.push((number, WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8)));
            Ok(rows.window(window).keep(node.columns()))
        })
    }

    fn is_the_table(&self, source: &Source) -> bool {
        matches!(source, Source::Named(name) if *name == self.table.name)
    }

    fn number_in(&self, node: &Plan) -> Option<Column> {
        let Plan::Scan { source, columns } = node else { return None };
        let number = columns.iter().find(|(position, _)| *position == self.table.columns.len());
        number.filter(|_| self.is_the_table(source)).map(|(_, column)| *column)
    }

    fn break_ties(&mut self, rows: &mut Plan, keys: &mut Vec<SortKey>) -> Result<()> {
        let Origin { values, twin_numbers } = self.origin(rows);
        for column in values.into_iter().chain(twin_numbers) {
            keys.push(SortKey::ascending(self.sortable(rows, column)?));
        }
        *keys = keys.iter().copied().unique_by(|key| key.column).collect();
        Ok(())
    }

    /// A column that is identical wherever this one is equal.
    fn sortable(&mut self, rows: &mut Plan, column: Column) -> Result<Column> {
        if !column.ty.has_synonyms() {
            return Ok(column);
        }
        Ok(name(rows, Expr::call(Function::Canonical, vec![column.into()])?, self.fresh))
    }

    /// Makes the plan hand on the origin of its rows.
    fn origin(&mut self, plan: &mut Plan) -> Origin {
        let number = self.number_in(plan);
        match plan {
            Plan::Scan { source, columns } => {
                let values = columns.iter().map(|(_, column)| *column).filter(|own| Some(*own) != number).collect();
                let added = (number.is_none() && self.is_the_table(source)).then(|| self.fresh.column(Type::Int8));
                columns.extend(added.map(|number| (self.table.columns.len(), number)));
                Origin { values, twin_numbers: number.or(added).into_iter().collect() }
            }
            // All rows of a group feed it alike.
            Plan::Aggregate { keys: columns, .. } | Plan::Values { columns, .. } => {
                Origin { values: columns.clone(), twin_numbers: vec![] }
            }
            Plan::Recursion { recursion, .. } => Origin { values: recursion.columns.clone(), twin_numbers: vec![] },
            Plan::Keep { input, columns } => {
                let origin = self.origin(input);
                *columns = columns.iter().chain(&origin.values).chain(&origin.twin_numbers).copied().unique().collect();
                origin
            }
            Plan::Join { kind: JoinKind::Inner | JoinKind::Left | JoinKind::Full, left, right, .. } => {
                let (mut origin, more) = (self.origin(left), self.origin(right));
                origin.values.extend(more.values);
                origin.twin_numbers.extend(more.twin_numbers);
                origin
            }
            Plan::Union { inputs, columns } => self.origin_of_union(inputs, columns),
            _ => self.origin(plan.inputs_mut().remove(0)),
        }
    }

    /// The union gets columns for the origin of each branch, which are NULL in the others.
    fn origin_of_union(&mut self, branches: &mut [Plan], columns: &mut Vec<Column>) -> Origin {
        let mut shown: Vec<_> = branches.iter().map(Plan::columns).collect();
        let mut whole = Origin::default();
        for owner in 0..branches.len() {
            let Origin { values, twin_numbers } = self.origin(&mut branches[owner]);
            for (own, of_union) in [(values, &mut whole.values), (twin_numbers, &mut whole.twin_numbers)] {
                for column in own {
                    for (place, (branch, shown)) in branches.iter_mut().zip(&mut shown).enumerate() {
                        let value = if place == owner { column.into() } else { Expr::null(column.ty) };
                        let copy = self.fresh.column(column.ty);
                        *branch = branch.take().extend(copy, value);
                        shown.push(copy);
                    }
                    of_union.push(self.fresh.column(column.ty));
                    columns.extend(of_union.last());
                }
            }
        }
        branches.iter_mut().zip(shown).for_each(|(branch, shown)| *branch = branch.take().keep(shown));
        whole
    }
}
