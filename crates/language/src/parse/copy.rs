//! `COPY`.

use exact::{Code, Error, Result};
use sqlparser::tokenizer::Token;

use super::Reader;
use super::table::select_from;
use crate::{Command, CopyFrom, CopyOptions, CopyTo, ForcedColumns, Format, Header, Name, Reload, Role, Select};

const ONLY_FROM: [&str; 9] = [
    "decimal_separator",
    "fill_missing",
    "force_not_null",
    "force_null",
    "ignore_changed",
    "infer",
    "new_files",
    "on_error",
    "skip",
];
const ONLY_CSV: [&str; 4] = ["escape", "force_not_null", "force_null", "quote"];
const NOT_BINARY: [&str; 5] = ["decimal_separator", "delimiter", "header", "null", "skip"];
const NOT_JSON: [&str; 3] = ["decimal_separator", "delimiter", "header"];
const NOT_PARQUET: [&str; 2] = ["decimal_separator", "skip"];

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    From,
    To,
}

impl Reader<'_> {
    pub(super) fn copy(&mut self) -> Result<Command> {
        if self.take(Token::LParen) {
            if ["insert", "update", "delete"].iter().any(|verb| self.at_word(verb)) {
                return self.copy_of_change();
            }
            let (what_if, select) = (self.what_if()?, self.select()?);
            self.expect(Token::RParen)?;
            return self.copy_to(what_if, select);
        }
        let table = self.object_name(Role::Named)?;
        let columns = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { Vec::new() };
        if !self.word("from") {
            return self.copy_to(None, Select::of(select_from(&table, &columns)));
        }
        if self.at_word("program") {
            return Err(Error::unsupported("COPY FROM PROGRAM").at(self.position()));
        }
        let path = if self.word("stdin") { None } else { Some(self.string()?) };
        let given = self.given_options()?;
        let reload = match (given.new_files, given.ignores_changed) {
            (_, true) => Reload::NewIgnoringChanged,
            (true, false) => Reload::New,
            (false, false) => Reload::All,
        };
        if path.is_none() && reload != Reload::All {
            return Err(Error::unsupported("NEW_FILES from STDIN").with_hint("Name a file or a folder."));
        }
        let inferred = given.infers.then(|| self.storage(Default::default())).transpose()?;
        if given.infers {
            table
                .0
                .iter()
                .filter_map(|part| part.as_ident())
                .try_for_each(|part| super::definition::check_simple(&Name::of(part)))?;
            self.mentions.iter_mut().flatten().for_each(|mention| mention.role = Role::Inferred);
        }
        let options = Self::copy_options(given, Direction::From)?;
        Ok(Command::CopyFrom(CopyFrom { table: Name::of_relation(&table), columns, path, options, reload, inferred }))
    }

    /// `COPY (… RETURNING …) TO STDOUT` is a change like any other, whose rows are sent in another form.
    fn copy_of_change(&mut self) -> Result<Command> {
        let mut step = self.step_with(Self::tail)?;
        self.expect(Token::RParen)?;
        let (path, options, _) = self.destination()?;
        if !step.returns_rows() {
            return Err(Error::new(Code::UNSUPPORTED, "COPY query must have a RETURNING clause").at(step.position));
        } else if path.is_some() {
            let hint = "No commit can have both a table's rows and a file. Use TO STDOUT, or psql's \\copy.";
            return Err(Error::unsupported("COPY of a change to a file").with_hint(hint).at(step.position));
        }
        step.tail.copied_as = Some(options.into());
        Ok(Command::Change(step.into()))
    }

    fn copy_to(&mut self, what_if: Option<crate::WhatIf>, select: Select) -> Result<Command> {
        let (path, options, overwrites) = self.destination()?;
        Ok(Command::CopyTo(CopyTo { what_if, select, path, options, overwrites }))
    }

    /// `TO …`: the path unless it is `STDOUT`, the options, and whether a file may be overwritten.
    fn destination(&mut self) -> Result<(Option<String>, CopyOptions, bool)> {
        self.expect_word("to")?;
        let position = self.position();
        if self.at_word("program") {
            return Err(Error::unsupported("COPY TO PROGRAM").at(position));
        }
        let path = if self.word("stdout") { None } else { Some(self.string()?) };
        let given = self.given_options()?;
        let overwrites = given.overwrites;
        let options = Self::copy_options(given, Direction::To)?;
        if path.is_none() && options.format == Format::Parquet {
            let hint = "Name a file: COPY … TO 'path' (FORMAT parquet).";
            return Err(Error::unsupported("Parquet to STDOUT").with_hint(hint).at(position));
        }
        Ok((path, options, overwrites))
    }

    /// `[WITH] (FORMAT csv, HEADER)`, or the older `[WITH] CSV HEADER DELIMITER AS ';'`.
    fn given_options(&mut self) -> Result<GivenOptions> {
        self.word("with");
        let mut given = GivenOptions::default();
        if *self.peek() == Token::LParen {
            self.enclosed(|reader| reader.copy_option(&mut given))?;
        } else {
            while !self.at_end() {
                self.copy_option(&mut given)?;
            }
        }
        Ok(given)
    }

    fn copy_options(given: GivenOptions, direction: Direction) -> Result<CopyOptions> {
        let format = given.format.unwrap_or(Format::Text);
        let delimiter = if format == Format::Csv { b',' } else { b'\t' };
        let (delimiter, quote) = (given.delimiter.unwrap_or(delimiter), given.quote.unwrap_or(b'"'));
        let header = given.header.unwrap_or(Header::Absent);
        for Name { text: name, position, .. } in &given.names {
            let only = match name.as_str() {
                name if direction == Direction::To && ONLY_FROM.contains(&name) => "using COPY FROM",
                "overwrite" if direction == Direction::From => "using COPY TO",
                "header" if direction == Direction::To && matches!(header, Header::Match | Header::ByName) => {
                    "as a Boolean using COPY TO"
                }
                "encoding" if given.encoding.is_some() && (direction == Direction::To || format == Format::Parquet) => {
                    "as UTF8 here"
                }
                name if format != Format::Csv && ONLY_CSV.contains(&name) => "in CSV mode",
                name if format == Format::Parquet && NOT_PARQUET.contains(&name) => "for text and CSV",
                name if format == Format::Binary && NOT_BINARY.contains(&name) => "for text and CSV",
                name if format == Format::Json && NOT_JSON.contains(&name) => "for text and CSV",
                "null" if format == Format::Json && direction == Direction::To => "for text and CSV",
                "fill_missing" if !matches!(format, Format::Parquet | Format::Json) && header != Header::ByName => {
                    "for Parquet, or with HEADER BY NAME"
                }
                _ => continue,
            };
            return Err(Error::new(Code::UNSUPPORTED, format!("COPY {name} is available only {only}")).at(*position));
        }
        if delimiter == quote || matches!(delimiter, b'\n' | b'\r') {
            return Err(Error::new(Code::BAD_ARGUMENT, "COPY delimiter cannot be the quote or a line's end"));
        } else if format == Format::Text && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            // After a backslash, these mean something else.
            let message = format!("COPY delimiter cannot be \"{}\"", char::from(delimiter));
            return Err(Error::new(Code::BAD_ARGUMENT, message));
        }
        let null = given.null.or_else(|| match format {
            Format::Csv => Some(String::new()),
            Format::Json => None,
            _ => Some("\\N".into()),
        });
        Ok(CopyOptions {
            format,
            header,
            delimiter,
            null,
            quote,
            escape: given.escape.unwrap_or(quote),
            encoding: given.encoding.unwrap_or_else(|| "utf8".into()),
            skipped_lines: given.skipped_lines,
            has_decimal_comma: given.has_decimal_comma,
            force_null: given.force_null,
            force_not_null: given.force_not_null,
            skips_bad_rows: given.skips_bad_rows,
            fills_missing: given.fills_missing,
        })
    }

    fn copy_option(&mut self, given: &mut GivenOptions) -> Result<()> {
        let mut option = self.name()?;
        if option.text == "force"
            && let Some(words) = [&["null"][..], &["not", "null"]].into_iter().find(|words| self.words(words))
        {
            option.text = format!("force_{}", words.join("_"));
        }
        given.names.push(option.clone());
        self.word("as");
        match option.text.as_str() {
            "csv" => given.format = Some(Format::Csv),
            "binary" => given.format = Some(Format::Binary),
            "format" => {
                given.format = Some(match self.option_word()?.as_str() {
                    "csv" => Format::Csv,
                    "text" => Format::Text,
                    "binary" => Format::Binary,
                    "parquet" => Format::Parquet,
                    "json" => Format::Json,
                    other => {
                        let error = Error::unsupported(format!("COPY format \"{other}\""));
                        return Err(error.with_hint("Use csv, text, binary, json or parquet.").at(option.position));
                    }
                });
            }
            "header" => given.header = Some(self.option_header()?),
            "skip" => given.skipped_lines = self.read(sqlparser::parser::Parser::parse_literal_uint)?,
            "infer" => given.infers = self.option_switch()?,
            "overwrite" => given.overwrites = self.option_switch()?,
            "new_files" => given.new_files = self.option_switch()?,
            "ignore_changed" => given.ignores_changed = self.option_switch()?,
            "fill_missing" => given.fills_missing = self.option_switch()?,
            "force_null" => given.force_null = self.option_columns()?,
            "force_not_null" => given.force_not_null = self.option_columns()?,
            "on_error" => given.skips_bad_rows = self.option_choice(&option, ["stop", "ignore"])?,
            "decimal_separator" => given.has_decimal_comma = self.option_choice(&option, [".", ","])?,
            // Files never change, so their rows are as good as frozen.
            "freeze" => drop(self.option_switch()?),
            "delimiter" => given.delimiter = Some(self.option_byte(&option)?),
            "quote" => given.quote = Some(self.option_byte(&option)?),
            "escape" => given.escape = Some(self.option_byte(&option)?),
            "null" => given.null = Some(self.string()?),
            "encoding" => given.encoding = Some(self.option_word()?).filter(|name| name != "utf8" && name != "utf-8"),
            other => return Err(Error::unsupported(format!("this use of COPY option \"{other}\"")).at(option.position)),
        }
        Ok(())
    }

    fn option_word(&mut self) -> Result<String> {
        let word = if matches!(self.peek(), Token::Word(_)) { self.name()?.text } else { self.string()? };
        Ok(word.to_lowercase())
    }

    /// Whether it is the second of its two values.
    fn option_choice(&mut self, option: &Name, [off, on]: [&str; 2]) -> Result<bool> {
        match self.option_word()? {
            word if word == off || word == on => Ok(word == on),
            word => Err(Error::new(Code::BAD_ARGUMENT, format!("COPY {} \"{word}\" not recognized", option.text))
                .with_hint(format!("Use '{off}' or '{on}'."))
                .at(option.position)),
        }
    }

    fn option_header(&mut self) -> Result<Header> {
        Ok(if self.word("match") || self.take(Token::SingleQuotedString("match".into())) {
            Header::Match
        } else if self.words(&["by", "name"]) {
            Header::ByName
        } else if self.option_switch()? {
            Header::Present
        } else {
            Header::Absent
        })
    }

    fn option_columns(&mut self) -> Result<ForcedColumns> {
        if self.take(Token::Mul) {
            return Ok(ForcedColumns { all: true, names: vec![] });
        }
        let names = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { self.list(Self::name)? };
        Ok(ForcedColumns { all: false, names: names.into_iter().map(|name| name.text).collect() })
    }

    fn option_switch(&mut self) -> Result<bool> {
        let word = self.peek().to_string().to_lowercase();
        let on = match word.trim_matches('\'') {
            "true" | "on" | "1" => true,
            "false" | "off" | "0" => false,
            _ => return Ok(true),
        };
        self.parser.advance_token();
        Ok(on)
    }

    fn option_byte(&mut self, option: &Name) -> Result<u8> {
        match self.string()?.as_bytes() {
            [byte] => Ok(*byte),
            _ => {
                let message = format!("COPY {} must be a single one-byte character", option.text);
                Err(Error::new(Code::UNSUPPORTED, message).at(option.position))
            }
        }
    }
}

#[derive(Default)]
struct GivenOptions {
    format: Option<Format>,
    header: Option<Header>,
    delimiter: Option<u8>,
    null: Option<String>,
    quote: Option<u8>,
    escape: Option<u8>,
    /// Absent for UTF-8.
    encoding: Option<String>,
    skipped_lines: u64,
    has_decimal_comma: bool,
    force_null: ForcedColumns,
    force_not_null: ForcedColumns,
    skips_bad_rows: bool,
    fills_missing: bool,
    infers: bool,
    overwrites: bool,
    new_files: bool,
    ignores_changed: bool,
    names: Vec<Name>,
}
