//! Stopping a recursion that does not end.

use exact::{Code, Error, Result};

const ROUNDS_MAX: u64 = 100_000;
/// Its rounds may read so many rows together, or so many times its inputs' if that is more.
const ROWS_READ_MIN: u64 = 100_000_000;
const READS_OF_INPUTS_MAX: u64 = 1_000;
/// A row counts once more for each so many bytes, since a path grows with each round.
const BYTES_A_ROW: u64 = 64;

/// Counts the work of one run of a recursion.
pub struct Rounds {
    rounds: u64,
    rows_read: u64,
    /// Of the inputs that each round reads again.
    input_rows: u64,
    seed_rows: Option<u64>,
}

impl Rounds {
    pub fn over(input_rows: usize) -> Rounds {
        Rounds { rounds: 0, rows_read: 0, input_rows: input_rows as u64, seed_rows: None }
    }

    /// How many have begun, which is 0 for the seed's rows.
    pub fn begun(&self) -> u64 {
        self.rounds
    }

    /// Counts a round that is about to read so many rows of the last.
    pub fn begin(&mut self, rows: usize, bytes: usize) -> Result<()> {
        governor::checkpoint();
        let rows = rows as u64 + bytes as u64 / BYTES_A_ROW;
        let rows_max = ROWS_READ_MIN.max((*self.seed_rows.get_or_insert(rows) + self.input_rows) * READS_OF_INPUTS_MAX);
        self.rounds += 1;
        self.rows_read += rows + self.input_rows;
        let how = match () {
            _ if self.rounds > ROUNDS_MAX => format!("after {ROUNDS_MAX} rounds"),
            _ if self.rows_read > rows_max => {
                format!("after {} rounds, which have read more than {rows_max} rows", self.rounds - 1)
            }
            _ => return Ok(()),
        };
        Err(Error::new(Code::LIMIT_EXCEEDED, format!("the recursive query has not ended {how}"))
            .with_hint("Bound its depth in WHERE. If its rows go round in a cycle, write UNION in place of UNION ALL."))
    }
}
