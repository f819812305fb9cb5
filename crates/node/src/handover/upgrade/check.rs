//! What an upgrade would interrupt.

use super::{
    convert, first, guard, migrations, orders, scratch::ScratchDisk, trial::earlier_release,
};
use crate::{
    Error, Folder, RosterFile, archive,
    hub::unix_ms,
    proposals, resources,
    standing::{Standing, store},
};
use serde::Serialize;
use std::sync::Arc;
use tidewater_base::{Digest, Disk, MemoryDisk, Release};
use tidewater_protocol::{inheritance::Estate, this_release};
use tidewater_store::released;
use tidewater_upgrade::{first::Released, renewed};

/// How often a folder is read before a failure is believed.
pub(super) const READS: usize = 5;

/// What the first start of this release would do to a folder of an earlier one.
#[derive(Clone, Debug, Default, Serialize)]
pub struct UpgradeCheck {
    /// Whether an earlier release owns the folder, and can still use it. If not, all else is empty.
    pub needed: bool,
    /// The sessions that the bank has approved and has no result of. They would be interrupted.
    pub open_sessions: Vec<String>,
    /// The sessions that banks or filers may hold receipts for. The node would refuse to start.
    pub held_by_receipts: Vec<String>,
    /// A result or a change of roster that is under way, for which the node would refuse to start.
    pub unsettled: Option<String>,
    /// The fingerprint of a roster that a change is under way to.
    pub roster_change: Option<Digest>,
    /// Whether the standing order would get the mended text of its program.
    pub order_renewed: bool,
    /// The prefixes of the standing orders that would approve nothing until the bank sets them again.
    pub unconfirmed_orders: Vec<String>,
    /// Those for which no layout can be drafted. Their nights take no book until the bank gives one.
    pub orders_without_layout: Vec<String>,
    /// Why this release would refuse the standing order's sessions.
    pub order_refused: Option<String>,
}

/// What the check reads of a folder.
struct EarlierFolder {
    estate: Estate,
    /// The fingerprint of the roster that it serves.
    serving: Digest,
    orders: Vec<Result<Standing, String>>,
    order_renewed: bool,
    unconfirmed: Vec<String>,
}

/// Reads a bank's folder, whose node may be running, and changes nothing.
pub fn check_upgrade(folder: &Folder) -> Result<UpgradeCheck, Error> {
    let roster = folder.roster()?;
    let Some(from) =
        earlier_release(folder, this_release()?)?.filter(|from| *from < Release::FIRST_TO_STAGE)
    else {
        return Ok(UpgradeCheck::default());
    };
    folder.check_for_recovery_keys()?;
    let read = || if from == 1 { read_first(folder) } else { read_tables(folder, from) };
    // A running node may erase a file between two reads, which looks like damage.
    let contents = (1..READS).fold(read(), |contents, _| contents.or_else(|_| read()));
    let EarlierFolder { estate, serving, orders, order_renewed, unconfirmed } = contents
        .map_err(|cause| Error::Start(format!("{cause}. If the node is running, try again")))?;
    let resources = resources::measure(folder, &folder.config()?, &roster);
    let refusal = |order: Result<Standing, String>| {
        let order = order?;
        let proposal = order.proposal(&order.next(unix_ms() / 1000));
        proposals::check_resources(&proposal, &RosterFile::from(&roster).names(), &resources)
            .map_err(|problem| problem.message)
    };
    let signed = estate.succession.as_ref().map(|succession| succession.statement.successor());
    let unlaid = orders.iter().flatten().filter(|order| order.layout.is_none());
    Ok(UpgradeCheck {
        needed: true,
        unsettled: guard::unsettled(folder, serving, &estate)?,
        held_by_receipts: guard::unreleased(folder, from, serving, &estate)?,
        open_sessions: estate.unfinished.into_iter().map(|open| open.proposal.name).collect(),
        roster_change: signed.or(estate.approved),
        order_renewed,
        unconfirmed_orders: unconfirmed,
        orders_without_layout: unlaid.map(|order| order.timetable.prefix.clone()).collect(),
        order_refused: orders.into_iter().find_map(|order| refusal(order).err()),
    })
}

fn read_first(folder: &Folder) -> Result<EarlierFolder, Error> {
    let mut old = Released::open(&folder.data_path())?;
    let order = old.standing_order();
    let estate = old.estate();
    let roster = old.rosters.last().map(|roster| roster.id()).unwrap_or_default();
    let mut lineage = MemoryDisk::default();
    migrations::keep_rosters(&mut lineage, old.terms(), None);
    let contents = EarlierFolder {
        serving: roster,
        estate,
        order_renewed: order.as_ref().is_some_and(|order| renewed(&order.job).is_some()),
        unconfirmed: order.iter().map(|order| order.prefix.clone()).collect(),
        orders: order
            .map(|order| orders::today(&mut lineage, first::standing(order)))
            .into_iter()
            .collect(),
    };
    old.verdict()?;
    Ok(contents)
}

fn read_tables(folder: &Folder, from: u32) -> Result<EarlierFolder, Error> {
    let copy =
        || ScratchDisk::over(released::read(&folder.archive_path(), &archive::disk_name(from)));
    let order_renewed = orders::earlier_jobs(&mut copy()).iter().any(|job| renewed(job).is_some());
    let mut draft = copy();
    let estate = convert::migrate(folder, from, &mut draft)?;
    let serving = convert::serving(folder, &mut draft)?;
    let imported = store::IMPORTS.get(&mut draft, &()).unwrap_or_default().orders;
    let orders = store::all(&mut draft);
    let unconfirmed =
        orders.values().filter(|order| imported.iter().all(|(_, it)| *it != order.digest));
    let unconfirmed = unconfirmed.map(|order| order.timetable.prefix.clone()).collect();
    let orders = orders.into_values().map(Arc::unwrap_or_clone).map(Ok).collect();
    draft.commit()?;
    Ok(EarlierFolder { estate, serving, orders, order_renewed, unconfirmed })
}
