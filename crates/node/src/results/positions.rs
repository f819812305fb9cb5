//! The bank's positions on their way from a report to its records, and back after a lost disk.

use super::{
    brief::brief,
    counted::Counted,
    member::kept,
    own::positions,
    read::{has_expired, load},
    recovered::RECOVERED,
    sealed_books::BOOKS,
};
use crate::{
    api::{Level, Problem, ResultSummary},
    hub::Hub,
    sealer::position_bound,
};
use std::collections::{BTreeSet, HashSet};
use tidewater_base::Digest;
use tidewater_protocol::{
    archive::OPENINGS,
    name_digest,
    records::{Amounts, Bucket, Content, Sealer},
};

/// This bank's input to a result, if it may have positions in that.
pub(crate) fn clearing_input(
    hub: &Hub,
    summary: &ResultSummary,
) -> Result<Option<Digest>, Problem> {
    if summary.abandoned || has_expired(hub, summary)? || !brief(hub, summary)?.is_clearing {
        return Ok(None);
    }
    Ok(Counted::in_result(hub, summary)?.map(|counted| counted.input))
}

/// What the records of a result's groups and of its report's cells hold, as far as the disk has that.
pub(crate) fn to_seal(
    hub: &Hub,
    summary: &ResultSummary,
    input: Digest,
) -> Result<[Option<Content>; 2], Problem> {
    let known = positions(hub, summary)?.positions;
    if !known.has_any() {
        return Ok([None, None]);
    }
    let job = load(hub, summary)?.record.proposal.job.clone();
    let Some(bound) = position_bound(&job) else { return Ok([None, None]) };
    let groups = job.axes["group"].iter().map(|label| known.get(Level::Group, label));
    let groups = groups.collect::<Option<_>>().map(|all| Amounts::new(all, bound));
    // The results decide which cells have rows, so the record's length shows nothing of the book.
    let lines = kept(hub, summary)?.comparison.lines;
    let shown = HashSet::<_>::from_iter(lines.iter().filter_map(|line| line.cell.as_ref()));
    let shown = (0..).zip(&job.axes["cell"]).filter(|(_, label)| shown.contains(label));
    let shown = Vec::from_iter(shown.map(|(at, label)| Some((at, known.get(Level::Cell, label)?))));
    let (cells, own): (Vec<u32>, _) = shown.iter().flatten().copied().unzip();
    let has_cells = shown.is_empty() || !cells.is_empty();
    Ok([
        groups.map(|positions| Content::Groups { input, positions }),
        has_cells.then(|| Content::Cells { input, cells, positions: Amounts::new(own, bound) }),
    ])
}

/// Saves recovered positions until the report takes them: of these cells, or else of every group.
pub(crate) fn recover(
    hub: &Hub,
    input: Digest,
    cells: Option<Vec<u32>>,
    positions: &Amounts,
) -> Result<(), Problem> {
    let level = if cells.is_some() { Level::Cell } else { Level::Group };
    let values = positions.values();
    let places = cells.unwrap_or_else(|| (0..values.len() as u32).collect());
    let positions = places.into_iter().zip(values).collect();
    hub.transact(|disk| RECOVERED.put(disk, &(input, level as u64), &positions))
}

/// What their record held, while those are saved.
pub(crate) fn recovered(
    hub: &Hub,
    input: Digest,
    of_cells: bool,
) -> Result<Option<Content>, Problem> {
    let level = if of_cells { Level::Cell } else { Level::Group };
    let saved = hub.transact(|disk| RECOVERED.salvage(disk, &(input, level as u64)))?;
    Ok(saved.map(|saved| {
        let (cells, values) = saved.into_iter().unzip();
        // The job that has their bound may not be here.
        let positions = Amounts::new(values, i128::MAX);
        match of_cells {
            true => Content::Cells { input, cells, positions },
            false => Content::Groups { input, positions },
        }
    }))
}

/// What the record of an input's groups holds, by the copy of its book. The engine has only the newest one's figures.
pub(crate) fn of_open_night(
    hub: &Hub,
    night: Bucket,
    input: Digest,
) -> Result<Option<Content>, Problem> {
    let book = Counted { input, opening: hub.transact(|disk| OPENINGS.salvage(disk, &input))? };
    let is_it = |name: &str| book.opening.is_some() && Bucket::of(night.roster, name) == night;
    if let Some((name, (_, plan))) = hub.view().plans.iter().find(|(name, _)| is_it(name)) {
        let name = name_digest(name);
        for number in hub.transact(|disk| BOOKS.keys_under(disk, &name))? {
            let copy = hub.transact(|disk| BOOKS.salvage(disk, &(name, number)))?;
            if let Some(copy) = copy.filter(|copy| book.has(copy)) {
                let positions = hub.sealer().groups(plan.job(), &copy);
                return Ok(positions.map(|positions| Content::Groups { input, positions }));
            }
        }
    }
    Ok(None)
}

/// Erases the recovered positions of all other inputs, such as drafts.
pub(crate) fn retain_recovered(hub: &Hub, inputs: &BTreeSet<Digest>) -> Result<(), Problem> {
    hub.transact(|disk| {
        for key in RECOVERED.keys(disk).iter().filter(|(input, _)| !inputs.contains(input)) {
            RECOVERED.remove(disk, key);
        }
    })
}
