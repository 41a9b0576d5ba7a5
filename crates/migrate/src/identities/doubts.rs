//! Whether a stored text may have been written for other columns than those to which its names lead now.

use std::collections::BTreeSet;

use tables::{Binding, BoundColumn, Id, PinnedTable};

use super::{Identities, column_id, has_column, structure};
use crate::v1;

impl Identities<'_> {
    /// A view has `recorded` the relation. An `INSERT` of the text fills the first so many columns that are `inserted`.
    pub(super) fn is_in_doubt(
        &self,
        holder: &v1::Entry,
        recorded: Option<&v1::ViewInput>,
        binding: &Binding,
        inserted: usize,
    ) -> bool {
        let mut used = binding.columns.iter().enumerate().filter(|(_, it)| it.is_used && it.id != Id::UNKNOWN);
        let mut seen = BTreeSet::new();
        used.any(|(place, column)| !seen.insert(column.id) || self.may_have_passed(holder, recorded, binding, place))
            || self.may_have_been_added_again(holder, recorded, binding)
            || self.is_a_former_name_of_another(holder, recorded, binding)
            || self.captures_of(binding.id).any(|it| self.differs_in_capture(holder, recorded, binding, inserted, it))
    }

    /// Whether a column of the text's may have been dropped, and another added under its name. No record tells which columns a
    /// table has lost, but only when it last lost or converted one.
    fn may_have_been_added_again(
        &self,
        holder: &v1::Entry,
        recorded: Option<&v1::ViewInput>,
        binding: &Binding,
    ) -> bool {
        let Some((now, version)) = self.tables.get(&binding.id) else { return false };
        let then = recorded.and_then(|input| input.structure);
        let seen = holder.versions_seen.iter().chain(&then).find(|it| it.0 == version.table).map_or(0, |it| it.1);
        // That rewrote all its files, so a text is younger if it is younger than any file or manifest since.
        let since = self.old.values().filter(|entry| structure(entry) == structure(now));
        let mut writes = since.flat_map(|entry| {
            let files = entry.relations.iter().flat_map(|relation| relation.loose_files());
            files.map(|file| file.segment.write()).chain(entry.stored_by)
        });
        if version.restructured_in <= seen || writes.any(|write| Some(write) < holder.stored_by) {
            return false;
        }
        let present = || now.table.columns.iter().map(|column| column_id(binding.id, &column.name));
        binding.columns.iter().any(|column| column.is_used && present().any(|id| id == column.id))
    }

    /// A table that took the place of the text's own may have lost one of its names before it did.
    fn is_a_former_name_of_another(
        &self,
        holder: &v1::Entry,
        recorded: Option<&v1::ViewInput>,
        binding: &Binding,
    ) -> bool {
        let Some((now, version)) = self.tables.get(&binding.id) else { return false };
        let meant = holder.meant.iter().filter(|it| it.0 == binding.name).map(|it| it.1);
        let own = Vec::from_iter(meant.chain(recorded.and_then(|input| input.structure).map(|it| it.0)));
        let lacks_a_column = binding.columns.iter().any(|it| it.is_used && !has_column(now, &it.name));
        !own.is_empty() && !own.contains(&version.table) && (now.table.name != binding.name || lacks_a_column)
    }

    /// Whether the name of the binding's column at this place may have been another's when the text was stored.
    fn may_have_passed(
        &self,
        holder: &v1::Entry,
        recorded: Option<&v1::ViewInput>,
        binding: &Binding,
        place: usize,
    ) -> bool {
        let Some((now, version)) = self.tables.get(&binding.id) else { return false };
        let BoundColumn { name, id, .. } = &binding.columns[place];
        let then = recorded.and_then(|input| input.structure);
        if then == structure(now) {
            return now.table.columns.get(place).is_none_or(|it| column_id(binding.id, &it.name) != *id);
        }
        // The text is younger than the renames up to this version.
        let seen = holder.versions_seen.iter().chain(&then).find(|it| it.0 == version.table).map_or(0, |it| it.1);
        version.renames.iter().filter(|rename| rename.made_in > seen).any(|rename| {
            if rename.from == *name {
                return self.column_after_renames(binding.id, name, rename.made_in - 1) != *id;
            }
            let may_follow_a_drop = rename.to == *name && version.restructured_in > seen;
            may_follow_a_drop && recorded.is_none_or(|input| input.columns.contains(&rename.from))
        })
    }

    /// Whether the text may mean other columns of a captured table than the binding says. It may fill the first so many
    /// that are `inserted`, or be older than the passing of a name from one of them to another.
    fn differs_in_capture(
        &self,
        holder: &v1::Entry,
        recorded: Option<&v1::ViewInput>,
        binding: &Binding,
        inserted: usize,
        pinned: &PinnedTable,
    ) -> bool {
        let knows_of_it = |place: usize, name: &String| {
            let Some((now, version)) = self.tables.get(&pinned.id) else { return true };
            if recorded.is_some() {
                return recorded.and_then(|input| input.structure) == structure(now)
                    && now.table.columns[place].name == *name;
            }
            let taken = version.renames.iter().rfind(|rename| rename.to == *name);
            taken.is_some_and(|taken| {
                holder.versions_seen.iter().any(|it| it.0 == version.table && it.1 >= taken.made_in)
            })
        };
        binding.columns.iter().enumerate().filter(|(_, column)| column.is_used).any(|(place, column)| {
            let has_moved = place < inserted && pinned.columns.get(place).is_some_and(|it| it.1 != column.id);
            let has_passed = pinned.columns.iter().any(|it| it.0 == column.name && it.1 != column.id)
                && pinned.columns.iter().any(|it| it.1 == column.id);
            has_moved || (has_passed && !knows_of_it(place, &column.name))
        })
    }
}
