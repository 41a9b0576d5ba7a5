//! Which table or column a bound name stands for, now that others may have been renamed, dropped or made.
//!
//! These are the rules of docs/sql.md. Where they ask for an error only as a precaution, what the author meant is
//! right too.

use itertools::Itertools;

use super::query::{Action, Change, Foreign, Id, Name};
use super::reader::{Changes, Origin, Reader};
use super::statement::{Class, Kind};
use super::world::{Body, Capture, Relation, Rows, Stop, tables};

const PASSED_OVER: &str = "a statement had no effect";
pub const OTHER_TABLE: &str = "a name went to another table";
const OTHER_COLUMN: &str = "a name went to another column";
const PASSED: &str = "a name has passed to another";
const TWO_NAMES: &str = "both an old and a new name are written";
const GONE: &str = "what it names is gone";

/// A statement's failure, with the tables that cannot be read because of it.
type Spoiled = (Vec<Id>, Stop);

/// One of a capture's tables, or one of the columns of such a table.
struct Held {
    id: Id,
    captured_as: String,
    /// None if it has been dropped.
    called: Option<String>,
}

impl<'a> Reader<'a> {
    /// What a query reads by this name: what it meant, or once that is dropped, what has its name.
    pub fn relation(&mut self, name: &Name) -> Result<(Id, &'a Body), Stop> {
        let world = self.world;
        let (id, relation) = name.id.zip(world.meant(name)).or(world.find(&name.whole)).ok_or(Stop::Refused(GONE))?;
        if name.id.is_some_and(|meant| meant != id) {
            let today = relation.columns();
            let pinned = world.relations.values().filter_map(|it| it.capture()?.pinned.get(&id));
            let has_passed = pinned.flat_map(|it| it.columns()).any(|then| {
                today.iter().any(|it| it.id == then.id && it.name != then.name)
                    && today.iter().any(|it| it.name == then.name)
            });
            self.may_refuse(has_passed, "a reloaded table's column has passed on its name");
        }
        if world.vague.contains(&id) { Err(Stop::Unknown) } else { Ok((id, &relation.body)) }
    }

    /// The place of a column in rows that are no capture's.
    pub fn column(&mut self, name: &Name, rows: &Rows) -> Result<usize, Stop> {
        let named = rows.columns.iter().position(|it| it.name == name.text);
        let meant = if name.id.is_none() { named } else { rows.columns.iter().position(|it| it.id == name.id) };
        named.filter(|_| named != meant && self.mistakenly(OTHER_COLUMN)).or(meant).ok_or(Stop::Refused(GONE))
    }

    /// The table that a statement changes, with the statement as it is bound for that.
    pub fn target(
        &mut self,
        change: &Change,
        capture: Option<&Capture>,
        changes: &Changes,
    ) -> Result<Option<(Id, Change)>, Spoiled> {
        let (world, mut change) = (self.world, change.clone());
        let (is_gone, holder) = (world.meant(&change.table).is_none(), world.find(&change.table.whole));
        let has_passed = holder.is_some_and(|(id, _)| change.table.id != Some(id));
        let adopts = self.origin == (Origin::View { selects_it: true })
            && is_gone
            && !capture.is_some_and(|it| knows(it, &change.table));
        if has_passed && (adopts || capture.is_none() && self.mistakenly(OTHER_TABLE)) {
            change.table.qualify();
            let (table, own, _) = change.names();
            world.bind(table, own);
        }
        self.may_refuse(world.meant(&change.table).is_some_and(|it| it.kind() != Kind::Table), "it is no table");
        if let Some(capture) = capture {
            let spoiled = |stop| (tables(&capture.pinned).map(|(id, ..)| id).collect(), stop);
            if let Some(id) = self.captured_table(&change.table, capture, changes).map_err(spoiled)? {
                // A subquery that is not the capture's own may have the statement applied to the table of today too.
                let is_nested = changes.iter().any(|it| matches!(it.0, Origin::View { .. }));
                let is_outside = |it: &Change| is_nested || !knows(capture, &it.table);
                let is_read = changes.iter().any(|(_, it)| is_outside(it) && it.clone().relations().count() > 1);
                self.may_refuse(is_read && (has_passed || is_gone), "a subquery reads a table that was replaced");
                return Ok(Some((id, change)));
            }
        }
        self.may_refuse(world.meant(&change.table).is_none(), GONE);
        let is_passed = |it: &mut Name| world.find(&it.whole).is_some_and(|(id, _)| it.id != Some(id));
        self.may_refuse(change.relations().any(is_passed), PASSED);
        Ok(change.table.id.filter(|id| world.relations.contains_key(id)).map(|id| (id, change)))
    }

