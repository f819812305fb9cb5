//! Reads a bank's secret keys, and gives each its position on the secret axis.
//!
//! No catalogue shows a misspelling here, and two spellings would fail to match in silence. So every bank cleans its
//! keys alike. No message quotes a key.

mod cleaning;
mod doubts;
mod likeness;
mod naming;
mod notes;
mod number;
mod released;

pub use cleaning::Cleaning;
pub use naming::{label_by_books, label_by_register};
pub use number::Salt;
pub(crate) use {
    doubts::Digits,
    likeness::Wording,
    notes::Notes,
    number::{DIVIDER, KeyFlaw},
};

use crate::{
    Error, MAX_ERRORS, Unknown,
    rows::{Fit, Rows},
    sheet::Sheet,
    source::LineCounter,
};
use doubts::Forms;
use foldhash::{HashMap, fast::RandomState};
use indexmap::{IndexMap, map::Entry};
use likeness::Likeness;
use number::{Cleaned, KeyRule};
use std::{cell::OnceCell, ptr};
use tidewater_program::{
    InputDeclaration,
    keys::{self, KeyKind, SecretAxis},
};

/// The keys that a book lists. They are as secret as the book.
pub struct KeyList {
    /// The number at each position, which is 0 in blank rows.
    numbers: Vec<i128>,
    /// Each key's position and its first spelling, in the book's order.
    labels: Vec<(usize, String)>,
}

impl KeyList {
    /// What the bank files for them.
    pub(crate) fn figures(&self) -> impl Iterator<Item = i128> {
        keys::figures(&self.numbers)
    }
}

/// The keys of a book that is being read, from all of its inputs.
pub(crate) struct Listing {
    pub list: KeyList,
    /// For each part of the keys.
    pub digits: Vec<Digits>,
    rule: KeyRule,
    /// The keys by their numbers, each with its position.
    positions: IndexMap<i128, (Cleaned, usize), RandomState>,
    salt: Salt,
    /// The rows that have a position, in order. Cleaning and doubting a key is most of a row's cost, so that is done once.
    placed: Vec<(RowId, usize)>,
    /// The keys that share their number with another, or are unlike the others. A customer can choose a pair with
    /// one number, so that must not cost the bank its book.
    flawed: HashMap<Cleaned, KeyFlaw>,
    likeness: OnceCell<Likeness>,
    /// Whether the book is only to be compared with one that was filed.
    was_filed: bool,
}

/// A row's table, by its address, and its offset there.
type RowId = (usize, usize);

fn id_of(rows: &Rows) -> RowId {
    (ptr::from_ref(rows.sheet).addr(), rows.offset)
}

/// The column of an input's tables that has the secret axis.
fn column_of(axis: SecretAxis, input: &InputDeclaration) -> Option<usize> {
    input.array.axes.iter().position(|own| own == axis.name)
}

/// Whether a table's keys are [doubted](doubts). A book that was filed may be older than a doubt, and had to pass them
/// all unless it set rows aside.
fn has_doubts(sheet: &Sheet, was_filed: bool) -> bool {
    !was_filed || sheet.reading().unknown == Some(Unknown::SetAside)
}

/// The current row's key, as far as that row shows.
fn key_of(rows: &Rows, column: usize, rule: KeyRule, was_filed: bool) -> Result<Cleaned, KeyFlaw> {
    let key = Cleaned::of_book(rows, column, rule)?;
    let doubt = has_doubts(rows.sheet, was_filed).then(|| doubts::of_row(rows, column, &key, rule));
    doubt.flatten().map_or(Ok(key), Err)
}

