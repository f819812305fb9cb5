//! The control totals that a sender states, as options or as a file's last line.

use crate::{DecimalMark, Reading, decimal, sheet::SEPARATORS};
use ethnum::I256;
use jiff::civil::Date;

/// What some rows come to. The gross is that of their entries.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sums {
    pub rows: u64,
    pub net: I256,
    pub gross: I256,
}

/// What they should come to.
#[derive(Clone, Default)]
pub(crate) struct Control {
    pub rows: Option<u64>,
    pub net: Option<String>,
    gross: Option<String>,
    pub date: Option<Date>,
}

impl Control {
    pub fn of(reading: &Reading) -> Self {
        let (net, gross) = (reading.expect_net.clone(), reading.expect_gross.clone());
        Self { rows: reading.expect_rows, net, gross, date: None }
    }

    /// Reads a line such as `rows=3,net=1227.50,gross=1241.50,date=2030-01-31`, if it starts so.
    pub fn parse(line: &str) -> Option<Result<Self, String>> {
        let parts = |c: char| {
            c.is_whitespace() || "\"#".contains(c) || SEPARATORS.map(char::from).contains(&c)
        };
        let mut pairs = line.split(parts).filter(|pair| !pair.is_empty()).peekable();
        pairs.peek().filter(|first| first.starts_with("rows="))?;
        let mut control = Self::default();
        let is_sound = pairs.all(|pair| match pair.split_once('=') {
            Some(("rows", rows)) => rows.parse().is_ok_and(|it| control.rows.replace(it).is_none()),
            Some(("date", day)) => day.parse().is_ok_and(|it| control.date.replace(it).is_none()),
            Some(("net", net)) => control.net.replace(net.into()).is_none(),
            Some(("gross", gross)) => control.gross.replace(gross.into()).is_none(),
            _ => false,
        });
        let cause =
            "a line of control totals is like rows=3,net=1227.50,gross=1241.50,date=2030-01-31";
        Some(if is_sound { Ok(control) } else { Err(cause.into()) })
    }

    /// Compares them. A ledger counts the rows that are set aside and `check` lists them apart, so
    /// both ways to count them are accepted. `prefix` is what the totals' names begin with.
    pub fn check(&self, read: Sums, aside: Sums, scale: u32, prefix: &str) -> Result<(), String> {
        let units = |name: &str, text: &Option<String>| {
            let parse = |text: &String| decimal::parse(text.trim(), DecimalMark::Point, scale);
            text.as_ref().map(parse).transpose().map_err(|_| {
                format!(
                    "{prefix}{name} takes a number with a decimal point and up to {scale} places"
                )
            })
        };
        let (net, gross) = (units("net", &self.net)?, units("gross", &self.gross)?);
        let differences = |aside: Sums| -> Vec<_> {
            let all = [
                ("rows", self.rows.is_some_and(|it| it != read.rows + aside.rows)),
                ("net", net.is_some_and(|it| it != read.net + aside.net)),
                ("gross", gross.is_some_and(|it| it != read.gross + aside.gross)),
            ];
            all.iter().filter(|it| it.1).map(|(name, _)| format!("{prefix}{name}")).collect()
        };
        let found = [Sums::default(), aside].map(differences).into_iter().min_by_key(Vec::len);
        match found.filter(|names| !names.is_empty()) {
            None => Ok(()),
            Some(names) => Err(format!(
                "its totals differ from {}; the export may be cut short, or have rows that count \
                 twice. Without them, `check` shows its totals",
                names.join(" and ")
            )),
        }
    }
}
