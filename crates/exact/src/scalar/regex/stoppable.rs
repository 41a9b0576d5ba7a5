//! Searches that can be stopped.
//!
//! The engine's own have no checkpoint, and can take a text's length times the pattern's size. So where that product is
//! large, we step through its lazy automata ourselves. That finds where a match begins and ends, but not its groups.

use std::cell::RefCell;
use std::ops::Range;

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::{Anchored, Input, MatchKind};

use super::AUTOMATON_BYTES;
use crate::{Error, Result};

pub(super) struct Stoppable {
    forward: Automaton,
    backward: Automaton,
    longest: Automaton,
}

struct Automaton {
    dfa: DFA,
    /// Taken out for each search, so that one that is stopped leaves nothing half changed.
    cache: RefCell<Option<Cache>>,
}

impl Stoppable {
    pub fn new(pattern: &str) -> Result<Stoppable> {
        let automaton = |kind, is_backward| {
            let config = DFA::config().match_kind(kind).cache_capacity(AUTOMATON_BYTES).skip_cache_capacity_check(true);
            let nfa = thompson::Config::new().reverse(is_backward).which_captures(thompson::WhichCaptures::None);
            let dfa = DFA::builder().configure(config).thompson(nfa).build(pattern).map_err(Error::internal)?;
            Result::<_>::Ok(Automaton { dfa, cache: RefCell::new(None) })
        };
        Ok(Stoppable {
            forward: automaton(MatchKind::LeftmostFirst, false)?,
            backward: automaton(MatchKind::All, true)?,
            longest: automaton(MatchKind::All, false)?,
        })
    }

    pub fn states(&self) -> usize {
        self.forward.dfa.get_nfa().states().len()
    }

    /// The longest of the matches that begin first, at or after `from`.
    pub fn find(&self, text: &str, mut from: usize) -> Result<Option<Range<usize>>> {
        while from <= text.len() {
            let Some(end) = self.forward.last_match(&Input::new(text).range(from..))? else { break };
            let start = self.backward.last_match(&Input::new(text).range(from..end).anchored(Anchored::Yes))?;
            let start = start.expect("a match has a start");
            if text.is_char_boundary(start) {
                let end = self.longest.last_match(&Input::new(text).range(start..).anchored(Anchored::Yes))?;
                return Ok(end.map(|end| start..end));
            }
            // It was empty, and inside a character.
            from = start + 1;
        }
        Ok(None)
    }
}

impl Automaton {
    /// The last place at which it is in a match, as it goes through the input in its direction.
    fn last_match(&self, input: &Input) -> Result<Option<usize>> {
        let mut cache = self.cache.take().unwrap_or_else(|| self.dfa.create_cache());
        let text = input.haystack();
        let places = input.start()..=input.end();
        let found = if self.dfa.get_nfa().is_reverse() {
            let state = self.dfa.start_state_reverse(&mut cache, input).map_err(Error::internal)?;
            self.walk(&mut cache, state, places.rev().map(|at| (at, text[..at].last())))
        } else {
            let state = self.dfa.start_state_forward(&mut cache, input).map_err(Error::internal)?;
            self.walk(&mut cache, state, places.map(|at| (at, text.get(at))))
        };
        self.cache.replace(Some(cache));
        found
    }

    /// Each step is a place and the byte beyond it, since only that byte tells whether a match ends there.
    fn walk<'a>(
        &self,
        cache: &mut Cache,
        mut state: LazyStateID,
        steps: impl Iterator<Item = (usize, Option<&'a u8>)>,
    ) -> Result<Option<usize>> {
        let mut found = None;
        for (at, byte) in steps {
            governor::checkpoint();
            let next = match byte {
                Some(byte) => self.dfa.next_state(cache, state, *byte),
                None => self.dfa.next_eoi_state(cache, state),
            };
            state = next.map_err(Error::internal)?;
            if state.is_match() {
                found = Some(at);
            } else if state.is_dead() {
                break;
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::super::Pattern;
    use super::*;

    #[test]
    fn it_finds_what_the_engine_finds() {
        let patterns =
            ["", "a*", "b+", "a|ab|abc", "^a", "c$", r"\yb", r"\mab\M", "(a|b)*c?", "[^a]", "é?", ".{2}c", "x"];
        for (written, text) in iproduct!(patterns, ["", "a", "abc", "cab ab", "ébbé abc", "aab\nc"]) {
            let pattern = Pattern::compiled(written, false).unwrap();
            let stoppable = Stoppable::new(&pattern.translation.text).unwrap();
            for from in (0..=text.len()).filter(|from| text.is_char_boundary(*from)) {
                assert_eq!(stoppable.find(text, from), pattern.find(text, from), "{written} in {text} from {from}");
            }
        }
    }
}