    /// The table that has taken a stored statement's name. To read it as it is would look like a baseline.
    pub fn slighted(&mut self, Change { table, .. }: &Change) -> Option<(Id, Stop)> {
        let (holder, _) = self.world.find(&table.whole).filter(|(id, _)| table.id != Some(*id))?;
        let is_adopted = self.origin == (Origin::View { selects_it: true }) && self.world.meant(table).is_none();
        (!is_adopted && !self.has_mistaken(OTHER_TABLE) && !self.mistakenly(PASSED_OVER))
            .then_some((holder, Stop::Refused(PASSED)))
    }

    /// Which of a capture's tables a statement changes, if any.
    pub fn captured_table(&mut self, name: &Name, capture: &Capture, changes: &Changes) -> Result<Option<Id>, Stop> {
        let (world, held) = (self.world, self.held_tables(capture));
        if let Some(id) = self.known(name, &held, capture, world.meant(name).map(|it| &*it.name), OTHER_TABLE) {
            let is_renamed = held.iter().any(|it| it.id == id && it.captured_as != name.whole);
            self.may_refuse(is_renamed && world.find(&name.whole).is_some_and(|(it, _)| it != id), PASSED);
            return Ok(Some(id));
        }
        if name.id.is_some() && world.meant(name).is_none_or(|it| it.name != name.whole) {
            let namesake =
                held.iter().find(|it| it.captured_as == name.whole || it.called.as_ref() == Some(&name.whole));
            self.may_refuse(
                capture.superseded.iter().any(|(_, id)| name.id == Some(*id)),
                "a refresh has left its table",
            );
            let has_come = |now: &Relation| held.iter().any(|it| it.captured_as == now.name);
            self.may_refuse(world.meant(name).is_some_and(has_come), PASSED);
            return match namesake {
                Some(namesake) if self.mistakenly(OTHER_TABLE) => Ok(Some(namesake.id)),
                Some(_) if !self.mistakenly(PASSED_OVER) => Err(Stop::Refused(PASSED)),
                _ => Ok(None),
            };
        }
        // It is as good as typed, and the capture answers to the names that it was made with.
        let captured_as = |whole: &String| held.iter().find(|it| it.captured_as == *whole);
        let on_path = world.candidates(&name.text).iter().find_map(captured_as);
        match captured_as(&name.whole) {
            _ if name.id.is_none() => {
                self.may_refuse(world.candidates(&name.text).len() > 2, "a former name lacks its schema");
                self.may_refuse(on_path.is_some_and(|it| self.is_written(&it.called)), TWO_NAMES);
                Ok(on_path.map(|it| it.id))
            }
            Some(Held { id, called: None, .. }) => {
                let is_other_name = |it: &mut Name| it.id == Some(*id) && it.whole != name.whole;
                self.may_refuse(changes.iter().any(|(_, it)| it.clone().relations().any(is_other_name)), TWO_NAMES);
                Ok(Some(*id))
            }
            Some(Held { id, .. }) if self.mistakenly(OTHER_TABLE) => Ok(Some(*id)),
            Some(Held { id, .. }) => {
                self.may_refuse(true, PASSED);
                let names_both = changes.iter().any(|(_, it)| it.clone().relations().any(|it| it.id == Some(*id)));
                if names_both || self.mistakenly(PASSED_OVER) { Ok(None) } else { Err(Stop::Refused(PASSED)) }
            }
            // The search path has found another, where it would once have found the capture's.
            None => {
                let left = on_path.filter(|it| it.called.as_ref() != Some(&it.captured_as));
                self.may_refuse(left.is_some(), PASSED);
                self.may_refuse(
                    capture.superseded.iter().any(|(_, id)| name.id == Some(*id)),
                    "a refresh has left its table",
                );
                Ok(left.filter(|_| self.either()).map(|it| it.id))
            }
        }
    }

