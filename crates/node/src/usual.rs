//! Refuses a book that is unlike this bank's last counted one.
//!
//! A book in the wrong units dominates every total, so two nights' results give it away, and the
//! disclosure rule cannot tell. Only the bank's own node can. It keeps no position for this: only
//! each input's gross to a few digits, its currency and its date. Where it has no such note, as
//! after an upgrade, the positions in the last report stand in. After a lost disk it has neither, and
//! the published sums of squares bound what any bank held.
//!
//! A refusal tells on which side of a threshold a book is. So for a token that may not read the last
//! book, the thresholds follow only from the powers of two around its gross.

use crate::{
    api::{Problem, Right},
    hub::{Hub, blocking},
    mandate,
    own_books::OwnBooks,
    results::{group_positions, load},
    series::Series,
};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, sync::Arc};
use tidewater_base::{Digest, Table};
use tidewater_program::{Plan, library};
use tidewater_tables::{Book, Field, Grid, Traits, is_clearing};

/// The books filed since the last counted one of their kind, and that one. Oldest first.
const FILED: Table<(), Vec<Filed>> = Table::secret("usual-books", 1);

/// A gross may grow or shrink by this factor.
const FACTOR: u128 = 20;
/// The significant digits that are kept of a gross.
const DIGITS: u32 = 4;
/// Bounds what one-off jobs leave behind.
const MAX_FILED: usize = 512;
/// How many of the newest results are searched for a report.
const MAX_REPORTS: usize = 32;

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
    /// For a clearing job. It is not kept.
    #[serde(skip)]
    netted: Option<Netted>,
}

/// What a report shows of a book.
#[derive(Clone)]
struct Netted {
    groups: Digest,
    /// The gross of the positions in the groups. It is at most that of the cells.
    gross: u128,
    /// The size of each of those positions.
    sizes: Arc<HashMap<String, u128>>,
}

impl Netted {
    fn new<'a>(
        groups: impl Iterator<Item = &'a String>,
        positions: impl Iterator<Item = i128>,
    ) -> Self {
        let sizes: HashMap<_, _> = groups.cloned().zip(positions.map(i128::unsigned_abs)).collect();
        let gross = sizes.values().copied().fold(0, u128::saturating_add);
        Self { groups: digest_of(sizes.keys()), gross, sizes: sizes.into() }
    }
}

/// How well a request's token may know the books that another is compared with.
#[derive(Clone, Copy)]
enum Sight {
    Sharp,
    Blurred,
}

impl Sight {
    /// What stands for the bounds of a gross that is not zero.
    fn bounds(self, least: u128, most: u128) -> [u128; 2] {
        let power = 1u128 << least.max(1).ilog2();
        match self {
            Self::Sharp => [least, most],
            Self::Blurred => [power, power.saturating_mul(2)],
        }
    }
}

/// The digest of some labels, in whatever order.
fn digest_of<'a>(labels: impl Iterator<Item = &'a String>) -> Digest {
    let mut sorted: Vec<_> = labels.collect();
    sorted.sort_unstable();
    Digest::of("tidewater 1 cells", &sorted)
}

