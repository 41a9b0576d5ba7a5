//! Recursions. Each round is a run of the step, over rows in memory.

use algebra::{LAST_ROUND, Plan, Recursion, Rounds, Source};
use exact::{Column, Result};
use keys::rows::Numbering;

use crate::run::{Run, Sink};
use crate::table::Table;
use crate::{Batch, Inputs, Part};

impl Run<'_> {
    pub(crate) fn recursion(&mut self, inputs: &[Plan], recursion: &Recursion, sink: Sink) -> Result<()> {
        let mut round = self.batch(&recursion.in_order(&inputs[0], &recursion.rows[0]), &recursion.rows[0])?;
        let step = recursion.in_order(&recursion.step, &recursion.step.columns());
        let (mut read, mut input_rows) = (Inputs::new(), 0);
        if round.rows == 0 && recursion.needs_a_seed() {
            return Ok(());
        }
        for (number, input) in inputs.iter().enumerate().skip(1) {
            let rows = self.batch(input, &recursion.rows[number])?;
            input_rows += rows.rows;
            read.insert(Source::Round(number as u32), vec![Part::Rows(rows)]);
        }
        let (mut rounds, mut seen) =
            (Rounds::over(input_rows), Numbering::new(recursion.written().iter().map(|it| it.ty)));
        loop {
            round.columns.extend(recursion.numbers(rounds.begun(), round.rows));
            let mut table = Table::flat(round.rows, recursion.columns.iter().copied().zip(round.columns));
            if recursion.is_distinct {
                let keys = recursion.identity().into_iter().map(|key| key.evaluate(table.rows, &|it| table.vector(it)));
                table = table.take(&seen.first_seen(&keys.collect::<Result<Vec<_>>>()?, table.rows));
                self.context.claim(table.rows, recursion.columns.len())?;
            }
            let last =
                Batch { rows: table.rows, columns: recursion.stepped().iter().map(|it| table.vector(*it)).collect() };
            if last.rows > 0 {
                self.context.for_segment(|context| sink(table.into(), context))?;
            } else if rounds.begun() > 0 {
                return Ok(());
            }
            rounds.begin(last.rows, last.size_bytes())?;
            read.insert(LAST_ROUND, vec![Part::Rows(last)]);
            round = Run::of(&step, &read, self.context.limits_of_a_part()).answer(&step)?.batch;
        }
    }

    fn batch(&mut self, plan: &Plan, columns: &[Column]) -> Result<Batch> {
        let table = self.table(plan, &columns.iter().copied().collect())?;
        self.context.claim(table.rows, columns.len())?;
        Ok(Batch { rows: table.rows, columns: columns.iter().map(|column| table.vector(*column)).collect() })
    }
}
