//! Tables of terms that are no aggregate's groups.

use algebra::{Plan, SortKey, Statistics};
use exact::{Aggregate, Column, Expr, Function, Result, Series, Type, Value};

use super::delta::over;
use super::restrict::restricted;
use super::{Refresh, declined};
use crate::registry::NEAR_UNIQUE;
use crate::rows::Rows;

/// With so many removed rows it is worth asking whether they are all that lies in some range, as an expired month's are.
pub(super) const RANGE_ROWS_MIN: u64 = 20_000;

/// `ORDER BY … LIMIT`, by columns that are stored.
pub(super) struct Ranking<'a> {
    sort: &'a Plan,
    count: u64,
}

impl<'a> Ranking<'a> {
    pub fn of(query: &'a Plan) -> Option<Ranking<'a>> {
        let top = if let Plan::Keep { input, .. } = query { input } else { query };
        let Plan::Limit { input: sort, offset: Expr::Literal(Value::Null, _), count } = top else { return None };
        let count = count.literal()?.digits()?.try_into().ok()?;
        let is_stored = |key: &SortKey| query.columns().contains(&key.column);
        (matches!(**sort, Plan::Sort { .. }) && sort.order().iter().all(is_stored)).then_some(Ranking { sort, count })
    }
}

impl Refresh<'_> {
    pub(super) async fn update_rows(&mut self) -> Result<Plan> {
        let (delta, columns) = (self.delta_of(self.query).await?, self.query.columns());
        let mut layer = delta.added.clone();
        if !delta.removed.is_empty() {
            self.check_is_little(&delta)?;
            let coefficients = self.coefficients.of(self.query);
            let is_key = |column: &&Column| coefficients.as_ref().is_none_or(|own| !own.contains(column));
            let keys = Vec::from_iter(columns.iter().filter(is_key).map(|column| Expr::from(*column)));
            if keys.is_empty() {
                return declined("nothing tells its terms apart");
            } else if coefficients.is_some() {
                let keys = self.keys_in(delta.removed, keys).await?;
                self.take(&self.stored_columns(), Some(&keys)).await?;
                layer.push(self.among(delta.kept, &keys));
            } else {
                let removed = self.together(delta.removed, &columns);
                layer.extend(self.remove(removed).await?);
            }
        }
        Ok(self.together(layer, &columns))
    }

    /// Takes out the stored rows that equal one of these, and gives those of them that are to stay, if any.
    async fn remove(&mut self, removed: Plan) -> Result<Option<Plan>> {
        let (columns, stored) = (self.query.columns(), self.stored_columns());
        if self.estimate(&removed) >= self.thresholds.shrink(RANGE_ROWS_MIN) as f64 {
            let (count, ranges) = self.ranges(removed.clone(), &columns).await?;
            let places = self.places(&stored, |_, stored| restricted(stored, ranges).first(count + 1)).await?;
            if places.count as u64 == count {
                self.editor.take(Some(&places));
                return Ok(None);
            } else if count >= self.looked_for_max() {
                return declined(super::TOO_MUCH);
            }
        }
        let removed = self.run_if_few(removed).await?;
        // An id finds them as well as all columns do.
        let left = self.editor.left();
        let Statistics { rows, columns: known, .. } = &self.editor.sources()[&left];
        let is_id =
            |at: &usize| columns[*at].ty.is_integer() && known[*at].distinct as f64 >= NEAR_UNIQUE * *rows as f64;
        let by = (0..columns.len()).find(is_id).map_or(0..columns.len(), |at| at..at + 1);
        let values = Rows { count: removed.count, columns: removed.columns[by.clone()].into() };
        let keys = self.distinct_keys(&values, columns[by].iter().map(|column| (*column).into()).collect())?;
        let places = self.places(&stored, |this, stored| this.among(stored, &keys)).await?;
        let taken = self.editor.take(Some(&places));
        if places.count == removed.count {
            return Ok(None);
        }
        let twins = self.minus(self.scan(&taken, stored), removed.clone())?;
        let twins = self.run(twins).await?;
        if twins.count + removed.count != places.count {
            return Err(exact::Error::internal("the terms lack a row that their definition had"));
        }
        self.held(twins, &columns).map(Some)
    }

    /// The rows that follow the stored ones are unknown. So there must be enough that come no later than the last of those did.
    pub(super) async fn update_ranking(&mut self, Ranking { sort, count }: Ranking<'_>) -> Result<Plan> {
        let (columns, rows) = (self.query.columns(), sort.inputs()[0]);
        if self.coefficients.of(rows).is_some() {
            return declined("it ranks parts of groups");
        }
        let delta = self.delta_of(rows).await?;
        self.check_is_little(&delta)?;
        let stored = self.editor.take(None);
        let (is_full, stored) = (self.count(&stored) == count, self.scan(&stored, self.stored_columns()));
        let removed = self.together(delta.removed, &columns);
        let removed = self.run(removed).await?;
        let left = self.minus(stored.clone(), removed)?;

        let is_end = self.fresh.column(Type::Bool);
        let reversed = |key: &SortKey| SortKey { descending: !key.descending, nulls_first: !key.nulls_first, ..*key };
        let last = Plan::Sort { input: Box::new(stored), keys: sort.order().iter().map(reversed).collect() }.first(1);
        let known = delta.added.into_iter().chain([left]).map(|rows| rows.extend(is_end, false.into()));
        let all = known.chain(is_full.then(|| last.extend(is_end, true.into()))).collect();
        let mut ranked = over(sort, [self.together(all, &[&columns[..], &[is_end]].concat())]);
        if let Plan::Sort { keys, .. } = &mut ranked {
            keys.push(SortKey::ascending(is_end));
        }
        let mut ranked = self.run(ranked.first(count)).await?;
        match ranked.columns.pop().is_some_and(|is_end| is_end.truths().count_set_bits() > 0) {
            true => declined("some of a ranking's first rows have gone"),
            false => self.held(ranked, &columns),
        }
    }

    /// `EXCEPT ALL`, by identity.
    fn minus(&mut self, rows: Plan, others: Rows) -> Result<Plan> {
        let (columns, [sign, count]) = (self.query.columns(), [(); 2].map(|()| self.fresh.column(Type::Int8)));
        let number = |number| Expr::Literal(Value::Int(number), Type::Int8);
        let signed = vec![rows.extend(sign, number(1)), self.held(others, &columns)?.extend(sign, number(-1))];
        let signed = self.together(signed, &[&columns[..], &[sign]].concat());
        let counted = signed.aggregate(columns.clone(), vec![(count, Aggregate::count_rows().merge(sign.into()))]);
        let counted = counted.filter(vec![Expr::call(Function::Greater, vec![count.into(), number(0)])?]);
        let copies = Series::new(number(1), count.into(), number(1));
        Ok(counted.series(self.fresh.column(Type::Int8), copies).keep(columns))
    }

    fn stored_columns(&self) -> Vec<(usize, Column)> {
        self.query.columns().into_iter().enumerate().collect()
    }
}
