//! `COPY`.

use exact::{Code, Error, Result};
use sqlparser::tokenizer::Token;

use super::Reader;
use super::definition::created_name;
use super::table::select_from;
use crate::alteration::Storage;
use crate::{Command, CopyFrom, CopyOptions, CopyTo, Format, Name, Reload, Role, Select};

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
        let position = self.position();
        let mut given = self.copy_options()?;
        let (reload, infers) = (std::mem::take(&mut given.reload), std::mem::take(&mut given.infers));
        let options = given.completed()?;
        if path.is_none() && infers {
            return Err(Error::unsupported("INFER from STDIN").with_hint("Name a file or a folder.").at(position));
        } else if path.is_some() && options.format == Format::Binary {
            return Err(Error::unsupported("the binary format from a file")
                .with_hint("Use psql's \\copy.")
                .at(position));
        } else if path.is_none() && options.format == Format::Parquet {
            let hint = "Name a file or a folder: COPY … FROM 'path' (FORMAT parquet).";
            return Err(Error::unsupported("Parquet from STDIN").with_hint(hint).at(position));
        }
        if let Some(mention) = self.mentions.iter_mut().flatten().last().filter(|_| infers) {
            mention.role = Role::Created;
        }
        let inferred = infers.then(|| self.storage(Storage::default())).transpose()?;
        let table = if infers { created_name(&table)? } else { Name::of_relation(&table) };
        Ok(Command::CopyFrom(CopyFrom { table, columns, path, options, reload, inferred }))
    }

    fn copy_to(&mut self, what_if: Option<crate::WhatIf>, select: Select) -> Result<Command> {
        self.expect_word("to")?;
        let position = self.position();
        if self.at_word("program") {
            return Err(Error::unsupported("COPY TO PROGRAM").at(position));
        }
        let path = if self.word("stdout") { None } else { Some(self.string()?) };
        let options = self.copy_options()?.completed()?;
        if path.is_none() && options.format == Format::Parquet {
            let hint = "Name a file: COPY … TO 'path' (FORMAT parquet).";
            return Err(Error::unsupported("Parquet to STDOUT").with_hint(hint).at(position));
        }
        Ok(Command::CopyTo(CopyTo { what_if, select, path, options }))
    }

    /// `[WITH] (FORMAT csv, HEADER)`, or the older `[WITH] CSV HEADER DELIMITER AS ';'`.
    fn copy_options(&mut self) -> Result<GivenOptions> {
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

    fn copy_option(&mut self, given: &mut GivenOptions) -> Result<()> {
        let option = self.name()?;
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
                    other => {
                        let error = Error::unsupported(format!("COPY format \"{other}\""));
                        return Err(error.with_hint("Use csv, text, binary or parquet.").at(option.position));
                    }
                });
            }
            "header" => given.header = self.option_switch()?,
            "infer" => given.infers = self.option_switch()?,
            "force" | "ignore_changed" => {
                let reload = if option.text == "force" { Reload::All } else { Reload::NewIgnoringChanged };
                given.reload = if self.option_switch()? { reload } else { given.reload };
            }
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
    reload: Reload,
    infers: bool,
}

impl GivenOptions {
    /// With the format's defaults.
    fn completed(self) -> Result<CopyOptions> {
        if self.infers || self.reload != Reload::New {
            return Err(Error::new(
                Code::UNSUPPORTED,
                "INFER, FORCE and IGNORE_CHANGED are available only in COPY FROM",
            ));
        }
        let format = self.format.unwrap_or(Format::Text);
        let (delimiter, null) = if format == Format::Csv { (b',', "") } else { (b'\t', "\\N") };
        let (delimiter, quote) = (self.delimiter.unwrap_or(delimiter), self.quote.unwrap_or(b'"'));
        if format != Format::Csv && self.quote.or(self.escape).is_some() {
            return Err(Error::new(Code::UNSUPPORTED, "COPY quote and escape are available only in CSV mode"));
        } else if delimiter == quote || matches!(delimiter, b'\n' | b'\r') {
            return Err(Error::new(Code::BAD_ARGUMENT, "COPY delimiter cannot be the quote or a line's end"));
        }
        let null = self.null.unwrap_or_else(|| null.to_owned());
        Ok(CopyOptions { format, header: self.header, delimiter, null, quote, escape: self.escape.unwrap_or(quote) })
    }
}
