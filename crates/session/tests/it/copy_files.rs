//! `COPY` from local files and from generators.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Decimal128Array, DictionaryArray, Int32Array, RecordBatch, StringArray};
use exact::{Code, Result};
use parquet::arrow::ArrowWriter;
use parquet::data_type::Int96Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use url::Url;

use crate::node::Node;

pub const CREATE: &str = "CREATE TABLE t (n bigint, price numeric(6,1), name text) DISTRIBUTED BY (n)";
pub const TOTALS: &str = "SELECT count(*), sum(n), sum(price), count(DISTINCT name) FROM t";

/// Rows in other types than the table's.
fn rows(numbers: Range<i32>) -> RecordBatch {
    let prices = Decimal128Array::from_iter_values(numbers.clone().map(|_| 125)).with_precision_and_scale(9, 2);
    let columns: [(_, ArrayRef); 3] = [
        ("n", Arc::new(Int32Array::from_iter_values(numbers.clone()))),
        ("price", Arc::new(prices.unwrap())),
        ("name", Arc::new(StringArray::from_iter_values(numbers.map(|n| format!("name {}", n % 3))))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn parquet(numbers: Range<i32>) -> Vec<u8> {
    parquet_of(rows(numbers))
}

fn parquet_of(rows: RecordBatch) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(vec![], rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn a_folder_is_loaded_whole_or_not_at_all() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run(CREATE).await;
    fs::create_dir_all(node.import("t/year=2026")).unwrap();
    fs::write(node.import("t/_SUCCESS"), "not data").unwrap();
    for file in 0..20 {
        fs::write(node.import(&format!("t/year=2026/part {file}.parquet")), parquet(file * 50..file * 50 + 50))
            .unwrap();
    }
    let copy = format!("COPY t FROM '{}' (FORMAT parquet)", node.import("t").display());
    assert_eq!(client.run(&copy).await, "COPY 1000");
    assert_eq!(client.run(TOTALS).await, "1000|499500|1300.0|3");

    let whole = parquet(0..50);
    fs::write(node.import("t/cut.parquet"), &whole[..whole.len() / 2]).unwrap();
    let error = client.error(&copy).await;
    assert!(error.code.as_str() == "22P04" && error.message.contains("cut.parquet"), "{error}");
    assert_eq!(client.run(TOTALS).await, "1000|499500|1300.0|3");
}

#[tokio::test]
async fn columns_are_matched_by_name_only() {
    let node = Node::start().await;
    let mut client = node.client();
    fs::write(node.import("file"), parquet(7..8)).unwrap();
    fs::write(node.import("empty"), parquet(0..0)).unwrap();
    let copy = |table: &str, file| format!("COPY {table} FROM '{}' (FORMAT parquet)", node.import(file).display());
    client.run(r#"CREATE TABLE t ("PRICE" numeric, n numeric, label text)"#).await;
    for file in ["file", "empty"] {
        let error = client.error(&copy("t", file)).await;
        assert_eq!(error.code.as_str(), "22P04");
        assert!(error.message.contains("(PRICE, n, label)") && error.message.contains("(n, price, name)"), "{error}");
    }
    client.run(&copy(r#"t ("PRICE", n)"#, "file")).await;
    assert_eq!(client.run("SELECT * FROM t").await, "1.25|7|NULL");
}

#[tokio::test]
async fn folders_give_the_values_that_files_lack_and_patterns_choose_among_them() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (n int, month int, city text DEFAULT 'none')").await;
    for (folder, numbers) in
        [("month=1/city=A%2FB", 0..2), ("month=2/city=__HIVE_DEFAULT_PARTITION__", 2..3), ("n=9/month=13", 3..4)]
    {
        fs::create_dir_all(node.import(folder)).unwrap();
        fs::write(node.import(folder).join("part.parquet"), parquet(numbers)).unwrap();
        fs::write(node.import(folder).join("part.csv"), "7\n").unwrap();
    }
    for (copy, rows) in [
        ("t FROM '{}month=*/*/*.parquet' (FORMAT parquet)", "0|1|A/B\n1|1|A/B\n2|2|NULL"),
        ("t (n, month) FROM '{}n*/**/*.parquet' (FORMAT parquet)", "3|13|none"),
        ("t (n) FROM '{}month=1/**/*.csv' (FORMAT csv)", "7|1|A/B"),
    ] {
        client.run(&format!("TRUNCATE t; COPY {}", copy.replace("{}", node.import("").to_str().unwrap()))).await;
        assert_eq!(client.run("SELECT * FROM t ORDER BY 1").await, rows, "{copy}");
    }
    assert_eq!(client.code(&format!("COPY t FROM '{}'", node.import("*.none").display())).await, "58P01");
    assert_eq!(client.code(&format!("COPY t FROM '{}'", node.import("../*").display())).await, "42501");
}

#[tokio::test]
async fn compressed_text_is_loaded_whole_or_not_at_all() {
    use async_compression::tokio::bufread::{GzipEncoder, ZstdEncoder};
    use tokio::io::AsyncReadExt;
    let node = Node::start().await;
    let mut client = node.client();
    let text: String = (0..100_000).map(|n| format!("{n}\n")).collect();
    let [mut gzip, mut zstd] = [vec![], vec![]];
    GzipEncoder::new(text.as_bytes()).read_to_end(&mut gzip).await.unwrap();
    ZstdEncoder::new(text.as_bytes()).read_to_end(&mut zstd).await.unwrap();
    client.run("CREATE TABLE t (n int)").await;
    for (name, member) in [("t.csv.gz", gzip), ("t.csv.zst", zstd)] {
        let copy = format!("COPY t FROM '{}' (FORMAT csv)", node.import(name).display());
        fs::write(node.import(name), member.repeat(2)).unwrap();
        assert_eq!(client.run(&copy).await, "COPY 200000");
        for missing_bytes in [1, member.len() / 2] {
            fs::write(node.import(name), &member.repeat(2)[..2 * member.len() - missing_bytes]).unwrap();
            assert_eq!(client.code(&copy).await, "22P04", "{name} without {missing_bytes} bytes");
        }
    }
}

#[tokio::test]
async fn a_lake_tables_folder_is_refused_from_above_and_from_within() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run(CREATE).await;
    let copy = |path: &str| format!("COPY t FROM '{}' (FORMAT parquet)", node.import(path).display());
    let tables = [
        ("delta/t", "_delta_log/00000000000000000000.json", true),
        ("iceberg/t", "metadata/00001-5f1c.metadata.json", true),
        ("hudi/t", ".hoodie/hoodie.properties", true),
        ("plain/t", "metadata/_notes.txt", false),
    ];
    for (root, metadata, is_lake) in tables {
        let metadata = node.import(root).join(metadata);
        fs::create_dir_all(metadata.parent().unwrap()).unwrap();
        fs::write(metadata, "{}").unwrap();
        fs::create_dir_all(node.import(root).join("data/day=1")).unwrap();
        fs::write(node.import(root).join("data/day=1/part.parquet"), parquet(0..5)).unwrap();
        for path in [root.trim_end_matches("/t"), root, &format!("{root}/data"), &format!("{root}/data/day=1")] {
            let outcome = client.try_run(&copy(path)).await.map_err(|error| error.code);
            assert_eq!(outcome, if is_lake { Err(Code::UNSUPPORTED) } else { Ok("COPY 5".into()) }, "{path}");
        }
    }
}

#[tokio::test]
async fn a_far_timestamp_in_the_form_that_spark_writes_does_not_wrap_around() {
    const LAST_JULIAN_DAY_OF_9999: u32 = 5_373_484;
    let node = Node::start().await;
    let schema = parse_message_type("message rows { required int96 until; }").unwrap();
    let file = fs::File::create(node.import("file")).unwrap();
    let mut file = SerializedFileWriter::new(file, Arc::new(schema), Arc::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int96Type>().write_batch(&[vec![0, 0, LAST_JULIAN_DAY_OF_9999].into()], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.close().unwrap();

    let mut client = node.client();
    client.run("CREATE TABLE t (until timestamp)").await;
    client.run(&format!("COPY t FROM '{}' (FORMAT parquet)", node.import("file").display())).await;
    assert_eq!(client.run("SELECT * FROM t").await, "9999-12-31 00:00:00");
}

#[tokio::test]
async fn a_long_name_in_a_file_or_a_folder_finds_its_truncated_column() {
    let node = Node::start().await;
    let mut client = node.client();
    let [in_file, in_folder] = ["f", "d"].map(|letter| letter.repeat(70));
    client.run(&format!("CREATE TABLE t ({in_file} integer, {in_folder} integer)")).await;
    let folder = node.import(&format!("t/{in_folder}=2"));
    fs::create_dir_all(&folder).unwrap();
    let rows = RecordBatch::try_from_iter([(&in_file, Arc::new(Int32Array::from(vec![1])) as ArrayRef)]).unwrap();
    fs::write(folder.join("part.parquet"), parquet_of(rows)).unwrap();
    client.run(&format!("COPY t FROM '{}' (FORMAT parquet)", node.import("t").display())).await;
    assert_eq!(client.run(&format!("SELECT {}, {} FROM t", &in_file[..63], &in_folder[..63])).await, "1|2");
}

#[tokio::test]
async fn no_damaged_parquet_file_stops_the_node() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run(CREATE).await;
    let (whole, path) = (parquet(0..50), node.import("damaged"));
    for position in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[position] ^= [0xa5, 0x01, 0xff][position % 3];
        fs::write(&path, damaged).unwrap();
        if let Err(error) = client.try_run(&format!("COPY t FROM '{}' (FORMAT parquet)", path.display())).await {
            assert_ne!(error.code.as_str(), "XX000", "byte {position}: {error}");
        }
    }
}

#[tokio::test]
async fn only_allowed_folders_are_read() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (line text)").await;
    fs::write(node.import("../secret"), "secret\n").unwrap();
    fs::create_dir(node.import("links")).unwrap();
    symlink(node.import("../secret"), node.import("links/link")).unwrap();
    for path in ["../secret", "../absent", "links/link", "links"] {
        assert_eq!(client.code(&format!("COPY t FROM '{}'", node.import(path).display())).await, "42501", "{path}");
    }
    assert_eq!(client.code("COPY t FROM 'file:///etc/passwd'").await, "0A000");
    assert_eq!(client.code(&format!("COPY t FROM '{}'", node.import("absent").display())).await, "58P01");
}

/// Writes files whose one line is their name.
fn write_named(node: &Node, names: &[&str]) {
    for name in names {
        fs::create_dir_all(node.import(name).parent().unwrap()).unwrap();
        fs::write(node.import(name), format!("{name}\n")).unwrap();
    }
}

#[tokio::test]
async fn no_file_is_left_out_in_silence() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (name text)").await;
    write_named(&node, &["a/1.csv", "a/_2.csv", "a/_day=3/3.csv", "a/4.csv#4", "b/1.csv", "b/old/2.csv"]);
    write_named(&node, &["b/.1.csv.crc", "b/_SUCCESS", "b/_SCRATCH0.5/1.csv", "b/_notes.txt"]);
    fs::write(node.import("b/3.csv.gz"), "").unwrap();
    for (path, loaded, left_out) in [
        ("a", "a/1.csv a/4.csv#4 a/_2.csv a/_day=3/3.csv", None),
        ("a/*.csv", "a/1.csv a/_2.csv", None),
        ("a/*/", "a/_day=3/3.csv", None),
        ("a/4.csv#4", "a/4.csv#4", None),
        ("b/.*", "b/.1.csv.crc", None),
        (
            "b",
            "b/1.csv b/old/2.csv",
            Some(r#"".1.csv.crc", "3.csv.gz", "_SCRATCH0.5/1.csv", "_SUCCESS", "_notes.txt""#),
        ),
    ] {
        client.run("TRUNCATE t").await;
        let notices = client.notices_of(&format!("COPY t FROM '{}'", node.import(path).display())).await;
        assert_eq!(client.run("SELECT string_agg(name, ' ' ORDER BY name) FROM t").await, loaded, "{path}");
        assert_eq!(notices, Vec::from_iter(left_out.map(|it| format!("not taken for data, and not loaded: {it}"))));
    }
    symlink(node.import("unmounted/5.csv"), node.import("a/5.csv")).unwrap();
    assert!(client.try_run(&format!("COPY t FROM '{}'", node.import("a").display())).await.is_err());
    assert_eq!(client.run(&format!("COPY t FROM '{}'", node.import("a/1*").display())).await, "COPY 1");
}

#[tokio::test]
async fn a_folder_gives_its_value_through_a_link() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (name text, year int, month int)").await;
    write_named(&node, &["year=25/month=7/part"]);
    fs::create_dir(node.import("picked")).unwrap();
    for (link, target) in [("month=3", "year=25/month=7"), ("current", "year=25"), ("picked/a", "year=25/month=7/part")]
    {
        symlink(node.import(target), node.import(link)).unwrap();
    }
    let paths = [("month=3", 3), ("month=3/part", 3), ("month=3/./*", 3), ("current/month=7/", 7), ("picked", 7)];
    for (path, month) in paths {
        client.run(&format!("TRUNCATE t; COPY t (name) FROM '{}'", node.import(path).display())).await;
        assert_eq!(client.run("SELECT year, month FROM t").await, format!("25|{month}"), "{path}");
    }
    write_named(&node, &["year=25/_delta_log/0.json"]);
    assert_eq!(client.code(&format!("COPY t (name) FROM '{}'", node.import("picked").display())).await, "0A000");
}

#[tokio::test]
async fn no_error_tells_what_is_behind_a_link_that_leaves_the_allowed_folders() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (name text)").await;
    write_named(&node, &["../outside/secret", "in/part"]);
    symlink(node.import("../outside"), node.import("in/link")).unwrap();
    for path in ["in", "in/*/s*", "in/*/absent*", "in/link/", "in/link/absent"] {
        let error = client.error(&format!("COPY t FROM '{}'", node.import(path).display())).await;
        assert!(error.code == Code::NOT_PERMITTED && !error.message.contains("secret"), "{path}: {error}");
    }
}

#[tokio::test]
async fn dictionaries_of_any_type_are_loaded() {
    let node = Node::start().await;
    let coded = |values: ArrayRef| Arc::new(DictionaryArray::new(Int32Array::from(vec![1, 0, 1]), values)) as ArrayRef;
    let prices = Decimal128Array::from(vec![125, 250]).with_precision_and_scale(30, 2).unwrap();
    let columns =
        [("price", coded(Arc::new(prices))), ("paid", coded(Arc::new(BooleanArray::from(vec![false, true]))))];
    fs::write(node.import("file"), parquet_of(RecordBatch::try_from_iter(columns).unwrap())).unwrap();
    let mut client = node.client();
    client.run("CREATE TABLE t (price numeric(6,2), paid boolean)").await;
    client.run(&format!("COPY t FROM '{}' (FORMAT parquet)", node.import("file").display())).await;
    assert_eq!(client.run("SELECT * FROM t ORDER BY 1").await, "1.25|f\n2.50|t\n2.50|t");
}

struct Tens;

impl session::Generator for Tens {
    fn scheme(&self) -> &'static str {
        "tens"
    }

    fn parts(&self, url: &Url, _shards: u32) -> Result<u32> {
        Ok(url.port().unwrap().into())
    }

    fn generate(&self, _: &Url, part: u32, _parts: u32) -> Result<Box<dyn Iterator<Item = RecordBatch> + Send>> {
        Ok(Box::new(std::iter::once(rows(part as i32 * 10..part as i32 * 10 + 10))))
    }
}

