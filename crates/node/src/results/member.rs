//! The member's report: a night's saved [comparison](super::comparisons), with the bank's [positions](super::own)
//! and its warnings, which are added when it is read.

use super::{
    brief::{brief, previous_cutoff},
    comparisons::{KeptReport, kept, night_before},
    facts::{Facts, facts},
    own::{self, Own},
    read::{has_expired, read},
    warnings::{publication, warnings},
};
use crate::{
    api::*,
    hub::Hub,
    loaded::{Brief, Loaded},
};
use std::{collections::HashSet, sync::Arc};
use tidewater_report::Comparison;

/// A report, before a part of it is chosen.
pub(crate) struct WholeReport {
    pub summary: ResultSummary,
    pub bank: String,
    pub brief: Brief,
    /// The kept report, whose lines have the positions.
    pub kept: KeptReport,
    pub facts: Facts,
    /// The night before, if it is gone and no note tells how the breaches have changed since.
    pub lost_previous: Option<String>,
    pub own: Own,
    /// Whether its reader may see the positions that have no line.
    pub shows_book: bool,
    pub warnings: Vec<Warning>,
    pub publication: Option<crate::api::Edition>,
}

pub(crate) fn report(
    hub: &Arc<Hub>,
    summary: ResultSummary,
    shows_book: bool,
) -> Result<WholeReport, Problem> {
    let brief = brief(hub, &summary)?;
    let bank = hub.view().service()?.bank().to_owned();
    let mut warnings = warnings(hub, &summary, &brief)?;
    let mut kept = if brief.is_clearing { kept(hub, &summary)? } else { KeptReport::default() };
    let has_positions = brief.is_clearing && !kept.is_converted;
    let own = if has_positions { own::positions(hub, &summary)? } else { Own::default() };
    if may_lack_rows(&warnings) {
        doubt_cures(hub, &summary, &mut kept)?;
    }
    warnings.extend(resume_doubted(hub, &summary, &mut kept)?);
    kept.comparison.lines.iter_mut().for_each(|line| own.positions.fill(line));
    let facts = match facts(hub, &summary) {
        Err(_) if !brief.is_clearing => Facts::default(),
        facts => facts?,
    };
    let publication = publication(hub, &summary)?;
    let lost_previous = match brief.is_clearing && kept.previous.is_none() {
        true => previous_cutoff(hub, &summary.name, |brief| brief.is_none_or(|it| it.is_clearing))?,
        false => None,
    };
    let lost_previous = match lost_previous {
        Some(night) if has_expired(hub, &night)? => Some(night.name),
        _ => None,
    };
    Ok(WholeReport {
        summary,
        bank,
        brief,
        kept,
        facts,
        lost_previous,
        own,
        shows_book,
        warnings,
        publication,
    })
}

fn may_lack_rows(warnings: &[Warning]) -> bool {
    warnings.iter().any(|it| matches!(it.kind, WarningKind::SetAside | WarningKind::DamagedNotes))
}

/// A breach is not new if the report before has doubted its cure. It stays new, with a warning, if only
/// that night's lost notes could tell.
fn resume_doubted(
    hub: &Arc<Hub>,
    tonight: &ResultSummary,
    own: &mut KeptReport,
) -> Result<Option<Warning>, Problem> {
    let mut new =
        own.comparison.lines.iter_mut().filter(|it| it.change == Some(Change::New)).peekable();
    let Some(previous) = night_before(hub, tonight)?.filter(|_| new.peek().is_some()) else {
        return Ok(None);
    };
    let mut before = kept(hub, &previous)?;
    if before.comparison.cures.is_empty() {
        return Ok(None);
    }
    let warned = warnings(hub, &previous, &brief(hub, &previous)?)?;
    if !may_lack_rows(&warned) {
        return Ok(None);
    }
    doubt_cures(hub, &previous, &mut before)?;
    let Comparison { lines, cures, .. } = &before.comparison;
    let cured = cures.iter().flat_map(|it| &it.1).map(|place| &lines[*place as usize]);
    let doubted = cured.filter(|it| it.change == Some(Change::Unconfirmed));
    let doubted = HashSet::<_>::from_iter(doubted.map(|it| (it.level(), it.label())));
    let mut back = new.filter(|it| doubted.contains(&(it.level(), it.label())));
    if warned.iter().any(|it| it.kind == WarningKind::SetAside) {
        back.for_each(|it| it.change = Some(Change::Continuing));
        return Ok(None);
    }
    let text = format!(
        "This node's disk lacks its notes on {}, so a breach that is called new may only have been set \
         aside then. `tidewater recover` brings them back.",
        previous.name
    );
    Ok(back.next().map(|_| Warning { kind: WarningKind::DamagedNotes, text }))
}

/// A row that was set aside may be a position of the breach's night, under another name.
fn doubt_cures(hub: &Hub, tonight: &ResultSummary, kept: &mut KeptReport) -> Result<(), Problem> {
    let Comparison { lines, cures, .. } = &mut kept.comparison;
    for (name, places) in cures {
        // Two rosters may have used one name.
        let night = hub.view().result(name).filter(|it| it.index != tonight.index).cloned();
        let (held, loaded) = match night {
            Some(night) if !has_expired(hub, &night)? => {
                (own::positions(hub, &night)?, Some(read(hub, &night)?))
            }
            _ => (Own::default(), None),
        };
        let cured = places.iter().map(|place| &*lines[*place as usize].group);
        let night = loaded.as_ref().and_then(Loaded::night);
        let groups = night.map(|night| held.positions.groups_held(&night, cured));
        for place in places {
            let line = &mut lines[*place as usize];
            let may_be_held = match &line.cell {
                Some(cell) => held.positions.get(Level::Cell, cell) != Some(0),
                None => groups.as_ref().is_none_or(|it| it.contains(&*line.group)),
            };
            if may_be_held {
                line.change = Some(Change::Unconfirmed);
            }
        }
    }
    Ok(())
}
