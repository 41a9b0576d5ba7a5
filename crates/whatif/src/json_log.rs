//! The log as one JSON object a line.
//!
//! Every statement writes three lines, and waits for two. `tracing_subscriber`'s own writer parses a span's fields again
//! for each, so this one keeps them as the bytes that a line ends with.

use std::fmt;
use std::io::Write;

use serde::Serialize;
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;

/// Has the function that gives what takes each line, in one write.
pub struct JsonLog<F>(pub F);

/// An object that has a member already, and lacks its closing brace.
struct Object(Vec<u8>);

impl Object {
    fn new(first_name: &str, value: &str, bytes: usize) -> Object {
        let mut object = Object(Vec::with_capacity(bytes));
        object.add(first_name, value);
        object.0[0] = b'{';
        object
    }

    fn add(&mut self, name: &str, value: impl Serialize) {
        self.0.push(b',');
        self.write(name);
        self.0.push(b':');
        self.write(value);
    }

    fn write(&mut self, value: impl Serialize) {
        serde_json::to_writer(&mut self.0, &value).expect("it is a text, a number or a truth");
    }
}

impl Visit for Object {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.add(if field.name() == "log.target" { "target" } else { field.name() }, value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.add(field.name(), value);
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.add(field.name(), value);
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.add(field.name(), value);
    }

    fn record_f64(&mut self, field: &Field, value: f64) {
        self.add(field.name(), value);
    }
}

impl<S, F, W> Layer<S> for JsonLog<F>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    F: Fn() -> W + 'static,
    W: Write,
{
    fn on_new_span(&self, attributes: &Attributes<'_>, id: &Id, context: Context<'_, S>) {
        let mut fields = Object::new("name", attributes.metadata().name(), 128);
        attributes.record(&mut fields);
        context.span(id).expect("the registry has made it").extensions_mut().insert(fields);
    }

    fn on_record(&self, id: &Id, values: &Record<'_>, context: Context<'_, S>) {
        if let Some(span) = context.span(id)
            && let Some(fields) = span.extensions_mut().get_mut::<Object>()
        {
            values.record(fields);
        }
    }

    fn on_event(&self, event: &Event<'_>, context: Context<'_, S>) {
        let (mut now, metadata) = (String::with_capacity(32), event.metadata());
        SystemTime.format_time(&mut Writer::new(&mut now)).expect("a string takes any text");
        let mut line = Object::new("timestamp", &now, 512);
        line.add("level", metadata.level().as_str());
        // What a library has sent through `log` has its target in a field.
        if metadata.target() != "log" {
            line.add("target", metadata.target());
        }
        event.record(&mut line);
        if let Some(span) = context.event_span(event)
            && let Some(Object(fields)) = span.extensions().get()
        {
            [b",\"span\":", &fields[..], b"}"].iter().for_each(|part| line.0.extend_from_slice(part));
        }
        line.0.extend_from_slice(b"}\n");
        // There is nowhere to report that the log cannot be written.
        _ = self.0().write_all(&line.0);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn lines_have_what_the_librarys_have() {
        let log = || {
            tracing::warn!(share = 0.5, "outside {}", 1);
            let span = tracing::error_span!("statement", id = %7, user = "a\"b\n", absent = None::<u64>);
            tracing::info!(target: "audit", parent: &span, rows = 3_u64, less = -1, is = true, sql = "'é\\\u{1}'");
            span.in_scope(|| tracing::error!(list = ?["x"], "inside"));
        };
        let files = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let [ours, theirs] = files.each_ref().map(|file| std::sync::Arc::new(file.reopen().unwrap()));
        tracing::subscriber::with_default(tracing_subscriber::registry().with(JsonLog(move || ours.clone())), log);
        let library = tracing_subscriber::fmt().with_writer(theirs).json().flatten_event(true).with_span_list(false);
        tracing::subscriber::with_default(library.finish(), log);
        let [ours, theirs] = files.map(|file| {
            Vec::from_iter(std::fs::read_to_string(file).unwrap().lines().map(|line| {
                let mut line: Value = serde_json::from_str(line).unwrap();
                line["timestamp"] = line["timestamp"].as_str().unwrap().len().into();
                line
            }))
        });
        assert_eq!((ours.len(), ours), (3, theirs));
    }
}