fn gross_of(figures: impl Iterator<Item = i128>) -> u128 {
    figures.map(i128::unsigned_abs).fold(0, u128::saturating_add)
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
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
            let figures = &rest[..len];
            rest = &rest[len..];
            let gross = gross_of(figures.iter().copied());
            let Some(magnitude) = gross.checked_ilog10() else { continue };
            // The gross has `magnitude + 1` digits, and all but the first few are rounded off.
            let step = 10u128.pow((magnitude + 1).saturating_sub(DIGITS));
            let traits = book.traits.get(index).cloned().unwrap_or_default();
            inputs.push(Input {
                name: input.array.name.clone(),
                scale: input.array.scale,
                least: gross / step * step,
                most: gross.div_ceil(step).saturating_mul(step),
                currency: traits.currency,
                dates: traits.date.into_iter().collect(),
            });
        }
        let job = plan.job();
        let cells = job.axes.get("cell").filter(|_| is_clearing(plan.declarations()));
        let catalogue = cells.map(|cells| digest_of(cells.iter()));
        let positions = cells.and_then(|_| book.group_positions(job));
        let netted = positions.map(|own| Netted::new(job.axes["group"].iter(), own.into_iter()));
        Self { session: session.to_owned(), catalogue, inputs, netted }
    }

    /// The same, with each gross as a token with this sight may know it.
    fn seen_with(mut self, sight: Sight) -> Self {
        for input in &mut self.inputs {
            [input.least, input.most] = sight.bounds(input.least, input.most);
        }
        self
    }

    /// Whether its session and this one are named as one standing order names them.
    fn is_in_order_of(&self, session: &str) -> bool {
        let own = Series::of(&self.session);
        own.date.is_some() && own.is_with(Series::of(session))
    }

    fn shares_order(&self, other: &Self) -> bool {
        self.is_in_order_of(&other.session)
    }

    fn shares_catalogue(&self, other: &Self) -> bool {
        self.catalogue.is_some() && self.catalogue == other.catalogue
    }

    /// How it is unlike an earlier book. Like every refusal, this quotes no amount.
    fn difference(&self, last: &Self) -> Option<String> {
        // Several cut-offs of one day, and a rerun, rightly have books of one date.
        let day = Series::of(&self.session).date;
        let last_day = Series::of(&last.session).date;
        let is_same_day = day.is_some() && day == last_day;
        self.inputs.iter().find_map(|new| {
            let old =
                last.inputs.iter().find(|old| old.name == new.name && old.scale == new.scale)?;
            let name = &new.name;
            if new.least > old.most.saturating_mul(FACTOR) {
                Some(too_large(name))
            } else if new.most.saturating_mul(FACTOR) < old.least {
                Some(too_small(name))
            } else if let Some((now, then)) = new.currency.as_ref().zip(old.currency.as_ref())
                && now != then
            {
                Some("it is in another currency".into())
            } else if !is_same_day && Traits::repeats_date(&new.dates, &old.dates) {
                Some("it has the same reporting date; check that it is not the old export".into())
            } else {
                None
            }
        })
    }
}

fn too_large(input: &str) -> String {
    format!("its gross {input} is over {FACTOR} times as large; check its units")
}

fn too_small(input: &str) -> String {
    format!(
        "its gross {input} is over {FACTOR} times as small; check its units, and that it is whole"
    )
}

/// How a book is unlike the one that counted in a session.
struct Unlike {
    session: String,
    difference: String,
}

/// Refuses a book for a running session if it is unlike the last counted one.
pub(crate) async fn check(hub: &Arc<Hub>, new: &Sketch) -> Result<(), Problem> {
    if hub.view().result(&new.session).is_some() {
        return Ok(());
    }
    let sight = if mandate::has_any(&[Right::Read]) { Sight::Sharp } else { Sight::Blurred };
    let unlike = match last_counted(hub, new).await? {
        Some(Filed { sketch: last, .. }) => {
            let last = last.seen_with(sight);
            new.difference(&last).map(|difference| Unlike { session: last.session, difference })
        }
        None => {
            let hub = hub.clone();
            let new = new.clone();
            blocking(move || against_report(&hub, &new, sight)).await?
        }
    };
    let Some(Unlike { session, difference }) = unlike else { return Ok(()) };
    // The measure may have moved on since a book was filed, and its repeat must not fail for that.
    let seen = |sketch: &Sketch| sketch.clone().seen_with(sight).inputs;
    let is_repeated =
        |old: &Filed| old.sketch.session == new.session && seen(&old.sketch) == seen(new);
    if filed(hub).await?.iter().any(is_repeated) {
        return Ok(());
    }
    Err(Problem::invalid(format_args!(
        "the book is unlike the one that counted in {session}: {difference}. Nothing was shared. \
         If it is right, give --unusual"
    )))
}

