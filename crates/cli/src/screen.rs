//! The one look of all output: tables, numbers, times, progress and questions.
//!
//! Answers go to standard output, and everything else to standard error, so that answers can be piped.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use comfy_table::{Attribute, Cell, CellAlignment, Color, ContentArrangement, Table, presets};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use serde_json::Value;

/// Whether output is for scripts or for people.
#[derive(Clone, Copy)]
pub(crate) struct Screen {
    pub(crate) json: bool,
}

impl Screen {
    /// Prints an answer as it came, or as `render` puts it for people.
    pub(crate) fn show(self, answer: &Value, render: impl FnOnce(&Value) -> String) -> Result<()> {
        if self.json {
            return self.print(answer);
        }
        self.print(render(answer))?;
        if !rows(&answer["missing"]).is_empty() {
            eprintln!("This leaves out {}, which did not answer.", text(&answer["missing"]));
        }
        Ok(())
    }

    /// Unlike `println!`, this does not panic when the reader has gone.
    pub(crate) fn print(self, line: impl Display) -> Result<()> {
        Ok(writeln!(io::stdout(), "{}", finish_escaping(&line.to_string()))?)
    }

    /// For work of unknown length. Like a bar, it shows only on a terminal, and vanishes when dropped.
    pub(crate) fn spinner(self, message: String) -> ProgressBar {
        self.progress(None, "{spinner} {msg} ({elapsed})").with_message(message)
    }

    pub(crate) fn progress(self, length: Option<u64>, template: &str) -> ProgressBar {
        let bar = if self.json { ProgressBar::hidden() } else { ProgressBar::no_length() };
        length.inspect(|length| bar.set_length(*length));
        bar.set_style(ProgressStyle::with_template(template).expect("the templates are well formed"));
        bar.enable_steady_tick(Duration::from_millis(100));
        bar
    }

    /// Asks before something that can't be undone.
    pub(crate) fn confirm(self, warning: &str) -> Result<()> {
        if !self.can_ask() {
            bail!("{warning} Add --yes to go on.");
        }
        eprint!("{warning}\nGo on? [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "nothing was changed");
        Ok(())
    }

    fn can_ask(self) -> bool {
        !self.json && io::stdin().is_terminal()
    }
}

/// A column's title, the field that it shows, and how.
pub(crate) struct Column(pub(crate) &'static str, pub(crate) &'static str, pub(crate) Form);

#[derive(Clone, Copy)]
pub(crate) enum Form {
    Text,
    /// Coloured by how well it is.
    State,
    Count,
    /// A count that may be well under one.
    Rate,
    Percent,
    /// In percent of one core.
    Cores,
    Bytes,
    Milliseconds,
    /// A Unix time in ms.
    Ago,
}

/// One row for each object.
pub(crate) fn table(objects: &[Value], columns: &[Column], if_empty: &str) -> String {
    if objects.is_empty() {
        return if_empty.into();
    }
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_content_arrangement(ContentArrangement::Dynamic).style_text_only();
    if !console::colors_enabled() {
        table.force_no_tty();
    }
    table.set_header(columns.iter().map(|Column(title, ..)| Cell::new(title).add_attribute(Attribute::Bold)));
    for object in objects {
        table.add_row(columns.iter().map(|Column(_, field, form)| cell(&object[field], *form)));
    }
    for (column, Column(.., form)) in table.column_iter_mut().zip(columns) {
        column.set_padding((0, 2));
        if !matches!(form, Form::Text | Form::State) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

fn cell(value: &Value, form: Form) -> Cell {
    match (form, value.as_f64()) {
        (Form::State, _) => Cell::new(text(value)).fg(match value.as_str() {
            Some("up" | "serving") => Color::Green,
            Some("down" | "unavailable" | "no quorum" | "full") => Color::Red,
            _ => Color::Yellow,
        }),
        (Form::Text, _) | (_, None) => Cell::new(text(value)),
        (Form::Rate, Some(rate)) if 0.0 < rate && rate < 10.0 => Cell::new(format!("{rate:.1}")),
        (Form::Cores, Some(cores)) => Cell::new(format!("{:.1}%", cores * 100.0)),
        (Form::Count | Form::Rate, Some(number)) => Cell::new(count(number)),
        (Form::Percent, Some(share)) => Cell::new(format!("{:.0}%", share * 100.0)),
        (Form::Bytes, Some(bytes)) => Cell::new(HumanBytes(bytes as u64)),
        (Form::Milliseconds, Some(ms)) if 0.0 < ms && ms < 0.1 => Cell::new(format!("{:.1} µs", ms * 1e3)),
        (Form::Milliseconds, Some(ms)) => Cell::new(format!("{ms:.1} ms")),
        (Form::Ago, Some(unix_ms)) => {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let age = Duration::from_secs(now.as_secs().saturating_sub(unix_ms as u64 / 1000));
            Cell::new(format!("{} ago", loom_durations::show(age)))
        }
    }
}

pub(crate) fn count(number: f64) -> HumanCount {
    HumanCount(number.round() as u64)
}

/// A value as people write it: no quotes, and commas between the items of a list.
pub(crate) fn text(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::String(text) => escape(text, char::is_control),
        Value::Array(items) => items.iter().map(text).collect::<Vec<_>>().join(", "),
        other => finish_escaping(&other.to_string()),
    }
}

/// Text of several lines that may quote a player, without anything that a terminal would obey.
pub(crate) fn paragraph(text: &str) -> String {
    escape(text, |character| character.is_control() && character != '\n')
}

/// Escapes the control characters that JSON leaves as they are. JSON keeps its meaning, and a table its colours.
pub(crate) fn finish_escaping(text: &str) -> String {
    escape(text, |character| character.is_control() && character > ' ')
}

/// Writes the characters that `is_unsafe` picks as JSON would. Any player can get text of its own into an answer.
fn escape(text: &str, is_unsafe: impl Fn(char) -> bool) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe(character) {
            escaped += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// The items of a list, or none if a node left the list out.
pub(crate) fn rows(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

pub(crate) fn fields(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const HOSTILE: &str = "é\x1b]52;c;eA==\x07\r\u{9b}2J\x7f";

    #[test]
    fn a_players_text_reaches_the_terminal_without_control_characters() {
        for value in [json!(HOSTILE), json!([HOSTILE, "forged\nline"]), json!({HOSTILE: HOSTILE})] {
            assert!(!text(&value).contains(char::is_control), "{value}");
        }
        assert!(!paragraph(HOSTILE).contains(char::is_control));
        let printed = finish_escaping(&json!(HOSTILE).to_string());
        assert!(!printed.contains(char::is_control));
        assert_eq!(serde_json::from_str::<Value>(&printed).unwrap(), HOSTILE);
    }
}
