//! Which rows are in each row's frame.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{PlaceInPartition, SortedRows};
use crate::kernel::{Digits, Number};
use crate::{Code, Column, Dates, Error, Expr, Function, Interval, Result, TimeZone, Type, Value, Vector};

/// `ROWS BETWEEN 2 PRECEDING AND CURRENT ROW`, and the like.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowFrame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: Exclusion,
    /// On whose calendar a distance from a `timestamptz` is measured.
    #[serde(default, skip_serializing_if = "TimeZone::is_utc")]
    pub zone: TimeZone,
}

/// What a frame's offsets count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameUnit {
    Rows,
    /// Groups of peers.
    Groups,
    /// The difference in the order's one key.
    Range,
}

/// One end of a frame. An offset reads no column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameBound {
    /// That end of the partition.
    Unbounded,
    Preceding(Expr),
    CurrentRow,
    Following(Expr),
}

/// The rows that `EXCLUDE` takes out of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exclusion {
    NoOthers,
    CurrentRow,
    /// The row and its peers.
    Group,
    /// Only its peers.
    Ties,
}

/// SQL's: from the partition's start to the row's last peer.
impl Default for WindowFrame {
    fn default() -> WindowFrame {
        WindowFrame {
            unit: FrameUnit::Range,
            start: FrameBound::Unbounded,
            end: FrameBound::CurrentRow,
            exclusion: Exclusion::NoOthers,
            zone: TimeZone::UTC,
        }
    }
}

impl WindowFrame {
    /// Whether it reads the values of the order's key, and not only which rows are peers.
    pub fn measures_keys(&self) -> bool {
        let has_offset = |bound: &FrameBound| matches!(bound, FrameBound::Preceding(_) | FrameBound::Following(_));
        self.unit == FrameUnit::Range && (has_offset(&self.start) || has_offset(&self.end))
    }
}

/// Each row's frame. An exclusion cuts it into pieces, and from row to row each piece moves only forwards, as a rule.
pub(super) struct Frames {
    /// For each piece, its range in each row's frame.
    pub pieces: Vec<Vec<Range<u32>>>,
}

impl Frames {
    /// The rows of one row's frame, in order.
    pub fn rows(&self, row: usize) -> impl DoubleEndedIterator<Item = u32> {
        let piece = |number: usize| self.pieces.get(number).map_or(0..0, |piece| piece[row].clone());
        piece(0).chain(piece(1)).chain(piece(2))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Start,
    End,
}

impl WindowFrame {
    /// The `n` of each `n PRECEDING` or `n FOLLOWING`.
    pub fn offsets(&self) -> impl Iterator<Item = &Expr> {
        [&self.start, &self.end].into_iter().filter_map(|bound| match bound {
            FrameBound::Preceding(offset) | FrameBound::Following(offset) => Some(offset),
            FrameBound::Unbounded | FrameBound::CurrentRow => None,
        })
    }

    pub(super) fn offsets_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        [&mut self.start, &mut self.end].into_iter().filter_map(|bound| match bound {
            FrameBound::Preceding(offset) | FrameBound::Following(offset) => Some(offset),
            FrameBound::Unbounded | FrameBound::CurrentRow => None,
        })
    }

    /// Whether it can begin or end among peers.
    pub(super) fn parts_peers(&self) -> bool {
        self.unit == FrameUnit::Rows && (self.start != FrameBound::Unbounded || self.end != FrameBound::Unbounded)
    }

    pub(super) fn of(&self, rows: &SortedRows) -> Result<Frames> {
        let starts = self.edges(&self.start, Side::Start, rows)?;
        let ends = self.edges(&self.end, Side::End, rows)?;
        let piece = |within: &dyn Fn(&PlaceInPartition) -> Range<u32>| {
            rows.map(|at| {
                let within = within(at);
                starts[at.row as usize].max(within.start)..ends[at.row as usize].min(within.end)
            })
        };
        let itself = |at: &PlaceInPartition| at.row..at.row + 1;
        let excluded =
            |at: &PlaceInPartition| if self.exclusion == Exclusion::CurrentRow { itself(at) } else { at.peers() };
        let before = || piece(&|at| 0..excluded(at).start);
        let after = || piece(&|at| excluded(at).end..u32::MAX);
        let pieces = match self.exclusion {
            Exclusion::NoOthers => vec![starts.iter().zip(&ends).map(|(start, end)| *start..*end).collect()],
            Exclusion::CurrentRow | Exclusion::Group => vec![before(), after()],
            Exclusion::Ties => vec![before(), piece(&itself), after()],
        };
        Ok(Frames { pieces })
    }

