//! An outcome as tables.

use crate::{Field, Grid, Labels, Readers, Register, make_folder, save, to_csv};
use serde::{Serialize, Serializer, ser::SerializeStruct};
use std::{borrow::Cow, collections::BTreeMap, io, path::Path};
use tidewater_program::{Job, Outcome, Output, Status, declarations, kept, keys};

/// One table of a result. It borrows the result, and costs nothing until it is written.
///
/// In JSON it is `{"labels": [...], "rows": [{...}]}`, where `labels` names the columns of text.
/// The others hold exact decimals as strings, or null where a value is suppressed.
pub struct Table<'a> {
    /// The file's name without `.csv`, such as `cells`.
    pub name: String,
    /// Whether it holds a private output, so that banks see it differently.
    pub private: bool,
    /// Each axis's name and labels.
    axes: Vec<(&'a str, Axis<'a>)>,
    columns: Vec<ResultColumn<'a>>,
    /// The bank whose rows are shown even if they are blank.
    owner: Option<usize>,
}

enum Axis<'a> {
    Listed(Cow<'a, [String]>),
    /// An axis without labels, by its length. As strings, its labels would take more memory than
    /// the values.
    Numbered(usize),
    /// A secret axis of this length. Once it is labelled, it has the table's positions in order, and the key at each.
    Secret(usize, Option<(Vec<usize>, BTreeMap<usize, String>)>),
}

/// The heading of a secret axis without its keys. Under its own name, its positions could pass for those.
const POSITION: &str = "secret position";

/// Whether a table's CSV has a secret axis without its keys.
pub fn lacks_keys(csv: &[u8]) -> bool {
    csv::Reader::from_reader(csv).headers().is_ok_and(|names| names.iter().any(|it| it == POSITION))
}

impl Axis<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Listed(labels) => labels.len(),
            Self::Numbered(len) | Self::Secret(len, _) => *len,
        }
    }

    /// The label at a place on this axis, for the row at a position in its table.
    fn label(&self, at: usize, position: usize) -> Field<'_> {
        match self {
            Self::Listed(labels) => Field::Text(&labels[at]),
            Self::Numbered(_) | Self::Secret(_, None) => Field::Position(at),
            Self::Secret(_, Some((_, keys))) => {
                Field::Text(keys.get(&position).map_or("", |it| it))
            }
        }
    }
}

enum ResultColumn<'a> {
    Statuses(Cow<'a, [Status]>),
    /// Blank for want of a night.
    Earlier(Vec<Option<Status>>),
    Numbers(&'a Output),
}

/// The tables of an outcome: `contributors`, any `filers`, then one for each prefix of the outputs' names.
///
/// `banks` are the members' names. Rows that hold only other banks' private outputs are left out.
pub fn tabulate<'a>(job: &'a Job, outcome: &'a Outcome, banks: &'a [String]) -> Vec<Table<'a>> {
    let mut tables = vec![Table {
        name: "contributors".into(),
        private: false,
        owner: None,
        axes: vec![("bank", Axis::Listed(banks[..outcome.statuses.len().min(banks.len())].into()))],
        columns: vec![ResultColumn::Statuses((&outcome.statuses).into())],
    }];
    if let Some(seats) = outcome.seats() {
        let names: Vec<_> = Register::of(job).0.into_iter().map(|filer| filer.name).collect();
        let status = |position| seats.get(&position).map_or(Status::Absent, |seat| seat.status);
        tables.push(Table {
            name: "filers".into(),
            private: false,
            owner: None,
            columns: vec![ResultColumn::Statuses((0..names.len() as u32).map(status).collect())],
            axes: vec![("filer", Axis::Listed(names.into()))],
        });
    }
    // A job that has an outcome compiles.
    let declared = declarations(&job.source).unwrap_or_default();
    let labels = Labels { job, declared: &declared, banks };
    let axis = |name: &'a str| {
        let listed = || Axis::Listed(crate::listed(job, &declared, banks, name).into());
        match declared.secret_axis().filter(|secret| secret.name == name) {
            Some(secret) => (name, Axis::Secret(secret.rows, None)),
            None => (name, labels.fixed_len(name).map_or_else(listed, Axis::Numbered)),
        }
    };
    if let Some(statuses) = kept::contributors(outcome) {
        // A query has no contributors but those of its nights.
        let own = tables.pop_if(|_| declared.is_query());
        tables.push(Table {
            name: own.map_or("nights".into(), |table| table.name),
            private: false,
            owner: None,
            axes: [kept::NIGHT_AXIS, "bank"].map(axis).into(),
            columns: vec![ResultColumn::Earlier(statuses)],
        });
    }
    let is_declared = |output: &&Output| {
        !output.is_seats() && ![kept::CONTRIBUTORS, keys::LIST_DIGEST].contains(&&*output.name)
    };
    let mut outputs: Vec<_> = outcome.outputs.iter().filter(is_declared).collect();
    while let Some(&first) = outputs.first() {
        let prefix = split(first).0;
        let fits = |output: &mut &Output| split(output).0 == prefix && output.axes == first.axes;
        let columns: Vec<_> = outputs.extract_if(.., fits).collect();
        let mut name = prefix.to_owned();
        while tables.iter().any(|table| table.name == name) {
            name.push('_');
        }
        tables.push(Table {
            name,
            private: columns.iter().any(|output| output.private),
            owner: None,
            axes: first.axes.iter().map(|name| axis(name)).collect(),
            columns: columns.into_iter().map(ResultColumn::Numbers).collect(),
        });
    }
    tables
}

