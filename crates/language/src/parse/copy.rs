//! `COPY`.

use exact::{Code, Error, Result};
use sqlparser::tokenizer::Token;

use super::Reader;
use super::table::select_from;
use crate::{Command, CopyFrom, CopyOptions, CopyTo, Format, Name, Role, Select};

impl Reader<'_> {
    pub(super) fn copy(&mut self) -> Result<Command> {
        if self.take(Token::LParen) {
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
        let options = self.copy_options()?;
        Ok(Command::CopyFrom(CopyFrom { table: Name::of_relation(&table), columns, path, options }))
    }

    fn copy_to(&mut self, what_if: Option<crate::WhatIf>, select: Select) -> Result<Command> {
        self.expect_word("to")?;
        let position = self.position();
        if !self.word("stdout") {
            let hint = "Use COPY … TO STDOUT, or psql's \\copy.";
            return Err(Error::unsupported("COPY to a file on the server").with_hint(hint).at(position));
        }
        let options = self.copy_options()?;
        if options.format == Format::Parquet {
            return Err(Error::unsupported("Parquet to STDOUT").at(position));
        }
        Ok(Command::CopyTo(CopyTo { what_if, select, options }))
    }

    /// `[WITH] (FORMAT csv, HEADER)`, or the older `[WITH] CSV HEADER DELIMITER AS ';'`.
    fn copy_options(&mut self) -> Result<CopyOptions> {
        self.word("with");
        let mut given = GivenOptions::default();
        if *self.peek() == Token::LParen {
            self.enclosed(|reader| reader.copy_option(&mut given))?;
        } else {
            while !self.at_end() {
                self.copy_option(&mut given)?;
            }
        }
        let format = given.format.unwrap_or(Format::Text);
        let (delimiter, null) = if format == Format::Csv { (b',', "") } else { (b'\t', "\\N") };
        let (delimiter, quote) = (given.delimiter.unwrap_or(delimiter), given.quote.unwrap_or(b'"'));
        if format != Format::Csv && given.quote.or(given.escape).is_some() {
            return Err(Error::new(Code::UNSUPPORTED, "COPY quote and escape are available only in CSV mode"));
        } else if delimiter == quote || matches!(delimiter, b'\n' | b'\r') {
            return Err(Error::new(Code::BAD_ARGUMENT, "COPY delimiter cannot be the quote or a line's end"));
        } else if format == Format::Text && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            // After a backslash, these mean something else.
            let message = format!("COPY delimiter cannot be \"{}\"", char::from(delimiter));
            return Err(Error::new(Code::BAD_ARGUMENT, message));
        }
        let null = given.null.unwrap_or_else(|| null.to_owned());
        Ok(CopyOptions { format, header: given.header, delimiter, null, quote, escape: given.escape.unwrap_or(quote) })
    }

    fn copy_option(&mut self, given: &mut GivenOptions) -> Result<()> {
        let option = self.name()?;
        self.word("as");
        match option.text.as_str() {
            "csv" => given.format = Some(Format::Csv),
            "format" => {
                given.format = Some(match self.option_word()?.as_str() {
                    "csv" => Format::Csv,
                    "text" => Format::Text,
                    "parquet" => Format::Parquet,
                    other => {
                        let error = Error::unsupported(format!("COPY format \"{other}\""));
                        return Err(error.with_hint("Use csv, text or parquet.").at(option.position));
                    }
                });
            }
            "header" => given.header = self.option_switch()?,
            // Files never change, so their rows are as good as frozen.
            "freeze" => drop(self.option_switch()?),
            "delimiter" => given.delimiter = Some(self.option_byte(&option)?),
            "quote" => given.quote = Some(self.option_byte(&option)?),
            "escape" => given.escape = Some(self.option_byte(&option)?),
            "null" => given.null = Some(self.string()?),
            "encoding" if matches!(self.option_word()?.as_str(), "utf8" | "utf-8") => {}
            other => return Err(Error::unsupported(format!("this use of COPY option \"{other}\"")).at(option.position)),
        }
        Ok(())
    }

    fn option_word(&mut self) -> Result<String> {
        let word = if matches!(self.peek(), Token::Word(_)) { self.name()?.text } else { self.string()? };
        Ok(word.to_lowercase())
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
    header: bool,
    delimiter: Option<u8>,
    null: Option<String>,
    quote: Option<u8>,
    escape: Option<u8>,
}
