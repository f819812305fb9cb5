//! Refuses a book that is unlike this bank's last counted one.
//!
//! A book in the wrong units dominates every total, so two nights' results give it away, and the
//! disclosure rule cannot tell. Only the bank's own node can. It keeps no position for this: only
//! each input's gross to a few digits, its currency and its date.

use crate::{
    api::Problem,
    hub::{Hub, blocking},
    own_books::OwnBooks,
    series::Series,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Digest, Table};
use tidewater_program::Plan;
use tidewater_tables::{Book, is_clearing};

/// The books filed since the last counted one of their kind, and that one. Oldest first.
const FILED: Table<(), Vec<Filed>> = Table::secret("usual-books", 1);

/// A gross may grow or shrink by this factor.
const FACTOR: u128 = 20;
/// The significant digits that are kept of a gross.
const DIGITS: u32 = 4;
/// Bounds what one-off jobs leave behind.
const MAX_FILED: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
struct Filed {
    roster: Digest,
    version: u32,
    sketch: Sketch,
}

/// What is kept of a book.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sketch {
    session: String,
    /// The digest of a clearing job's cells. Their limits change too often to be part of it.
    catalogue: Option<Digest>,
    /// The inputs that are not all zero.
    inputs: Vec<Input>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Input {
    name: String,
    scale: u32,
    /// The gross, rounded down and up.
    least: u128,
    most: u128,
    currency: Option<String>,
    dates: Vec<String>,
}

impl Sketch {
    pub fn of(session: &str, plan: &Plan, book: &Book) -> Self {
        let mut inputs = Vec::new();
        let mut rest = &book.figures[..];
        for (index, input) in plan.declarations().inputs.iter().enumerate() {
            let len = input.array.axes.iter().filter_map(|axis| plan.axis_len(axis)).product();
            let figures;
            (figures, rest) = rest.split_at(len);
            let sizes = figures.iter().map(|figure| figure.unsigned_abs());
            let gross = sizes.fold(0, u128::saturating_add);
            let Some(magnitude) = gross.checked_ilog10() else { continue };
            let step = 10u128.pow((magnitude + 1).saturating_sub(DIGITS));
            let traits = book.traits.get(index).cloned().unwrap_or_default();
            inputs.push(Input {
                name: input.array.name.clone(),
                scale: input.array.scale,
                least: gross / step * step,
                most: gross.div_ceil(step).saturating_mul(step),
                currency: traits.currency,
                dates: traits.dates,
            });
        }
        let cells = plan.job().axes.get("cell").filter(|_| is_clearing(plan.declarations()));
        let catalogue = cells.map(|cells| {
            let mut sorted: Vec<_> = cells.iter().collect();
            sorted.sort_unstable();
            Digest::of("tidewater 1 cells", &sorted)
        });
        Self { session: session.to_owned(), catalogue, inputs }
    }

    /// Whether both sessions are named as one standing order names them.
    fn shares_order(&self, other: &Self) -> bool {
        let own = Series::of(&self.session);
        own.date.is_some() && own.is_with(Series::of(&other.session))
    }

    fn shares_catalogue(&self, other: &Self) -> bool {
        self.catalogue.is_some() && self.catalogue == other.catalogue
    }

    /// How it is unlike an earlier book. Like every refusal, this quotes no amount.
    fn difference(&self, last: &Self) -> Option<String> {
        // Several cut-offs of one day, and a rerun, rightly have books of one date.
        let [day, last_day] = [self, last].map(|book| Series::of(&book.session).date);
        let is_same_day = day.is_some() && day == last_day;
        self.inputs.iter().find_map(|new| {
            let old =
                last.inputs.iter().find(|old| old.name == new.name && old.scale == new.scale)?;
            let name = &new.name;
            if new.least > old.most.saturating_mul(FACTOR) {
                Some(format!("its gross {name} is over {FACTOR} times as large; check its units"))
            } else if new.most.saturating_mul(FACTOR) < old.least {
                Some(format!(
                    "its gross {name} is over {FACTOR} times as small; check its units, and that \
                     it is whole"
                ))
            } else if let Some((now, then)) = new.currency.as_ref().zip(old.currency.as_ref())
                && now != then
            {
                Some("it is in another currency".into())
            } else if !is_same_day && !new.dates.is_empty() && new.dates == old.dates {
                Some("it has the same reporting date; check that it is not the old export".into())
            } else {
                None
            }
        })
    }
}

