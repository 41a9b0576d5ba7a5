//! External tables that PyIceberg, deltalake and PyArrow write, into moto's S3 and a folder. The tests are in `tests/lakes`.

use std::path::Path;

use bench::Service;

use crate::WHATIF;
use crate::clients::{client, output, python};
use crate::cluster::await_health;

fn run(nodes: usize, tests: &str) {
    let mut service = Service::start(WHATIF, nodes).unwrap();
    let folder = service.folder().join("lake");
    std::fs::create_dir(&folder).unwrap();
    let (port, _reserved) = bench::reserve_ports(1).unwrap();
    let endpoint = format!("http://127.0.0.1:{port}");
    let environment = [
        ("AWS_ENDPOINT_URL", endpoint.as_str()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("LAKE_FOLDER", folder.to_str().unwrap()),
    ];
    for node in 0..nodes {
        service.add_flags(node, &["--import-folder", folder.to_str().unwrap()]);
        service.restart_with(node, &environment).unwrap();
        await_health(&service, node).unwrap();
    }
    let mut unittest = client(&service, python());
    unittest.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/lakes")).envs(environment);
    output(unittest.env("NODES", service.addresses().join(",")).args(["-m", "unittest", tests]));
}

#[test]
fn each_format_answers_as_a_loaded_table_does_on_one_node() {
    run(1, "test_all_formats");
}

#[test]
fn each_format_answers_as_a_loaded_table_does_on_a_cluster() {
    run(3, "test_all_formats");
}

#[test]
fn what_is_peculiar_to_a_format_is_honoured_or_refused() {
    run(1, "test_each_format");
}
