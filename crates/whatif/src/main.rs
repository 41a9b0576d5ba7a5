//! The command line.

mod clustering;
mod demo;
mod generate;
mod json_log;
mod node;
mod password;
mod process;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: governor::Counting<mimalloc::MiMalloc> = governor::Counting(mimalloc::MiMalloc);

/// Exact what-if answers over all the data, without a rerun. Clients connect as to PostgreSQL.
#[derive(Parser)]
#[command(name = "whatif", version)]
enum Command {
    /// Generate a telephone company's data, answer some scenarios, and keep serving
    Demo(demo::DemoFlags),
    /// Run a node, in the foreground
    Node(Box<node::NodeFlags>),
    /// Start, stop and look after a cluster
    #[command(subcommand)]
    Cluster(clustering::ClusterCommand),
    /// Give the administrator a new password. It takes the right to write to a node's folder
    ResetPassword(password::ResetFlags),
}

fn main() -> ExitCode {
    // Tests of crashes name in FAILPOINTS where the process is to stop.
    // That makes a crash at an exact place repeatable. Off unless the variable is set, since it breaks the node: set it
    // only in tests. No gain was measured, and it has no journal entry.
    let _fail_points = fail::FailScenario::setup();
    let outcome = match Command::parse() {
        Command::Demo(flags) => demo::run(flags),
        Command::Node(flags) => node::run(&flags),
        Command::Cluster(command) => clustering::run(command),
        Command::ResetPassword(flags) => password::reset(&flags),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("whatif: {error:#}");
            ExitCode::FAILURE
        }
    }
}