#[tokio::test]
async fn each_of_a_generators_parts_is_made_once() {
    let node = Node::start_with(|options| options.generators.push(Arc::new(Tens))).await;
    let mut client = node.client();
    client.run(CREATE).await;
    assert_eq!(client.run("COPY t FROM 'tens://parts:0'").await, "COPY 0");
    assert_eq!(client.run("COPY t FROM 'tens://parts:100'").await, "COPY 1000");
    assert_eq!(client.run(TOTALS).await, "1000|499500|1300.0|3");
}

#[tokio::test]
async fn a_parquet_column_can_be_nested_only_so_deep() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (v jsonb)").await;
    for (depth, outcome) in [(256, "COPY 0"), (257, "54001"), (1_000_000, "54001")] {
        let count = [0, 7, 14].map(|shift| ((depth + 2) >> shift) as u8 & 127 | u8::from(shift < 14) << 7);
        let (root, group, leaf) =
            (b"\x48\x01r\x15\x02\0", b"\x35\x02\x18\x01v\x15\x02\0", b"\x15\x02\x25\x02\x18\x01v\0");
        let footer = [&b"\x15\x02\x19\xfc"[..], &count, root, &group.repeat(depth), leaf, b"\x16\0\x19\x0c\0"].concat();
        let file = node.import("deep.parquet");
        fs::write(&file, [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()).unwrap();
        let copy = format!("COPY t FROM '{}' (FORMAT parquet)", file.display());
        assert_eq!(if depth == 256 { client.run(&copy).await } else { client.code(&copy).await }, outcome);
    }
}
