//! How a file is to be read. The command line, the API and Python all take these options.

use crate::{DecimalMark, Rounding};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, str::FromStr};
use utoipa::ToSchema;

/// The options for reading a file. By default nothing is renamed, left out, rounded or guessed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    /// The decimal mark. Only a file whose numbers do not show it needs this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decimal: Option<DecimalMark>,
    /// Takes a column from another, as in `{"amount": "AmountUSD"}`. `A+B` joins two with `/`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, String>,
    /// Keeps only the rows that have these values in these columns.
    #[serde(default, rename = "where", skip_serializing_if = "BTreeMap::is_empty")]
    pub filters: BTreeMap<String, String>,
    /// Columns that make no file doubtful, although they look like currencies, dates, sides or a table.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignore: Vec<String>,
    /// Allows exponents and extra places. Each entry is rounded once, after its rows are added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round: Option<Rounding>,
    /// The encoding, such as `windows-1252`, unless it is UTF-8 or has a byte-order mark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<String>,
    /// The sheet of a workbook, if several have the columns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sheet: Option<String>,
    /// For a book, reverses the sign of the rows with this value, as in `{"side": "Short"}`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub negate: BTreeMap<String, String>,
    /// For a book, what becomes of a row whose cell the catalogue lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown: Option<Unknown>,
    /// Whether to give back the rows that are set aside.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rejects: bool,
    /// How many rows the whole book must have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expect_rows: Option<u64>,
    /// What the whole book's net must be, with a decimal point.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expect_net: Option<String>,
    /// Lets a node take the book although it is very unlike the bank's last counted one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unusual: bool,
}

/// What becomes of a book's row whose cell the catalogue lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Unknown {
    /// The book is refused.
    Refuse,
    /// The row is left out, and the totals say so.
    SetAside,
}

impl fmt::Display for Unknown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Refuse { "refuse" } else { "set-aside" })
    }
}

impl FromStr for Unknown {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut ways = [Self::Refuse, Self::SetAside].into_iter();
        ways.find(|way| way.to_string() == text).ok_or("`unknown` is refuse or set-aside")
    }
}

impl Reading {
    /// Sets an option as a command line or a query spells it, such as `where` to `desk=rates`.
    pub fn set(&mut self, option: &str, value: &str) -> Result<(), String> {
        let pair = |pairs: &mut BTreeMap<String, String>, example: &str| {
            let (name, value) = (value.split_once('=').filter(|(name, _)| !name.is_empty()))
                .ok_or_else(|| format!("`{option}` takes a value like {example}"))?;
            let earlier = pairs.insert(name.to_owned(), value.to_owned());
            match earlier {
                Some(_) => Err(format!("`{option}` names {name:?} twice")),
                None => Ok(()),
            }
        };
        match option {
            "decimal" => self.decimal = Some(value.parse()?),
            "column" => pair(&mut self.columns, "amount=AmountUSD")?,
            "where" => pair(&mut self.filters, "as_of=2030-01-31")?,
            "ignore" => self.ignore.push(value.to_owned()),
            "round" => self.round = Some(value.parse()?),
            "encoding" => self.encoding = Some(value.to_owned()),
            "sheet" => self.sheet = Some(value.to_owned()),
            "negate" => pair(&mut self.negate, "side=Short")?,
            "unknown" => self.unknown = Some(value.parse()?),
            "rejects" => self.rejects = value.parse().map_err(|_| "`rejects` is true or false")?,
            "unusual" => self.unusual = value.parse().map_err(|_| "`unusual` is true or false")?,
            "expect_rows" | "expect-rows" => {
                self.expect_rows = Some(value.parse().map_err(|_| "`expect_rows` is a count")?);
            }
            "expect_net" | "expect-net" => self.expect_net = Some(value.to_owned()),
            _ => return Err(format!("there is no option {option:?}")),
        }
        Ok(())
    }

    /// The arguments with which [`Reading::set`] makes these options.
    pub fn options(&self) -> Vec<(&'static str, String)> {
        let pair = |(name, value)| format!("{name}={value}");
        (self.decimal.iter().map(|mark| ("decimal", mark.to_string())))
            .chain(self.columns.iter().map(|column| ("column", pair(column))))
            .chain(self.filters.iter().map(|filter| ("where", pair(filter))))
            .chain(self.ignore.iter().map(|column| ("ignore", column.clone())))
            .chain(self.round.iter().map(|rounding| ("round", rounding.to_string())))
            .chain(self.encoding.iter().map(|name| ("encoding", name.clone())))
            .chain(self.sheet.iter().map(|name| ("sheet", name.clone())))
            .chain(self.negate.iter().map(|side| ("negate", pair(side))))
            .chain(self.unknown.iter().map(|way| ("unknown", way.to_string())))
            .chain(self.rejects.then(|| ("rejects", "true".into())))
            .chain(self.unusual.then(|| ("unusual", "true".into())))
            .chain(self.expect_rows.iter().map(|rows| ("expect_rows", rows.to_string())))
            .chain(self.expect_net.iter().map(|net| ("expect_net", net.clone())))
            .collect()
    }

    /// The columns that a table must have for these options to do anything, each with its option.
    pub(crate) fn named_columns(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let filters = self.filters.keys().map(|name| ("where", name.as_str()));
        filters.chain(self.negate.keys().map(|name| ("negate", name.as_str())))
    }

    /// Whether it has an option that means nothing for public data.
    pub(crate) fn is_for_a_book(&self) -> bool {
        let has_totals = self.expect_rows.is_some() || self.expect_net.is_some();
        has_totals
            || self.unusual
            || !self.negate.is_empty()
            || self.unknown.is_some()
            || self.rejects
    }
}
