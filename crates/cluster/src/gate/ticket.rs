//! What a statement brings to the gate.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Bid, BookingId, Shape};

/// Statements that begin alike for so long have one shape.
const SHAPE_BYTES_MAX: usize = 2048;

/// One statement's claim to be let in.
pub struct Ticket {
    pub(super) user: Arc<str>,
    pub(crate) statement: u64,
    patience: Option<Duration>,
    made: Instant,
    progress: Mutex<Progress>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    spent: Duration,
    admitted: Option<Duration>,
    has_bid: bool,
}

impl Ticket {
    /// For a statement that would rather be refused than wait in line for longer than `patience`, unless that is zero.
    pub fn new(user: &str, text: &str, patience: Duration) -> Ticket {
        Ticket {
            user: user.into(),
            statement: digest_without_values(text),
            patience: Some(patience).filter(|patience| !patience.is_zero()),
            made: Instant::now(),
            progress: Mutex::default(),
        }
    }

    pub(crate) fn refusable_since(&self) -> Option<Instant> {
        self.patience.map(|_| self.made)
    }

    pub(crate) fn patience(&self) -> Option<Duration> {
        self.patience
    }

    /// Its statement begins work that is not booked, and which a refusal would waste.
    pub(crate) fn let_in(&self) {
        self.note_admitted(Duration::MAX);
    }

    pub(super) fn note_admitted(&self, price: Duration) {
        let admitted = &mut self.progress.lock().admitted;
        *admitted = Some(admitted.unwrap_or_default().saturating_add(price));
    }

    pub(super) fn note_spent(&self, cost: Duration) {
        self.progress.lock().spent += cost;
    }

    pub(super) fn bid(&self, id: BookingId, guess: Duration, crowded_for: Duration) -> Bid {
        let mut progress = self.progress.lock();
        let (Progress { spent, admitted, .. }, is_first) = (*progress, !progress.has_bid);
        progress.has_bid = true;
        let admitted = admitted.map(|prices| prices.max(spent));
        let shape = Shape { statement: self.statement, size: (guess.as_micros() + 1).ilog2() as u8 };
        let (user, patience, age) = (self.user.clone(), self.patience, self.made.elapsed());
        Bid { id, user, shape, guess, patience, is_first, age, spent, admitted, crowded_for }
    }
}

/// It leaves out numbers and strings, and so the lengths of lists. A wrong reading of the text only gives a worse price.
fn digest_without_values(text: &str) -> u64 {
    let (mut kept, mut count) = ([0; SHAPE_BYTES_MAX], 0);
    let (mut is_quoted, mut is_in_name) = (false, false);
    for byte in text.bytes().take(SHAPE_BYTES_MAX) {
        is_quoted ^= byte == b'\'';
        is_in_name = byte.is_ascii_alphabetic() || byte == b'_' || (is_in_name && byte.is_ascii_digit());
        kept[count] = byte;
        count += usize::from(is_in_name && !is_quoted);
    }
    let mut hasher = DefaultHasher::new();
    hasher.write(&kept[..count]);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_has_begun_by_all_that_it_was_let_in_for_or_has_spent() {
        let (ticket, ms) = (Ticket::new("ann", "SWEEP", Duration::from_secs(1)), Duration::from_millis);
        let admitted = || ticket.bid((0, 0), ms(1), Duration::ZERO).admitted;
        assert_eq!(admitted(), None);
        (0..8).for_each(|_| ticket.note_admitted(ms(20)));
        assert_eq!(admitted(), Some(ms(160)));
        ticket.note_spent(ms(400));
        assert_eq!(admitted(), Some(ms(400)));
        ticket.let_in();
        assert_eq!(admitted(), Some(Duration::MAX));
    }

    #[test]
    fn a_shape_has_names_and_no_values() {
        let digest = digest_without_values;
        let shape = digest("UPDATE t2 SET a = 1.5 WHERE b IN ('x', 'it''s')");
        assert_eq!(shape, digest("UPDATE t2 SET a = -20  WHERE b IN ('y')"));
        assert_ne!(shape, digest("UPDATE t3 SET a = 1.5 WHERE b IN ('x', 'it''s')"));
        assert_ne!(shape, digest("UPDATE t2 SET a = 1.5 WHERE c IN ('x', 'it''s')"));
    }
}