/// Refuses a book for a running session if it is unlike the last counted one.
pub(crate) async fn check(hub: &Arc<Hub>, new: &Sketch) -> Result<(), Problem> {
    if hub.view().result(&new.session).is_some() {
        return Ok(());
    }
    let Some(Filed { sketch: last, .. }) = last_counted(hub, new).await? else { return Ok(()) };
    match new.difference(&last) {
        None => Ok(()),
        Some(difference) => Err(Problem::invalid(format_args!(
            "the book is unlike the one that counted in {}: {difference}. Nothing was shared. If \
             it is right, give --unusual",
            last.session
        ))),
    }
}

/// Notes a book that was filed, and forgets those that no later book will be compared with.
pub(crate) async fn note(
    hub: &Arc<Hub>,
    new: Sketch,
    roster: Digest,
    version: u32,
) -> Result<(), Problem> {
    // A nil return says nothing of units, so the book before it stays the measure.
    if new.inputs.is_empty() {
        return Ok(());
    }
    let last = last_counted(hub, &new).await?;
    let new = Filed { roster, version, sketch: new };
    let hub = hub.clone();
    blocking(move || {
        let view = hub.view();
        hub.transact(|disk| {
            let mut filed = FILED.salvage(disk, &()).unwrap_or_default();
            if let Some(last) = last
                && let Some(place) = filed.iter().position(|own| own.is(&last))
            {
                let is_outdated = |old: &mut Filed| {
                    let old = &old.sketch;
                    let is_manual = Series::of(&old.session).date.is_none();
                    let is_alike = old.shares_order(&last.sketch)
                        || (is_manual && old.shares_catalogue(&last.sketch));
                    is_alike && view.session(&old.session).is_none()
                };
                filed.extract_if(..place, is_outdated).for_each(drop);
            }
            // A repeated key may come with other figures, so the first note stands.
            if !filed.iter().any(|own| own.is(&new)) {
                filed.push(new);
            }
            filed.drain(..filed.len().saturating_sub(MAX_FILED));
            FILED.put(disk, &(), &filed);
        })
    })
    .await
}

impl Filed {
    fn is(&self, other: &Self) -> bool {
        self.sketch.session == other.sketch.session
            && self.roster == other.roster
            && self.version == other.version
    }
}

/// The last counted book of the same standing order, or else for the same catalogue.
async fn last_counted(hub: &Arc<Hub>, new: &Sketch) -> Result<Option<Filed>, Problem> {
    let own = hub.clone();
    let filed = blocking(move || own.transact(|disk| FILED.salvage(disk, &()))).await?;
    let filed = filed.unwrap_or_default();
    let view = hub.view();
    let results = view.in_seal_order();
    for is_alike in [Sketch::shares_order, Sketch::shares_catalogue] {
        let alike: Vec<_> = filed.iter().filter(|old| is_alike(new, &old.sketch)).collect();
        for result in results.iter().rev().filter(|result| !result.abandoned) {
            let is_for_it =
                |old: &&&Filed| old.sketch.session == result.name && old.roster == result.roster;
            let versions: Vec<_> = alike.iter().filter(is_for_it).collect();
            if versions.is_empty() {
                continue;
            }
            let books = OwnBooks::of(hub, &result.name).await?;
            let counted = books.describe(&view, &result.name)?.counted.map(|own| own.version);
            if let Some(found) = versions.into_iter().find(|old| Some(old.version) == counted) {
                return Ok(Some((*found).clone()));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
tidewater_golden::pin!(table(FILED));