/// Compares a clearing book with the positions in the last report of its order or catalogue.
fn against_report(hub: &Hub, new: &Sketch, sight: Sight) -> Result<Option<Unlike>, Problem> {
    let Some(netted) = &new.netted else { return Ok(None) };
    let [input] = &new.inputs[..] else { return Ok(None) };
    let view = hub.view();
    let mut newest = view.in_seal_order();
    newest.drain(..newest.len().saturating_sub(MAX_REPORTS));
    newest.sort_by_key(|result| new.is_in_order_of(&result.name));
    for result in newest.into_iter().rev() {
        let Some(positions) = group_positions(hub, result)? else { continue };
        let groups = positions.iter().map(|(group, _)| group);
        let old = Netted::new(groups, positions.iter().map(|(_, own)| *own));
        let shares_order = new.is_in_order_of(&result.name);
        if old.gross == 0 || !(shares_order || old.groups == netted.groups) {
            continue;
        }
        if !shares_order {
            // A result that is damaged or discarded must not hold up a book.
            let Ok(loaded) = load(hub, result) else { continue };
            let cells = loaded.record.proposal.job.axes.get("cell");
            if cells.map(|cells| digest_of(cells.iter())) != new.catalogue {
                return Ok(None);
            }
        }
        // The old cells may have offset each other, so the new ones are netted alike.
        let [least, most] = sight.bounds(old.gross, old.gross);
        let difference = if netted.gross > most.saturating_mul(FACTOR) {
            too_large(&input.name)
        } else if input.most.saturating_mul(FACTOR) < least {
            too_small(&input.name)
        } else {
            return Ok(None);
        };
        return Ok(Some(Unlike { session: result.name.clone(), difference }));
    }
    Ok(against_totals(hub, new, sight))
}

/// Refuses a clearing book that mostly lies in groups whose sums of squares the last result shows, and that
/// is far above what any bank held there. That result is of its order, or else the newest.
fn against_totals(hub: &Hub, new: &Sketch, sight: Sight) -> Option<Unlike> {
    let (Some(netted), [input]) = (&new.netted, &new.inputs[..]) else { return None };
    let view = hub.view();
    let results = view.in_seal_order().into_iter().filter(|result| !result.abandoned);
    let result = results.max_by_key(|result| new.is_in_order_of(&result.name))?;
    let loaded = load(hub, result).ok()?;
    let job = &loaded.record.proposal.job;
    library::level(job)?;
    let cells = job.axes.get("cell").map(|cells| digest_of(cells.iter()));
    if !new.is_in_order_of(&result.name) && cells != new.catalogue {
        return None;
    }
    let tables = loaded.tables();
    let groups = tables.iter().find(|table| table.name == "groups")?;
    let column = groups.header().iter().position(|name| *name == "sum_squares")?;
    let [mut own, mut bound] = [0u128; 2];
    for at in groups.positions() {
        if let (Field::Text(group), Field::Number(squares, scale)) =
            (groups.field(at, 0), groups.field(at, column))
            && scale == 2 * input.scale
        {
            own = own.saturating_add(netted.sizes.get(group).copied().unwrap_or_default());
            bound = bound.saturating_add(squares.unsigned_abs().isqrt());
        }
    }
    let [_, most] = sight.bounds(bound, bound);
    let is_slip = bound > 0 && own > netted.gross / 2 && own > most.saturating_mul(FACTOR);
    is_slip.then(|| Unlike { session: result.name.clone(), difference: too_large(&input.name) })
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
            // A repeat has its note already.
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

async fn filed(hub: &Arc<Hub>) -> Result<Vec<Filed>, Problem> {
    let hub = hub.clone();
    Ok(blocking(move || hub.transact(|disk| FILED.salvage(disk, &()))).await?.unwrap_or_default())
}

/// The last counted book of the same standing order, or else for the same catalogue.
async fn last_counted(hub: &Arc<Hub>, new: &Sketch) -> Result<Option<Filed>, Problem> {
    let filed = filed(hub).await?;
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