impl Listing {
    /// Gathers the keys of each input's tables. Other faults are left for the reading of the amounts.
    pub fn read(
        axis: SecretAxis,
        (salt, cleaning): (&Salt, Cleaning),
        (inputs, tables): (&[InputDeclaration], &[Vec<Sheet>]),
        was_filed: bool,
    ) -> Result<Self, Error> {
        let rule = KeyRule { kind: axis.kind, cleaning };
        let mut found = IndexMap::<i128, (Cleaned, usize), RandomState>::default();
        let (mut spellings, mut placed) = (Vec::<String>::new(), Vec::new());
        let (mut flawed, mut excess) = (HashMap::default(), None);
        let mut forms = Forms::default();
        for (input, sheets) in inputs.iter().zip(tables) {
            let Some(column) = column_of(axis, input) else { continue };
            for sheet in sheets {
                // This may end at a faulty row, as if at a footer. The next walk knows the keys, and refuses that row.
                drop(sheet.rows().each_among(&|_| Fit::No, |rows| {
                    let Ok(key) = key_of(rows, column, rule, was_filed) else { return Ok(()) };
                    let is_full = found.len() == axis.rows;
                    let entry = found.entry(salt.number(&key));
                    placed.push((id_of(rows), entry.index()));
                    match entry {
                        Entry::Occupied(first) if first.get().0 != key => {
                            flawed.extend(
                                [first.get().0.clone(), key].map(|it| (it, KeyFlaw::Collides)),
                            );
                        }
                        Entry::Occupied(_) => {}
                        Entry::Vacant(_) if is_full => {
                            _ = excess.get_or_insert_with(|| rows.error(too_many(axis)));
                        }
                        Entry::Vacant(place) => {
                            if has_doubts(sheet, was_filed) {
                                forms.note(rows, column, *place.key());
                            }
                            spellings.push(rows.spelling(column));
                            place.insert((key, 0));
                        }
                    }
                    Ok(())
                }));
            }
        }
        excess.map_or(Ok(()), Err)?;
        for (number, flaw) in forms.unlike() {
            flawed.entry(found[&number].0.clone()).or_insert(flaw);
        }
        let is_sound = Vec::from_iter(found.values().map(|(key, _)| !flawed.contains_key(key)));
        let mut order = Vec::from_iter(found.keys().copied().zip(0..).filter(|it| is_sound[it.1]));
        order.sort_unstable();
        let mut numbers = vec![0; axis.rows - order.len()];
        for (number, nth) in order {
            found[nth].1 = numbers.len();
            numbers.push(number);
        }
        let labels = found.values().map(|(_, position)| *position).zip(spellings).zip(&is_sound);
        let labels = labels.filter_map(|(label, is_sound)| is_sound.then_some(label)).collect();
        placed.retain(|(_, nth)| is_sound[*nth]);
        placed.iter_mut().for_each(|(_, place)| *place = found[*place].1);
        placed.sort_unstable();
        let list = KeyList { numbers, labels };
        Ok(Self {
            list,
            digits: forms.digits(),
            rule,
            positions: found,
            salt: salt.clone(),
            placed,
            flawed,
            likeness: OnceCell::new(),
            was_filed,
        })
    }

    /// The number of positions.
    pub fn len(&self) -> usize {
        self.list.numbers.len()
    }

    /// The position of a key that stands in one field.
    pub fn find(&self, text: &str) -> Option<usize> {
        self.position_of(&Cleaned::of_field(text, self.rule).ok()?)
    }

    fn position_of(&self, key: &Cleaned) -> Option<usize> {
        let (own, position) = self.positions.get(&self.salt.number(key))?;
        (own == key && !self.flawed.contains_key(key)).then_some(*position)
    }

    /// Whether a field could be a key. In a book that was filed, only its keys are.
    pub fn fit(&self, text: &str) -> Fit {
        let keys = || Likeness::of(self.list.labels.iter().map(|(_, label)| &**label));
        match self.find(text) {
            Some(_) => Fit::Alike,
            None if self.was_filed => Fit::No,
            None => self.likeness.get_or_init(keys).fit(text, self.rule),
        }
    }

    /// Whether any text may be a key.
    pub fn takes_any_text(&self) -> bool {
        self.rule.kind == KeyKind::Text
    }

    /// The position of the current row's key, or why it has none.
    pub fn place(&self, rows: &Rows, column: usize) -> Result<usize, KeyFlaw> {
        if let Ok(at) = self.placed.binary_search_by_key(&id_of(rows), |row| row.0) {
            return Ok(self.placed[at].1);
        }
        let key = key_of(rows, column, self.rule, self.was_filed)?;
        let flaw = || self.flawed.get(&key).copied().unwrap_or(KeyFlaw::Stray);
        self.position_of(&key).ok_or_else(flaw)
    }

    /// Whether a row with this flaw is set aside, whatever the options say.
    pub fn excuses(&self, flaw: KeyFlaw) -> bool {
        matches!(flaw, KeyFlaw::Missing | KeyFlaw::Collides)
            || (self.was_filed && flaw.is_of_a_row())
    }

    /// Names the lines of an input that were set aside for their keys.
    pub fn warnings(
        &self,
        axis: SecretAxis,
        input: &InputDeclaration,
        sheets: &[Sheet],
    ) -> Vec<String> {
        let Some(column) = column_of(axis, input) else { return Vec::new() };
        let (mut warnings, mut count) = (Vec::new(), 0);
        for sheet in sheets {
            let mut lines = LineCounter::new(&sheet.text.content);
            drop(sheet.rows().each_among(&|label| self.fit(label), |rows| {
                let Err(flaw) = self.place(rows, column) else { return Ok(()) };
                count += 1;
                if count <= MAX_ERRORS {
                    let (file, line) = (&sheet.text.source.name, lines.line_at(rows.offset));
                    let (name, cause) = (axis.name, flaw.cause());
                    warnings
                        .push(format!("{file}, line {line} is NOT matched: the {name} {cause}"));
                }
                Ok(())
            }));
        }
        let more = count - warnings.len();
        warnings
            .extend((more > 0).then(|| format!("nor are {more} more rows; --rejects saves all")));
        warnings
    }
}

fn too_many(SecretAxis { name, rows, .. }: SecretAxis) -> String {
    format!(
        "with this row the book lists more than {rows} keys of `{name}`, which is the most that the \
         program takes; leave some out, or agree on a longer axis"
    )
}