/// The same for one bank. Its private rows are blank, and not left out, if a missing night is the reason.
pub fn tabulate_for<'a>(
    bank: Option<usize>,
    job: &'a Job,
    outcome: &'a Outcome,
    banks: &'a [String],
) -> Vec<Table<'a>> {
    let lacks_a_night = kept::contributors(outcome).is_some_and(|all| all.contains(&None));
    let owner = bank.filter(|_| lacks_a_night);
    tabulate(job, outcome, banks).into_iter().map(|table| Table { owner, ..table }).collect()
}

/// An output's table and column. A name without a prefix serves as both.
fn split(output: &Output) -> (&str, &str) {
    output.name.split_once('.').unwrap_or((&output.name, &output.name))
}

impl Table<'_> {
    /// How many of the header's first columns are axes.
    pub fn label_columns(&self) -> usize {
        self.axes.len()
    }

    /// Whether all banks get some column of it alike.
    pub fn has_public_column(&self) -> bool {
        self.columns.iter().any(|it| !matches!(it, ResultColumn::Numbers(own) if own.private))
    }

    /// Whether a CSV file has this table's public columns and their labels, whatever its private ones hold.
    pub fn shares_public_columns(&self, csv: &[u8]) -> bool {
        let is_private = |at: usize| {
            let column = at.checked_sub(self.axes.len()).and_then(|at| self.columns.get(at));
            matches!(column, Some(ResultColumn::Numbers(own)) if own.private)
        };
        let is_alike = |own: &csv::ByteRecord, other: &csv::ByteRecord| {
            own.iter().zip(other).enumerate().all(|(at, (a, b))| a == b || is_private(at))
        };
        !self.has_public_column() || {
            let own = self.to_csv();
            let [mut own, mut other] = [&own, csv].map(csv::Reader::from_reader);
            let has_header = own.byte_headers().ok() == other.byte_headers().ok();
            let mut rows = other.byte_records();
            let is_next = |own| matches!(rows.next(), Some(Ok(other)) if is_alike(&own, &other));
            has_header && own.byte_records().flatten().all(is_next) && rows.next().is_none()
        }
    }

    /// Whether it has a secret axis.
    pub fn is_by_key(&self) -> bool {
        self.axes.iter().any(|(_, axis)| matches!(axis, Axis::Secret(..)))
    }

    /// Puts keys in the place of the positions on any secret axis.
    ///
    /// `label` gets a row's position, with its bank and its place on that axis. It gives the row's rank among that
    /// bank's and its key, or else the row is dropped.
    pub(crate) fn label_keys(
        &mut self,
        label: impl Fn(&Self, usize, (usize, usize)) -> Option<(usize, String)>,
    ) {
        let Some((_, secret)) = self.key_axes() else { return };
        let labelled = |(at, place): (usize, (usize, usize))| {
            label(self, at, place).map(|(rank, key)| ((place.0, rank), at, key))
        };
        let mut rows = Vec::from_iter(self.key_places().filter_map(labelled));
        rows.sort_unstable();
        let rows = rows.into_iter().map(|(_, at, key)| (at, (at, key))).unzip();
        self.axes[secret].1 = Axis::Secret(self.axes[secret].1.len(), Some(rows));
    }

    /// Which of its axes is `bank`, and which is secret.
    fn key_axes(&self) -> Option<(usize, usize)> {
        let bank = self.axes.iter().position(|(name, _)| *name == "bank");
        bank.zip(self.axes.iter().position(|(_, axis)| matches!(axis, Axis::Secret(..))))
    }

    /// Each row's position, with its bank and its place on the secret axis, if the table has those.
    pub(crate) fn key_places(&self) -> impl Iterator<Item = (usize, (usize, usize))> {
        self.key_axes().into_iter().flat_map(move |(bank, secret)| {
            self.positions().map(move |at| (at, (self.place(at, bank), self.place(at, secret))))
        })
    }

    /// Where a position is on one of the axes.
    fn place(&self, at: usize, axis: usize) -> usize {
        // The last axis runs fastest, so this one moves on once for all the later ones' labels.
        let stride: usize = self.axes[axis + 1..].iter().map(|(_, labels)| labels.len()).product();
        at / stride % self.axes[axis].1.len()
    }

    /// The position of each row, in the order of the axes, or of the books that have labelled it.
    pub fn positions(&self) -> impl Iterator<Item = usize> {
        let is_anothers = |column: &ResultColumn, at: usize| match column {
            ResultColumn::Statuses(_) | ResultColumn::Earlier(_) => false,
            ResultColumn::Numbers(output) => output.private && value(output, at).is_none(),
        };
        let len: usize = self.axes.iter().map(|(_, labels)| labels.len()).product();
        // A private output's first axis is `bank`.
        let is_own =
            move |at| self.private && self.owner == Some(at / (len / self.axes[0].1.len()));
        let by_key = self.axes.iter().find_map(|(_, axis)| match axis {
            Axis::Secret(_, Some((positions, _))) => Some(positions),
            _ => None,
        });
        let in_order = (0..by_key.map_or(len, |_| 0)).filter(move |at| {
            is_own(*at) || !self.columns.iter().all(|column| is_anothers(column, *at))
        });
        in_order.chain(by_key.into_iter().flatten().copied())
    }

    /// The field at a position, in one of the header's columns.
    pub fn field(&self, at: usize, column: usize) -> Field<'_> {
        if let Some((_, axis)) = self.axes.get(column) {
            return axis.label(self.place(at, column), at);
        }
        match &self.columns[column - self.axes.len()] {
            ResultColumn::Statuses(statuses) => Field::Text(statuses[at].word()),
            ResultColumn::Earlier(statuses) => statuses
                .get(at)
                .copied()
                .flatten()
                .map_or(Field::Blank, |it| Field::Text(it.word())),
            ResultColumn::Numbers(output) => {
                value(output, at).map_or(Field::Blank, |value| Field::Number(value, output.scale))
            }
        }
    }

    /// The rows as text. A suppressed value is `None`.
    pub fn rows(&self) -> impl Iterator<Item = Vec<Option<String>>> {
        let text = |at, column| self.field(at, column).spell(&mut String::new()).map(Into::into);
        let width = self.axes.len() + self.columns.len();
        self.positions().map(move |at| (0..width).map(|column| text(at, column)).collect())
    }

    /// The table as a CSV file.
    pub fn to_csv(&self) -> Vec<u8> {
        to_csv(self)
    }

    /// The header, as the keys of a JSON object. A name that comes again gets underscores.
    fn keys(&self) -> Vec<String> {
        let header = self.header();
        let mut keys = Vec::new();
        for name in &header {
            let mut key = name.to_string();
            while keys.contains(&key) || (key != *name && header.contains(&&*key)) {
                key.push('_');
            }
            keys.push(key);
        }
        keys
    }

    /// The decimal places of one of the header's columns, unless it holds text.
    fn places(&self, column: usize) -> Option<u32> {
        match &self.columns[column.checked_sub(self.axes.len())?] {
            ResultColumn::Statuses(_) | ResultColumn::Earlier(_) => None,
            ResultColumn::Numbers(output) => Some(output.scale),
        }
    }
}

