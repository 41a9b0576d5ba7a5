//! `ALTER TABLE` and `CREATE TABLE … AS`.
//!
//! Rows have no order, so no statement here can fail in two ways: either a number does not fit, or a NULL is refused.

use itertools::Itertools;

use super::Random;
use crate::sql::{Alteration, Column, Kind, Table, Type};

const NUMBER_TYPES: &[Type] = &[
    Type::Integer,
    Type::Bigint,
    Type::Numeric { precision: 10, scale: 2 },
    Type::Numeric { precision: 30, scale: 5 },
    Type::AnyNumeric,
];

impl Random {
    /// Alterations of one of the tables, each written for what those before it leave.
    pub fn alterations(&mut self, tables: &[Table]) -> Vec<Alteration> {
        let mut table = Table { rows: Vec::new(), ..self.pick(tables).clone() };
        self.several(1..=4, |this| {
            let statement = match this.between(0..=9) {
                0 => return this.copy_of(&table),
                1 => this.rename_column(&mut table),
                2 => this.forbid_nulls(&mut table),
                _ => this.alter_columns(&mut table),
            };
            Alteration { sql: format!("{statement}; {}", this.insert_with_defaults(&table)), table: table.name.clone() }
        })
    }

    /// One clause each for a few columns, and perhaps a new one.
    fn alter_columns(&mut self, table: &mut Table) -> String {
        let old = table.columns.clone();
        let mut clauses = Vec::new();
        for Column { name, .. } in self.subset(&old, 1..=3) {
            let place = table.columns.iter().position(|column| column.name == name).expect("it is altered once");
            let may_go = table.key.as_ref() != Some(&name) && table.columns.len() > 2;
            let column = &mut table.columns[place];
            clauses.push(match self.between(0..=9) {
                0 if may_go => format!("DROP COLUMN {}", table.columns.remove(place).name),
                1 => format!("ALTER {name} SET DEFAULT {}", self.pick(&column.samples)),
                2 => {
                    column.not_null = false;
                    format!("ALTER {name} DROP NOT NULL")
                }
                _ => self.retype(column, &old),
            });
        }
        if self.chance(40) {
            let (name, ty) = (self.fresh_name("added"), self.any_type());
            let default = if self.chance(70) { format!(" DEFAULT {}", self.value(ty)) } else { String::new() };
            let place = self.between(0..=clauses.len());
            clauses.insert(place, format!("ADD COLUMN {name} {ty}{default}"));
            table.columns.push(Column { name, ty, not_null: false, samples: vec![self.value(ty)] });
        }
        format!("ALTER TABLE {} {}", table.name, clauses.join(", "))
    }

    /// Its `USING` may read any column of the `old` row, also one that the same statement alters or drops.
    fn retype(&mut self, column: &mut Column, old: &[Column]) -> String {
        let name = &column.name;
        let (ty, using) = if is_number(&&*column) && self.chance(85) {
            let other = &self.pick(&old.iter().filter(is_number).collect_vec()).name;
            let usings = [
                String::new(),
                format!(" USING {name} / 100.0"),
                format!(" USING {name} * coalesce({other}::numeric, 1)"),
                format!(" USING coalesce({other}, {name})"),
            ];
            (*self.pick(NUMBER_TYPES), self.pick(&usings).clone())
        } else if matches!(column.ty.kind(), Kind::Date | Kind::Timestamp | Kind::Zoned) && self.chance(70) {
            (*self.pick(&[Type::Date, Type::Timestamp, Type::Timestamptz]), String::new())
        } else {
            (Type::Text, format!(" USING concat({name}::text, '/', {}::text)", self.pick(old).name))
        };
        column.ty = ty;
        column.samples = vec![self.value(ty)];
        format!("ALTER {name} TYPE {ty}{using}")
    }

    fn rename_column(&mut self, table: &mut Table) -> String {
        let (place, new) = (self.between(0..=table.columns.len() - 1), self.fresh_name("renamed"));
        let old = std::mem::replace(&mut table.columns[place].name, new.clone());
        if table.key.as_ref() == Some(&old) {
            table.key = Some(new.clone());
        }
        format!("ALTER TABLE {} RENAME {old} TO {new}", table.name)
    }

    fn forbid_nulls(&mut self, table: &mut Table) -> String {
        let place = self.between(0..=table.columns.len() - 1);
        table.columns[place].not_null = true;
        format!("ALTER TABLE {} ALTER {} SET NOT NULL", table.name, table.columns[place].name)
    }

    fn insert_with_defaults(&mut self, table: &Table) -> String {
        let cells = table.columns.iter().map(|column| match !column.not_null && self.chance(50) {
            true => "DEFAULT",
            false => self.pick(&column.samples),
        });
        format!("INSERT INTO {} VALUES ({})", table.name, cells.collect_vec().join(", "))
    }

    /// A new table with a further column, and a division that shows which scale that was given.
    fn copy_of(&mut self, table: &Table) -> Alteration {
        let copy = format!("{}_{}", self.fresh_name("copy"), self.seed);
        let number = table.columns.iter().find(is_number).map_or("1", |column| &column.name);
        let select =
            format!("SELECT *, CAST({number} * 1.2 AS {}) AS further FROM {}", self.pick(NUMBER_TYPES), table.name);
        let select = if self.chance(50) { format!("SELECT * FROM ({select}) wrapped") } else { select };
        let sql = format!("CREATE TABLE {copy} AS {select}; UPDATE {copy} SET further = further / 7");
        Alteration { sql, table: copy }
    }
}

fn is_number(column: &&Column) -> bool {
    matches!(column.ty.kind(), Kind::Integer | Kind::Number)
}
