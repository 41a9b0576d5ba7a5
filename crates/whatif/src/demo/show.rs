//! How the demo looks. Bars and colours appear only on a terminal.

use std::io::IsTerminal;

use indicatif::{ProgressBar, ProgressStyle};

use super::PROGRESS_PERIOD;

const BOLD: &str = "1";
const CYAN: &str = "36";

pub fn heading(text: &str) {
    println!("\n{}\n", styled(BOLD, text));
}

pub fn sql(statement: &str) {
    println!("    {}", styled(CYAN, &format!("{statement};").replace('\n', "\n    ")));
}

fn styled(code: &str, text: &str) -> String {
    let is_wanted = std::io::stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    if is_wanted { format!("\x1b[{code}m{text}\x1b[0m") } else { text.to_owned() }
}

pub fn bar(name: &str, rows: u64) -> ProgressBar {
    dressed(ProgressBar::new(rows), name, "    {prefix:<10} {human_pos:>13} rows  {bar:40.cyan/blue} {elapsed}")
}

pub fn spinner(name: &str) -> ProgressBar {
    dressed(ProgressBar::new_spinner(), name, "    {spinner:.cyan} {prefix} {elapsed}  {wide_msg}")
}

fn dressed(bar: ProgressBar, name: &str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    let bar = bar.with_style(style.progress_chars("━╸ ")).with_prefix(name.to_owned());
    bar.enable_steady_tick(PROGRESS_PERIOD);
    bar
}

/// A number's text, with commas between the thousands.
pub fn grouped(number: &str) -> String {
    let mut text = number.to_owned();
    for place in (1..number.find('.').unwrap_or(number.len())).rev().skip(2).step_by(3) {
        text.insert(place, ',');
    }
    text
}
