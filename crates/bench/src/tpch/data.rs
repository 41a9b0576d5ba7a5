//! TPC-H's tables and their rows.

use std::fmt::{Display, Write};

use tpchgen::csv::{CustomerCsv, LineItemCsv, NationCsv, OrderCsv, PartCsv, PartSuppCsv, RegionCsv, SupplierCsv};
use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, PartGenerator, PartSuppGenerator,
    RegionGenerator, SupplierGenerator,
};

pub struct Table {
    pub name: &'static str,
    pub columns: &'static str,
    /// What follows `DISTRIBUTED`.
    pub placement: &'static str,
    /// Without these PostgreSQL takes hours over the correlated subqueries.
    pub indexes: &'static [&'static str],
    /// The rows at a scale factor.
    pub csv: fn(f64) -> String,
}

impl Table {
    /// What PostgreSQL needs, once it has the rows, to plan well.
    pub fn prepare(&self) -> String {
        let indexes = self.indexes.iter().map(|column| format!("CREATE INDEX ON {} ({column}); ", self.name));
        indexes.chain([format!("ANALYZE {}", self.name)]).collect()
    }
}

pub const TABLES: [Table; 8] = [
    Table {
        name: "region",
        columns: "r_regionkey integer, r_name varchar(25), r_comment varchar(152)",
        placement: "REPLICATED",
        indexes: &[],
        csv: |scale| lines(RegionGenerator::new(scale, 1, 1).iter().map(RegionCsv::new)),
    },
    Table {
        name: "nation",
        columns: "n_nationkey integer, n_name varchar(25), n_regionkey integer, n_comment varchar(152)",
        placement: "REPLICATED",
        indexes: &[],
        csv: |scale| lines(NationGenerator::new(scale, 1, 1).iter().map(NationCsv::new)),
    },
    Table {
        name: "supplier",
        columns: "s_suppkey integer, s_name varchar(25), s_address varchar(40), s_nationkey integer, \
                  s_phone varchar(15), s_acctbal numeric(15,2), s_comment varchar(101)",
        placement: "REPLICATED",
        indexes: &["s_suppkey"],
        csv: |scale| lines(SupplierGenerator::new(scale, 1, 1).iter().map(SupplierCsv::new)),
    },
    Table {
        name: "customer",
        columns: "c_custkey integer, c_name varchar(25), c_address varchar(40), c_nationkey integer, \
                  c_phone varchar(15), c_acctbal numeric(15,2), c_mktsegment varchar(10), c_comment varchar(117)",
        placement: "BY (c_custkey)",
        indexes: &["c_custkey"],
        csv: |scale| lines(CustomerGenerator::new(scale, 1, 1).iter().map(CustomerCsv::new)),
    },
    Table {
        name: "part",
        columns: "p_partkey integer, p_name varchar(55), p_mfgr varchar(25), p_brand varchar(10), p_type varchar(25), \
                  p_size integer, p_container varchar(10), p_retailprice numeric(15,2), p_comment varchar(23)",
        placement: "BY (p_partkey)",
        indexes: &["p_partkey"],
        csv: |scale| lines(PartGenerator::new(scale, 1, 1).iter().map(PartCsv::new)),
    },
    Table {
        name: "partsupp",
        columns: "ps_partkey integer, ps_suppkey integer, ps_availqty integer, ps_supplycost numeric(15,2), \
                  ps_comment varchar(199)",
        placement: "BY (ps_partkey)",
        indexes: &["ps_partkey"],
        csv: |scale| lines(PartSuppGenerator::new(scale, 1, 1).iter().map(PartSuppCsv::new)),
    },
    Table {
        name: "orders",
        columns: "o_orderkey bigint, o_custkey integer, o_orderstatus varchar(1), o_totalprice numeric(15,2), \
                  o_orderdate date, o_orderpriority varchar(15), o_clerk varchar(15), o_shippriority integer, \
                  o_comment varchar(79)",
        placement: "BY (o_orderkey)",
        indexes: &["o_orderkey"],
        csv: |scale| lines(OrderGenerator::new(scale, 1, 1).iter().map(OrderCsv::new)),
    },
    Table {
        name: "lineitem",
        columns: "l_orderkey bigint, l_partkey integer, l_suppkey integer, l_linenumber integer, \
                  l_quantity numeric(15,2), l_extendedprice numeric(15,2), l_discount numeric(15,2), \
                  l_tax numeric(15,2), l_returnflag varchar(1), l_linestatus varchar(1), l_shipdate date, \
                  l_commitdate date, l_receiptdate date, l_shipinstruct varchar(25), l_shipmode varchar(10), \
                  l_comment varchar(44)",
        placement: "BY (l_orderkey)",
        indexes: &["l_orderkey", "l_partkey"],
        csv: |scale| lines(LineItemGenerator::new(scale, 1, 1).iter().map(LineItemCsv::new)),
    },
];

fn lines(rows: impl Iterator<Item = impl Display>) -> String {
    let mut csv = String::new();
    rows.for_each(|row| writeln!(csv, "{row}").expect("a string takes anything"));
    csv
}