    /// For each row, the first row of its frame, or the one after the last.
    fn edges(&self, bound: &FrameBound, side: Side, rows: &SortedRows) -> Result<Vec<u32>> {
        let (offset, is_following) = match bound {
            FrameBound::Unbounded if side == Side::Start => return Ok(rows.map(|at| at.partition().start)),
            FrameBound::Unbounded => return Ok(rows.map(|at| at.partition().end)),
            FrameBound::CurrentRow => (0, true),
            FrameBound::Preceding(offset) | FrameBound::Following(offset) => {
                let is_following = matches!(bound, FrameBound::Following(_));
                match self.checked(offset, side)? {
                    Value::Int(count) if self.unit != FrameUnit::Range => (count, is_following),
                    distance => {
                        return edges_by_value(
                            (Expr::Literal(distance, offset.ty()), self.zone),
                            is_following,
                            side,
                            rows,
                        );
                    }
                }
            }
        };
        let steps = if is_following { offset } else { -offset }.saturating_add((side == Side::End).into());
        let moved = |from: usize, least: usize, most: usize| {
            (from as i64).saturating_add(steps).clamp(least as i64, most as i64) as usize
        };
        Ok(match self.unit {
            FrameUnit::Rows => {
                rows.map(|at| moved(at.row as usize, at.partition().start as usize, at.partition().end as usize) as u32)
            }
            FrameUnit::Groups | FrameUnit::Range => rows.map(|at| at.peers[moved(at.group, 0, at.peers.len() - 1)]),
        })
    }

    /// An offset's value, which is neither NULL nor negative.
    fn checked(&self, offset: &Expr, side: Side) -> Result<Value> {
        let name = if side == Side::Start { "starting" } else { "ending" };
        let value = offset.evaluate_row(&|_| Value::Null)?;
        let zero = match value {
            Value::Null => {
                return Err(Error::new(Code::new(b"22004"), format!("frame {name} offset must not be null")));
            }
            Value::Interval(_) => Value::Interval(Interval::default()),
            _ => Value::Int(0).cast(Type::Int4, offset.ty())?,
        };
        let message = match self.unit {
            _ if value.compare(&zero).is_ge() => return Ok(value),
            FrameUnit::Range => "invalid preceding or following size in window function".to_owned(),
            FrameUnit::Rows | FrameUnit::Groups => format!("frame {name} offset must not be negative"),
        };
        Err(Error::new(Code::new(b"22013"), message))
    }
}

/// The edges of a `RANGE` frame that lie at a distance from each row's key. A NULL key is near only to its peers.
fn edges_by_value(
    (distance, zone): (Expr, TimeZone),
    is_following: bool,
    side: Side,
    rows: &SortedRows,
) -> Result<Vec<u32>> {
    let (keys, descending) = rows.leading_key.as_ref().ok_or_else(|| Error::internal("a RANGE frame has no key"))?;
    // As a numeric, an integer cannot overflow. And PostgreSQL measures on a real as on a double.
    let wide = if keys.ty.is_float() { Type::Float8 } else { keys.ty.as_numeric() };
    let key = Expr::from(Column { id: 0, ty: keys.ty }).cast(wide)?;
    let function = if is_following == *descending { Function::Subtract } else { Function::Add };
    let targets = Dates::from(zone).call(function, vec![key, distance])?.evaluate(rows.len(), &|_| keys.clone())?;
    let comparer = Comparer::new(&keys.cast(if targets.ty.is_number() { wide } else { targets.ty })?, &targets);
    let is_before_edge = |other: u32, row: u32| {
        if keys.is_null(other as usize) {
            return other < row;
        }
        let order = comparer.compare(other as usize, row as usize);
        let order = if *descending { order.reverse() } else { order };
        if side == Side::Start { order.is_lt() } else { order.is_le() }
    };
    let mut edge = 0;
    Ok(rows.map(|at| match side {
        Side::Start if keys.is_null(at.row as usize) => at.peers().start,
        Side::End if keys.is_null(at.row as usize) => at.peers().end,
        _ => {
            edge = edge.max(at.partition().start);
            while edge < at.partition().end && is_before_edge(edge, at.row) {
                edge += 1;
            }
            edge
        }
    }))
}

/// Compares any row of one vector with any of another, where neither is NULL.
pub(super) enum Comparer {
    Digits(Digits, Digits),
    Values(Vec<Value>, Vec<Value>),
}

impl Comparer {
    pub fn new(left: &Vector, right: &Vector) -> Comparer {
        match Number::of(left).zip(Number::of(right)).and_then(|(left, right)| left.align(&right)) {
            Some((left, right, _)) => Comparer::Digits(left, right),
            None => Comparer::Values(left.values().collect(), right.values().collect()),
        }
    }

    pub fn compare(&self, left_row: usize, right_row: usize) -> Ordering {
        match self {
            Comparer::Digits(left, right) => left.at(left_row).cmp(&right.at(right_row)),
            Comparer::Values(left, right) => left[left_row].compare(&right[right_row]),
        }
    }
}

impl fmt::Display for WindowFrame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bound = |bound: &FrameBound, direction: &str| match bound {
            FrameBound::Unbounded => format!("UNBOUNDED {direction}"),
            FrameBound::Preceding(offset) => format!("{offset} PRECEDING"),
            FrameBound::CurrentRow => "CURRENT ROW".to_owned(),
            FrameBound::Following(offset) => format!("{offset} FOLLOWING"),
        };
        let unit = format!("{:?}", self.unit).to_uppercase();
        write!(f, "{unit} BETWEEN {} AND {}", bound(&self.start, "PRECEDING"), bound(&self.end, "FOLLOWING"))?;
        f.write_str(match self.exclusion {
            Exclusion::NoOthers => "",
            Exclusion::CurrentRow => " EXCLUDE CURRENT ROW",
            Exclusion::Group => " EXCLUDE GROUP",
            Exclusion::Ties => " EXCLUDE TIES",
        })
    }
}
