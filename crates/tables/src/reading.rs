//! How a file is to be read. The command line, the API and Python all take these options.

use crate::{DateOrder, DecimalMark, Rounding, sheet::fold};
use serde::{Deserialize, Deserializer, Serialize, de::IntoDeserializer};
use std::{collections::BTreeMap, fmt, str::FromStr};
use utoipa::ToSchema;

/// The options for reading a file. By default nothing is renamed, left out, rounded or guessed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    /// The decimal mark. Only a file whose numbers do not show it needs this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decimal: Option<DecimalMark>,
    /// The order of day, month and year in a date such as `01/02/2030`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date_order: Option<DateOrder>,
    /// Takes a column from another, as in `{"amount": "AmountUSD"}`. `A+B` joins two with `/`, and
    /// `A-B` is the difference of two amounts.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, String>,
    /// Keeps only the rows that have these values in these columns. `{date}` is the night's date.
    #[serde(default, rename = "where", skip_serializing_if = "BTreeMap::is_empty")]
    pub filters: BTreeMap<String, String>,
    /// Columns that have no bearing on the sums. `""` stands for those without a name.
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
    /// The currency's sign or code that amounts may carry, such as `$`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub symbol: Option<String>,
    /// What becomes of the lines after the table's last row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub footer: Option<Footer>,
    /// Whether a row that says `Total`, or is the sum of its neighbours, may be a total.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subtotals: Option<Subtotals>,
    /// Whether two fields such as `1,234` may be one number that lacks its quotes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub splits: Option<Splits>,
    /// For a book, reverses the sign of the rows with these values, as in `{"side": ["Short"]}`.
    #[serde(default, deserialize_with = "lists", skip_serializing_if = "BTreeMap::is_empty")]
    pub negate: BTreeMap<String, Vec<String>>,
    /// The other values that this column may have.
    #[serde(default, deserialize_with = "lists", skip_serializing_if = "BTreeMap::is_empty")]
    pub keep_sign: BTreeMap<String, Vec<String>>,
    /// For a book, the value that every row must have in these columns, as in `{"ccy": "USD"}`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub constant: BTreeMap<String, String>,
    /// For a book, the column in which every row must have the night's date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<String>,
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
    /// What its gross must be, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expect_gross: Option<String>,
    /// The book's date, as in `2030-01-31`, if it is not the one in the session's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expect_date: Option<String>,
    /// Takes the book although its gross is outside its layout's range.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unusual: bool,
    /// The text of the book's layout, in place of the standing order's. The other options override it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout: Option<String>,
}

/// A single value stands for a list of one.
fn lists<'a, D: Deserializer<'a>>(from: D) -> Result<BTreeMap<String, Vec<String>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a value or a list of values")]
    enum Given {
        One(String),
        Many(Vec<String>),
    }
    let given = BTreeMap::<String, Given>::deserialize(from)?.into_iter();
    let list = |(name, given)| match given {
        Given::One(value) => (name, vec![value]),
        Given::Many(values) => (name, values),
    };
    Ok(given.map(list).collect())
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

/// What becomes of the lines after a table's last row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Footer {
    /// They are refused, but for prose below a blank line.
    Refuse,
    /// They are passed over, and the totals say how many.
    Skip,
}

/// What a row means that says `Total` or `All` beside other rows of its entry, or is their sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Subtotals {
    /// It would count twice, so the file is refused.
    Refuse,
    /// The file has no totals, so it is a row like any other.
    None,
}

/// What two fields such as `1,234` mean, if the second is unlike the rest of its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Splits {
    /// They may be one number, so the file is refused.
    Refuse,
    /// The file has no such numbers, so they are two.
    None,
}

/// Spells these options' values as JSON does.
macro_rules! spelled {
    ($($kind:ty),*) => {$(
        impl std::fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(f)
            }
        }

        impl FromStr for $kind {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let read: Result<_, serde::de::value::Error> = Self::deserialize(text.into_deserializer());
                read.map_err(|error| error.to_string().replace("variant", "value"))
            }
        }
    )*};
}
spelled!(Unknown, Footer, Subtotals, Splits, DateOrder, DecimalMark, Rounding, crate::Controls);

