//! External tables that PyIceberg, deltalake and PyArrow write, into moto's S3 and a folder. The tests are in `tests/clients/lakes`.

use std::path::Path;

use bench::Service;

use crate::WHATIF;
use crate::clients::{client, output, python_of};
use crate::cluster::await_health;

fn run(nodes: usize, tests: &[&str]) {
    let mut service = Service::start(WHATIF, nodes).unwrap();
    let folder = service.folder().join("lake");
    std::fs::create_dir(&folder).unwrap();
    let (port, _reserved) = bench::reserve_ports(1).unwrap();
    let endpoint = format!("http://127.0.0.1:{port}");
    let credentials = service.folder().join("iceberg-credentials.json");
    let environment = [
        ("AWS_ENDPOINT_URL", endpoint.as_str()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("AWS_EC2_METADATA_DISABLED", "true"),
        ("LAKE_FOLDER", folder.to_str().unwrap()),
        ("ICEBERG_CREDENTIALS", credentials.to_str().unwrap()),
    ];
    for node in 0..nodes {
        for flag in ["--import-folder", "--backup-folder"] {
            service.set_flag(node, flag, folder.to_str().unwrap());
        }
        service.set_flag(node, "--iceberg-credentials", credentials.to_str().unwrap());
        service.restart_with(node, &environment).unwrap();
        await_health(&service, node).unwrap();
    }
    let mut unittest = client(&service, python_of("lakes"));
    unittest.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients/lakes")).envs(environment);
    output(unittest.env("NODES", service.addresses().join(",")).args(["-m", "unittest"]).args(tests));
    assert!(!service.log().contains("sec/ret"), "a location's secret is in the log");
}

#[test]
fn each_format_answers_as_a_loaded_table_does_on_s3() {
    run(1, &["test_all_formats", "-k", "OnS3"]);
}

#[test]
fn each_format_answers_as_a_loaded_table_does_on_a_cluster() {
    run(3, &["test_all_formats", "-k", "InAFolder"]);
}

#[test]
fn what_is_peculiar_to_a_format_is_honoured_or_refused() {
    run(1, &["test_each_format"]);
}

#[test]
fn only_iceberg_metadata_that_is_named_or_proved_is_read_unasked() {
    run(1, &["test_current_metadata"]);
}

#[test]
fn a_rest_catalog_is_asked_with_only_its_own_credentials() {
    run(1, &["test_rest_catalog.Asking"]);
}

#[test]
fn a_schedule_follows_a_rest_catalog_on_a_cluster() {
    run(3, &["test_rest_catalog.Following"]);
}

#[test]
fn columns_are_found_and_typed_as_their_writers_meant() {
    run(1, &["test_names_and_types"]);
}

#[test]
fn random_evolutions_read_as_they_do_to_their_writers() {
    run(1, &["test_evolutions"]);
}

#[test]
fn lists_structs_and_maps_are_arrays_and_json() {
    run(1, &["test_nested"]);
}

#[test]
fn a_table_and_its_pin_are_restored_into_other_shards_and_outlive_a_node() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().to_str().unwrap();
    let start = |nodes| {
        let mut service = Service::start(WHATIF, nodes).unwrap();
        for node in 0..nodes {
            for flag in ["--import-folder", "--export-folder", "--backup-folder"] {
                service.set_flag(node, flag, path);
            }
            service.restart_with(node, &[]).unwrap();
            await_health(&service, node).unwrap();
        }
        let client = service.connect(0).unwrap();
        (service, client)
    };
    let write = |day: u32| {
        format!(
            "COPY (SELECT n, {day} AS day FROM generate_series(1, 100) n) TO '{path}/{day}.parquet' (FORMAT parquet)"
        )
    };
    let (_first, mut client) = start(1);
    (1..=9).for_each(|day| _ = client.execute(&write(day)).unwrap());
    let statements = [
        format!("CREATE EXTERNAL TABLE t STORED AS parquet LOCATION '{path}/*.parquet' DISTRIBUTED BY (n)"),
        "CREATE CAPTURE total AS SELECT sum(day) FROM t ALLOW (DELETE FROM t BY (day))".into(),
        write(10),
        format!("BACKUP TO '{path}/archive'"),
    ];
    statements.iter().for_each(|statement| _ = client.execute(statement).unwrap());

    let (mut second, mut client) = start(3);
    client.execute("SET unreachable_timeout = '60s'").unwrap();
    client.execute(&format!("RESTORE FROM '{path}/archive'")).unwrap();
    assert_eq!(
        client.execute("WHAT IF (DELETE FROM t WHERE n > 1) TABLE total").unwrap().rows,
        [[Some("45".to_owned())]]
    );
    client.execute("REFRESH CAPTURE total").unwrap();
    second.kill(2).unwrap();
    assert_eq!(client.execute("SELECT sum(day) FROM t").unwrap().rows, [[Some("5500".to_owned())]]);
    assert_eq!(
        client.execute("WHAT IF (DELETE FROM t WHERE n > 1) TABLE total").unwrap().rows,
        [[Some("55".to_owned())]]
    );
}