    /// The table that a subquery reads, with the subquery as it is bound for that.
    pub fn read_table(&mut self, foreign: &Foreign, capture: Option<&Capture>) -> Result<(Id, Foreign), Stop> {
        let (world, mut foreign) = (self.world, foreign.clone());
        let Foreign { relation, column, .. } = &mut foreign;
        if relation.id.is_some()
            && world.meant(relation).is_none()
            && (!capture.is_some_and(|it| knows(it, relation))
                || world.find(&relation.whole).is_some() && self.either())
        {
            self.may_refuse(true, GONE);
            relation.qualify();
            world.bind(relation, [column]);
        }
        if let Some(capture) = capture {
            let is_todays = world.meant(relation).is_some_and(|it| it.name == relation.whole);
            match self.captured_table(relation, capture, &vec![]) {
                Ok(Some(id)) => {
                    self.may_refuse(!world.has_versions(capture), "the pinned versions are gone");
                    let is_table = world.meant(relation).is_none_or(|it| it.kind() == Kind::Table);
                    return if is_table { Ok((id, foreign)) } else { Err(Stop::Unknown) };
                }
                Err(stop) if !is_todays => return Err(stop),
                _ => {}
            }
        }
        match (relation.id, world.find(&relation.whole)) {
            (Some(id), Some((holder, _))) if id != holder && self.mistakenly(OTHER_TABLE) => Ok((holder, foreign)),
            (Some(id), Some((holder, _))) if id != holder && matches!(self.origin, Origin::View { .. }) => {
                self.may_refuse(true, PASSED);
                Ok((id, foreign))
            }
            (Some(id), Some((holder, _))) if id != holder && !self.mistakenly("a reload was missed") => {
                Err(Stop::Refused(PASSED))
            }
            (id, _) => Ok((id.filter(|id| world.relations.contains_key(id)).ok_or(Stop::Refused(GONE))?, foreign)),
        }
    }

    /// The place of a column that a statement on `written` names, in the rows of the table to which it is applied.
    pub fn scenario_column(
        &mut self,
        name: &Name,
        written: &Name,
        table: Id,
        rows: &Rows,
        capture: Option<&Capture>,
    ) -> Result<usize, Stop> {
        let world = self.world;
        let today = world.relations.get(&table).map(|it| it.columns()).unwrap_or_default();
        let has_passed = name.id.is_some() && today.iter().any(|it| it.name == name.text && it.id != name.id);
        let Some(capture) = capture.filter(|it| it.pinned.contains_key(&table)) else {
            self.may_refuse(has_passed, PASSED);
            return self.column(&if written.id == Some(table) { name.clone() } else { Name::new(&name.text) }, rows);
        };
        let called =
            |id| tables(&world.relations).flat_map(|(.., it)| &it.columns).find(|it| it.id == id).map(|it| &*it.name);
        let held = rows.columns.iter().map(|it| Held {
            id: it.id.expect("a table's column has one"),
            captured_as: it.name.clone(),
            called: called(it.id).map(str::to_owned),
        });
        let mut held: Vec<_> = held.collect();
        // One that a purge has brought takes a captured column's name only by a later rename.
        let is_brought = |it: &Held| it.captured_as.is_empty() && it.called.as_ref() == Some(&name.text);
        if held.iter().any(|it| it.captured_as == name.text) && !(held.iter().any(is_brought) && self.either()) {
            held.iter_mut().filter(|it| it.captured_as.is_empty()).for_each(|it| (it.id, it.called) = (0, None));
        }
        let captured = held.iter().position(|it| it.captured_as == name.text);
        let todays = held.iter().position(|it| it.called.as_ref() == Some(&name.text));
        if let Some(id) = self.known(name, &held, capture, called(name.id), OTHER_COLUMN) {
            let place = held.iter().position(|it| it.id == id).expect("it is one of them");
            self.may_refuse(has_passed && captured != Some(place), PASSED);
            self.may_refuse(held[place].captured_as.is_empty(), "only a purge has brought the column");
            return Ok(place);
        }
        let is_as_typed = name.id.is_none() || called(name.id) == Some(&name.text);
        let is_left_behind = written.id.is_some() && world.meant(written).is_none_or(|it| it.name != written.whole);
        if written.id != Some(table) && (is_left_behind || !is_as_typed) {
            self.may_refuse(
                !is_left_behind || !capture.superseded.iter().any(|it| it.0 == name.text && Some(it.1) == name.id),
                PASSED,
            );
            return captured.ok_or(Stop::Refused(GONE));
        } else if !is_as_typed && !self.mistakenly(OTHER_COLUMN) {
            return Err(Stop::Refused(PASSED));
        }
        let is_left = captured.is_some_and(|it| held[it].called.as_ref() != Some(&name.text));
        self.may_refuse(is_left && today.iter().any(|it| it.name == name.text), PASSED);
        self.may_refuse(captured.is_some_and(|it| is_left && self.is_written(&held[it].called)), TWO_NAMES);
        let has_others = held.iter().any(|it| it.captured_as.is_empty());
        todays.or(captured).ok_or(if has_others {
            Stop::Unknown
        } else {
            Stop::Refused("the capture has no such column")
        })
    }

