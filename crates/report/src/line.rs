//! A line of the report.

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use tidewater_tables::{CENTS, Field};
use utoipa::ToSchema;

/// A cell or a group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Level {
    /// A group of cells.
    Group,
    /// One cell.
    Cell,
}

/// How a breach has changed since the night before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    /// It was no breach then.
    New,
    /// It was a breach then too.
    Continuing,
    /// It has ended, and every bank and filer that counted when it last showed counts now.
    Cured,
    /// It does not show, but its alert is suppressed, or a bank or filer that counted when it last
    /// showed does not count now, or this bank set rows aside, or an adapted job has changed.
    Unconfirmed,
    /// It does not show, but its limit is higher now.
    LimitRaised,
    /// It has left the catalogue.
    Removed,
    /// It does not show, but the catalogue gives the group other cells now.
    Regrouped,
}

/// Why a net is blank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Hidden {
    /// The session's disclosure level publishes no such net.
    NotDisclosed,
    /// Too few banks hold a position in it, or one of them dominates it. The result does not say which.
    FewHolders,
    /// It is new, or has a new cell, and too few banks have reviewed that.
    Unreviewed,
}

/// A group or a cell. Money is in cents. With `own`, it is as secret as a book.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The group, or the cell's group.
    pub group: String,
    /// The cell, unless the line is for the whole group.
    pub cell: Option<String>,
    /// Whether the net is beyond the limit.
    pub breach: bool,
    /// For a group, whether its Herfindahl index is above a quarter.
    pub concentrated: Option<bool>,
    /// Absent if there was no night before, no breach on either, or no alert to compare with.
    pub change: Option<Change>,
    /// The limit, unless the program compares the net with something else.
    pub limit: Option<i128>,
    /// This bank's position, if it is known.
    pub own: Option<i128>,
    /// The net of all counted banks.
    pub net: Result<i128, Hidden>,
}

/// Puts lines in [their usual order](Line::rank).
pub fn sort_lines(lines: &mut [Line]) {
    lines.sort_by_key(Line::rank);
}

impl Level {
    /// How the report spells it, which is also the name of its axis.
    pub fn word(self) -> &'static str {
        if self == Self::Cell { "cell" } else { "group" }
    }
}

impl Change {
    /// How the report spells it.
    pub fn word(self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Continuing => "continuing",
            Self::Cured => "cured",
            Self::Unconfirmed => "unconfirmed",
            Self::LimitRaised => "limit-raised",
            Self::Removed => "removed",
            Self::Regrouped => "regrouped",
        }
    }
}

impl Hidden {
    /// How the report spells it.
    pub fn word(self) -> &'static str {
        match self {
            Self::NotDisclosed => "not-disclosed",
            Self::FewHolders => "few-holders",
            Self::Unreviewed => "unreviewed",
        }
    }
}

impl Line {
    /// The names of its [`fields`](Self::fields).
    pub const HEADER: [&str; 12] = [
        "level",
        "group",
        "cell",
        "breach",
        "change",
        "concentrated",
        "limit",
        "own",
        "use_percent",
        "net",
        "share_percent",
        "net_hidden",
    ];

    /// The line as a row of a file.
    pub fn fields(&self) -> [Field<'_>; 12] {
        let number =
            |value: Option<i128>, scale| value.map_or(Field::Blank, |v| Field::Number(v, scale));
        [
            Field::Text(self.level().word()),
            Field::Text(&self.group),
            self.cell.as_deref().map_or(Field::Blank, Field::Text),
            number(Some(self.breach.into()), 0),
            self.change.map_or(Field::Blank, |change| Field::Text(change.word())),
            number(self.concentrated.map(Into::into), 0),
            number(self.limit, CENTS),
            number(self.own, CENTS),
            number(self.limit_use(), 1),
            number(self.net.ok(), CENTS),
            number(self.share(), 1),
            self.net.err().map_or(Field::Blank, |why| Field::Text(why.word())),
        ]
    }

    /// What it sorts by. Breaches come first, and within each level those in which this bank's position is largest.
    pub fn rank(&self) -> impl Ord + use<> {
        let size = self.own.map(i128::unsigned_abs);
        // `false` sorts first: breaches, and then what has just stopped being one.
        (!self.breach, self.change.is_none(), self.level(), Reverse(size))
    }

    /// The name of its cell, or else of its group.
    pub fn label(&self) -> &str {
        self.cell.as_ref().unwrap_or(&self.group)
    }

    /// Whether it is for a cell or a group.
    pub fn level(&self) -> Level {
        if self.cell.is_some() { Level::Cell } else { Level::Group }
    }

    /// A warning as a row under the same header.
    pub fn warning<'a>(kind: &'a str, text: &'a str) -> [Field<'a>; Self::HEADER.len()] {
        let mut fields = [Field::Blank; Self::HEADER.len()];
        fields[..3].copy_from_slice(&["warning", kind, text].map(Field::Text));
        fields
    }

    /// The size of this bank's position against the limit, in tenths of a per cent.
    pub fn limit_use(&self) -> Option<i128> {
        per_mille(self.own?.checked_abs()?, self.limit?)
    }

    /// This bank's position against the net, in tenths of a per cent. It is negative if it offsets.
    pub fn share(&self) -> Option<i128> {
        per_mille(self.own?, self.net.ok()?)
    }
}

/// Rounded to the nearest, and a half away from zero.
fn per_mille(part: i128, whole: i128) -> Option<i128> {
    // Division drops the fraction towards zero. So take it in halves, and let an odd half count as
    // a whole.
    let doubled = part.checked_mul(2000)?.checked_div(whole)?;
    Some((doubled + doubled.signum()) / 2)
}