fn value(output: &Output, at: usize) -> Option<i128> {
    output.values.get(at).copied().flatten()
}

impl Grid for Table<'_> {
    fn name(&self) -> &str {
        &self.name
    }

    fn header(&self) -> Vec<&str> {
        let names = self.columns.iter().map(|column| match column {
            ResultColumn::Statuses(_) | ResultColumn::Earlier(_) => "status",
            ResultColumn::Numbers(output) => split(output).1,
        });
        let axes = self.axes.iter().map(|(name, axis)| match axis {
            Axis::Secret(_, None) => POSITION,
            _ => *name,
        });
        axes.chain(names).collect()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        let mut row = vec![Field::Blank; self.axes.len() + self.columns.len()];
        for at in self.positions() {
            row.iter_mut().enumerate().for_each(|(column, field)| *field = self.field(at, column));
            visit(&row);
        }
    }
}

impl Serialize for Field<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.spell(&mut String::new()).serialize(to)
    }
}

/// A list or a map that is made while it is written.
struct List<F>(F);
struct Map<F>(F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for List<F> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.0())
    }
}

impl<F: Fn() -> I, I: Iterator<Item = (K, V)>, K: Serialize, V: Serialize> Serialize for Map<F> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.0())
    }
}

impl Serialize for Table<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let header = &self.keys();
        let columns = || header.iter().enumerate();
        let labels =
            || columns().filter(|(at, _)| self.places(*at).is_none()).map(|(_, name)| name);
        let row = |at| Map(move || columns().map(move |(own, name)| (name, self.field(at, own))));
        let mut table = to.serialize_struct("Table", 2)?;
        table.serialize_field("labels", &List(labels))?;
        table.serialize_field("rows", &List(|| self.positions().map(row)))?;
        table.end()
    }
}