    /// The places that an `INSERT` with no list fills, given those of the columns that were first when it was bound.
    pub fn unlisted_columns(
        &mut self,
        meant: Result<Vec<usize>, Stop>,
        count: usize,
        is_own: bool,
        rows: &Rows,
    ) -> Result<Vec<usize>, Stop> {
        let whole =
            |places: Vec<usize>| if places.len() == count { Ok(places) } else { Err(Stop::Refused("too many values")) };
        let (meant, first) = (meant.and_then(whole), whole((0..count.min(rows.columns.len())).collect()));
        self.may_refuse(meant != first, "the first columns are others");
        let goes_by_place =
            meant != first && if is_own { self.mistakenly("an INSERT filled other columns") } else { self.either() };
        if goes_by_place { first } else { meant }
    }

    /// A statement that fits no class is answered by a rerun, which needs the pinned versions.
    pub fn check_declared(&mut self, capture: &Capture, table: Id, action: &Action, set: Option<Id>) {
        let fits = |class: &Class| match (class, action) {
            (Class::Update(name, columns), Action::Update { .. }) => {
                name.id == Some(table) && columns.iter().any(|it| it.id == set)
            }
            (Class::Delete(name), Action::Delete) | (Class::Insert(name), Action::Insert { .. }) => {
                name.id == Some(table)
            }
            _ => false,
        };
        let is_rerun = capture.pinned.contains_key(&table) && !capture.classes.iter().any(fits);
        self.may_refuse(is_rerun && !self.world.has_versions(capture), "the pinned versions are gone");
    }

    /// The service does not note which table each word of a text belongs to, and may take it for another's column.
    pub fn check_words(&mut self, change: &Change, capture: Option<&Capture>, changes: &Changes) {
        let named = |change: &Change| change.clone().relations().map(|it| it.whole.clone()).collect_vec();
        let is_joined = !named(change).iter().all_equal();
        let is_mixed = match self.origin {
            Origin::Typed => false,
            Origin::Scenario => {
                !changes.iter().filter(|it| it.0 == Origin::Scenario).flat_map(|it| named(&it.1)).all_equal()
            }
            Origin::View { .. } => true,
        };
        for ((table, name), &is_lost) in &self.world.moved {
            let is_named = change.clone().relations().any(|it| it.id == Some(*table));
            let is_captured = capture.is_some_and(|it| it.pinned.contains_key(table));
            let is_written = self.is_written(&Some(name.clone())) || matches!(self.origin, Origin::View { .. });
            let is_in_doubt = is_joined && is_captured || is_mixed && is_named && is_lost;
            self.may_refuse(is_written && is_in_doubt, "a word may be another table's column");
        }
    }

    fn held_tables(&self, capture: &Capture) -> Vec<Held> {
        let called = |id| self.world.relations.get(&id).map(|it| it.name.clone());
        tables(&capture.pinned).map(|(id, name, _)| Held { id, captured_as: name.into(), called: called(id) }).collect()
    }

    /// The very table or column that was meant, if the capture has it, or the one to which a refresh has turned it.
    fn known(
        &mut self,
        name: &Name,
        held: &[Held],
        capture: &Capture,
        called: Option<&str>,
        mistake: &'static str,
    ) -> Option<Id> {
        let id = name.id?;
        let own = held.iter().any(|it| it.id == id).then_some(id);
        let Some(namesake) = held.iter().find(|it| it.id != id && it.captured_as == name.whole) else {
            let usurper = held.iter().find(|it| it.id != id && it.called.as_ref() == Some(&name.whole));
            return usurper.filter(|_| own.is_some() && self.mistakenly(mistake)).map(|it| it.id).or(own);
        };
        let (is_todays, is_turned) =
            (called == Some(&name.whole), capture.superseded.contains(&(name.whole.clone(), id)));
        let collides =
            capture.superseded.iter().any(|(was, id)| *id == namesake.id && self.is_written(&Some(was.clone())));
        let is_plain = if is_todays {
            !is_turned && namesake.called.is_some()
        } else {
            is_turned && mistake == OTHER_COLUMN && !collides
        };
        self.may_refuse(own.is_some() && !is_plain, PASSED);
        if is_turned && !is_todays || own.is_some() && self.mistakenly(mistake) { Some(namesake.id) } else { own }
    }
}

/// Whether the capture has that table, or had it by this name.
fn knows(capture: &Capture, table: &Name) -> bool {
    table
        .id
        .is_some_and(|id| capture.pinned.contains_key(&id) || capture.superseded.contains(&(table.whole.clone(), id)))
}
