//! The command line.

mod demo;
mod generate;
mod node;
mod process;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exact what-if answers over all the data, without a rerun. Clients connect as to PostgreSQL.
#[derive(Parser)]
#[command(name = "whatif", version)]
enum Command {
    /// Generate a telephone company's data, answer some scenarios, and keep serving
    Demo(demo::DemoFlags),
    /// Run a node, in the foreground
    Node(node::NodeFlags),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(flags) => demo::run(flags),
        Command::Node(flags) => node::run(&flags),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("whatif: {error:#}");
            ExitCode::FAILURE
        }
    }
}