const IN_MEMORY: &str = "text can be written to memory";

/// All the tables as one JSON object, by name.
pub fn to_json(tables: &[Table]) -> Vec<u8> {
    serde_json::to_vec(&Map(|| tables.iter().map(|table| (&table.name, table)))).expect(IN_MEMORY)
}

/// All the tables as one JSON object of lists of columns, which is far quicker to read than rows.
pub fn to_json_columns(tables: &[Table]) -> Vec<u8> {
    #[derive(Serialize)]
    struct JsonColumn<V> {
        name: String,
        places: Option<u32>,
        values: V,
    }
    let tables = || {
        tables.iter().map(|table| {
            let column = move |(column, name)| {
                let values = List(move || table.positions().map(move |at| table.field(at, column)));
                JsonColumn { name, places: table.places(column), values }
            };
            (&table.name, List(move || table.keys().into_iter().enumerate().map(column)))
        })
    };
    serde_json::to_vec(&Map(tables)).expect(IN_MEMORY)
}

/// Writes each table to `<name>.csv` in a folder, which is made if need be.
pub fn write_tables(folder: &Path, tables: &[Table]) -> io::Result<()> {
    let readers = |private| if private { Readers::Owner } else { Readers::Usual };
    make_folder(folder, readers(tables.iter().any(|table| table.private)))?;
    tables.iter().try_for_each(|table| {
        save(&folder.join(format!("{}.csv", table.name)), &table.to_csv(), readers(table.private))
    })
}