impl Reading {
    /// The options that may be repeated.
    pub const LISTS: [&str; 6] = ["column", "where", "constant", "negate", "keep-sign", "ignore"];

    /// Sets an option as a command line or a query spells it, such as `where` to `desk=rates`.
    pub fn set(&mut self, option: &str, value: &str) -> Result<(), String> {
        let split = |example: &str| {
            let pair =
                value.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned()));
            pair.ok_or_else(|| format!("`{option}` takes a value like {example}"))
        };
        let pair = |pairs: &mut BTreeMap<String, String>, example: &str| {
            let (name, value) = split(example)?;
            let twice = format!("`{option}` names {name:?} twice");
            pairs.insert(name, value).map_or(Ok(()), |_| Err(twice))
        };
        let list = |lists: &mut BTreeMap<String, Vec<String>>, example: &str| {
            split(example).map(|(name, value)| lists.entry(name).or_default().push(value))
        };
        let flag = || value.parse().map_err(|_| format!("`{option}` is true or false"));
        let text = Some(value.to_owned());
        match &*option.replace('-', "_") {
            "decimal" => self.decimal = Some(value.parse()?),
            "date_order" => self.date_order = Some(value.parse()?),
            "column" => pair(&mut self.columns, "amount=AmountUSD")?,
            "where" => pair(&mut self.filters, "as_of=2030-01-31")?,
            "ignore" => self.ignore.extend(text),
            "round" => self.round = Some(value.parse()?),
            "encoding" => self.encoding = text,
            "sheet" => self.sheet = text,
            "symbol" => self.symbol = text,
            "footer" => self.footer = Some(value.parse()?),
            "subtotals" => self.subtotals = Some(value.parse()?),
            "splits" => self.splits = Some(value.parse()?),
            "negate" => list(&mut self.negate, "side=Short")?,
            "keep_sign" => list(&mut self.keep_sign, "side=Long")?,
            "constant" => pair(&mut self.constant, "currency=USD")?,
            "date" => self.date = text,
            "unknown" => self.unknown = Some(value.parse()?),
            "rejects" => self.rejects = flag()?,
            "unusual" => self.unusual = flag()?,
            "expect_rows" => {
                self.expect_rows = Some(value.parse().map_err(|_| "`expect_rows` is a count")?);
            }
            "expect_net" => self.expect_net = text,
            "expect_gross" => self.expect_gross = text,
            "expect_date" => self.expect_date = text,
            "layout" => self.layout = text,
            _ => return Err(format!("there is no option {option:?}")),
        }
        Ok(())
    }

    /// The arguments with which [`Reading::set`] makes these options.
    pub fn options(&self) -> Vec<(&'static str, String)> {
        let mut all = self.lasting();
        all.extend(self.nightly());
        all
    }

    /// The options that hold for every night, and so may be in a layout.
    pub(crate) fn lasting(&self) -> Vec<(&'static str, String)> {
        let pair = |option| move |(name, value)| (option, format!("{name}={value}"));
        let sides = [("negate", &self.negate), ("keep-sign", &self.keep_sign)].into_iter();
        let sides = sides.flat_map(|(option, lists)| {
            let pairs = lists.iter().flat_map(|(name, all)| all.iter().map(move |it| (name, it)));
            pairs.map(pair(option))
        });
        (spelled("encoding", &self.encoding).into_iter())
            .chain(spelled("sheet", &self.sheet))
            .chain(spelled("decimal", &self.decimal))
            .chain(spelled("date-order", &self.date_order))
            .chain(spelled("symbol", &self.symbol))
            .chain(spelled("round", &self.round))
            .chain(spelled("footer", &self.footer))
            .chain(spelled("subtotals", &self.subtotals))
            .chain(spelled("splits", &self.splits))
            .chain(spelled("unknown", &self.unknown))
            .chain(self.columns.iter().map(pair("column")))
            .chain(self.filters.iter().map(pair("where")))
            .chain(spelled("date", &self.date))
            .chain(self.constant.iter().map(pair("constant")))
            .chain(sides)
            .chain(self.ignore.iter().map(|column| ("ignore", column.clone())))
            .collect()
    }

    /// The options that are for one night's book alone.
    pub(crate) fn nightly(&self) -> impl Iterator<Item = (&'static str, String)> {
        (spelled("rejects", &self.rejects.then_some(true)).into_iter())
            .chain(spelled("unusual", &self.unusual.then_some(true)))
            .chain(spelled("expect_rows", &self.expect_rows))
            .chain(spelled("expect_net", &self.expect_net))
            .chain(spelled("expect_gross", &self.expect_gross))
            .chain(spelled("expect_date", &self.expect_date))
            .chain(spelled("layout", &self.layout))
    }

    /// Fills in what these options leave open from a layout's.
    pub(crate) fn inherit(&mut self, saved: &Self) {
        fn fill<T: Clone>(own: &mut BTreeMap<String, T>, saved: &BTreeMap<String, T>) {
            let given: Vec<_> = own.keys().cloned().collect();
            for (name, value) in saved {
                // A layout may name both `d` and `D`.
                let overrides = |key: &String| {
                    key == name || (fold(key) == fold(name) && !saved.contains_key(key))
                };
                if !given.iter().any(overrides) {
                    own.insert(name.clone(), value.clone());
                }
            }
        }
        // Beside a filter, `ignore` drops the rows that it cannot place. Only one author can mean that.
        let read = self.columns.values().flat_map(|it| it.split(['+', '-']).chain([&**it]));
        let roles: Vec<_> =
            self.named_columns().map(|(_, name)| name).chain(read).map(fold).collect();
        // Beside `negate` it says that negative amounts are reversals, and alone that they have their signs.
        let has = |negate: &BTreeMap<String, _>, name: &str| {
            negate.keys().any(|it| fold(it) == fold(name))
        };
        self.ignore.retain(|it| has(&self.negate, it) || !has(&saved.negate, it));
        self.ignore.extend(saved.ignore.iter().filter(|it| !roles.contains(&fold(it))).cloned());
        fill(&mut self.columns, &saved.columns);
        fill(&mut self.filters, &saved.filters);
        fill(&mut self.constant, &saved.constant);
        fill(&mut self.negate, &saved.negate);
        fill(&mut self.keep_sign, &saved.keep_sign);
        self.decimal = self.decimal.or(saved.decimal);
        self.date_order = self.date_order.or(saved.date_order);
        self.round = self.round.or(saved.round);
        self.footer = self.footer.or(saved.footer);
        self.subtotals = self.subtotals.or(saved.subtotals);
        self.splits = self.splits.or(saved.splits);
        self.unknown = self.unknown.or(saved.unknown);
        self.encoding = self.encoding.take().or(saved.encoding.clone());
        self.sheet = self.sheet.take().or(saved.sheet.clone());
        self.symbol = self.symbol.take().or(saved.symbol.clone());
        self.date = self.date.take().or(saved.date.clone());
    }

    /// The columns that a table must have for these options to do anything, each with its option.
    pub(crate) fn named_columns(&self) -> impl Iterator<Item = (&'static str, &str)> {
        (self.filters.keys().map(|name| ("where", &**name)))
            .chain(self.negate.keys().map(|name| ("negate", &**name)))
            .chain(self.keep_sign.keys().map(|name| ("keep-sign", &**name)))
            .chain(self.constant.keys().map(|name| ("constant", &**name)))
            .chain(self.date.iter().map(|name| ("date", &**name)))
    }

    /// One of its options that mean nothing for public data.
    pub(crate) fn option_for_a_book(&self) -> Option<&'static str> {
        let named = self.named_columns().map(|(option, _)| option).find(|it| *it != "where");
        named.or(self.unknown.map(|_| "unknown")).or(self.nightly().next().map(|(it, _)| it))
    }

    /// Removes what the option `column` says of these columns, and gives that.
    pub fn take_columns(&mut self, names: &[String]) -> Vec<(String, String)> {
        self.columns
            .extract_if(.., |own, _| names.iter().any(|name| fold(name) == fold(own)))
            .collect()
    }

    /// Whether the options state any control total.
    pub fn has_totals(&self) -> bool {
        self.expect_rows.is_some() || self.expect_net.is_some() || self.expect_gross.is_some()
    }
}

fn spelled(option: &'static str, value: &Option<impl ToString>) -> Option<(&'static str, String)> {
    value.as_ref().map(|value| (option, value.to_string()))
}
