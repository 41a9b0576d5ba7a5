//! `CREATE EXTERNAL TABLE`, whose columns only the lake knows.

use std::fmt;

use exact::Result;
use serde::{Deserialize, Serialize};

use crate::alteration::Storage;
use crate::{Layout, Name, Table};

/// `CREATE EXTERNAL TABLE [IF NOT EXISTS] name STORED AS format whereabouts [DISTRIBUTED …]`
#[derive(Clone, Debug)]
pub struct CreateExternalTable {
    pub name: Name,
    pub if_not_exists: bool,
    pub stored_as: StoredAs,
    pub location: Whereabouts,
    pub(crate) storage: Storage,
}

/// `LOCATION 'path'`, or `CATALOG 'address' TABLE 'namespace.name' [WAREHOUSE '…']`
#[derive(Clone, Debug)]
pub struct Whereabouts {
    /// Of the files, or else the catalog's address.
    pub path: String,
    pub in_catalog: Option<CatalogTable>,
}

/// What an Iceberg REST catalog knows a table by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatalogTable {
    /// With its namespace.
    pub name: String,
    pub warehouse: Option<String>,
}

/// The format of a table in a lake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredAs {
    Parquet,
    Iceberg,
    Delta,
}

impl CreateExternalTable {
    /// Its `DISTRIBUTED …`, if it has one, for a table that has turned out to have these columns.
    pub fn layout_of(&self, table: &Table) -> Result<Option<Layout>> {
        Ok(self.storage.of(table.clone(), self.if_not_exists)?.layout)
    }
}

impl fmt::Display for StoredAs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            StoredAs::Parquet => "Parquet",
            StoredAs::Iceberg => "Iceberg",
            StoredAs::Delta => "Delta",
        })
    }
}
