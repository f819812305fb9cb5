//! The bank's positions on their way from a report to its records, and back after a lost disk.

use super::{
    brief::brief,
    comparisons::kept,
    counted::Counted,
    own::positions,
    read::{has_expired, is_discarded, load},
    recovered::RECOVERED,
    sealed_books::BOOKS,
};
use crate::{
    api::{Level, Problem, ResultSummary},
    hub::Hub,
    sealer::{MAX_RECORDED_GROUPS, position_bound},
};
use std::collections::{BTreeSet, HashSet};
use tidewater_base::{Digest, Disk};
use tidewater_protocol::{
    archive::OPENINGS,
    name_digest,
    records::{Amounts, Bucket, Content, Sealer},
};

/// Whether this bank may have positions in a result.
pub(crate) enum Clearing {
    /// It may, from this input.
    Input(Digest),
    NoPositions,
    /// The result was passed over, and may yet come.
    NotYetKnown,
}

pub(crate) fn clearing_input(hub: &Hub, summary: &ResultSummary) -> Result<Clearing, Problem> {
    if summary.abandoned || is_discarded(hub, summary)? {
        return Ok(Clearing::NoPositions);
    } else if has_expired(hub, summary)? {
        return Ok(Clearing::NotYetKnown);
    } else if !brief(hub, summary)?.is_clearing {
        return Ok(Clearing::NoPositions);
    }
    let counted = Counted::in_result(hub, summary)?;
    Ok(counted.map_or(Clearing::NoPositions, |counted| Clearing::Input(counted.input)))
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
    // The results decide which rows are recorded, so a record's length shows nothing of the book.
    let lines = kept(hub, summary)?.comparison.lines;
    let of_rows = |level: Level| {
        let rows = lines.iter().filter(|line| line.level() == level);
        let shown = HashSet::<_>::from_iter(rows.map(|line| line.label()));
        let shown =
            (0..).zip(&job.axes[level.word()]).filter(|(_, label)| shown.contains(label.as_str()));
        let shown = Vec::from_iter(shown.map(|(at, label)| Some((at, known.get(level, label)?))));
        let (places, own): (Vec<u32>, _) = shown.iter().flatten().copied().unzip();
        (shown.is_empty() || !places.is_empty()).then(|| (places, Amounts::new(own, bound)))
    };
    let groups = if job.axes["group"].len() <= MAX_RECORDED_GROUPS {
        let all = job.axes["group"].iter().map(|label| known.get(Level::Group, label));
        let all = all.collect::<Option<_>>();
        all.map(|all| Content::Groups { input, positions: Amounts::new(all, bound) })
    } else {
        of_rows(Level::Group).map(|(groups, positions)| Content::BreachedGroups {
            input,
            groups,
            positions,
        })
    };
    let cells =
        of_rows(Level::Cell).map(|(cells, positions)| Content::Cells { input, cells, positions });
    Ok([groups, cells])
}

/// Saves the positions that a record holds, if any, until the report takes them.
pub(crate) fn recover(disk: &mut dyn Disk, content: &Content) {
    let (input, level, places, positions) = match content {
        Content::Groups { input, positions } => (input, Level::Group, None, positions),
        Content::BreachedGroups { input, groups, positions } => {
            (input, Level::Group, Some(groups), positions)
        }
        Content::Cells { input, cells, positions } => (input, Level::Cell, Some(cells), positions),
        _ => return,
    };
    let values = positions.values();
    let places = places.cloned().unwrap_or_else(|| (0..values.len() as u32).collect());
    RECOVERED.put(disk, &(*input, level as u64), &places.into_iter().zip(values).collect());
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
        let (places, values): (Vec<u32>, _) = saved.into_iter().unzip();
        // The job that has their bound may not be here.
        let positions = Amounts::new(values, i128::MAX);
        if of_cells {
            Content::Cells { input, cells: places, positions }
        } else if places.iter().copied().eq(0..places.len() as u32) {
            Content::Groups { input, positions }
        } else {
            Content::BreachedGroups { input, groups: places, positions }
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

pub(crate) fn has_recovered(hub: &Hub) -> Result<bool, Problem> {
    hub.transact(|disk| !RECOVERED.keys(disk).is_empty())
}

/// Erases the recovered positions of all other inputs, such as drafts.
pub(crate) fn retain_recovered(hub: &Hub, inputs: &BTreeSet<Digest>) -> Result<(), Problem> {
    hub.transact(|disk| {
        for key in RECOVERED.keys(disk).iter().filter(|(input, _)| !inputs.contains(input)) {
            RECOVERED.remove(disk, key);
        }
    })
}
