//! Turns earlier releases' standing orders into documents, and lists those that the ledger is to import.
//!
//! Only the fourth release's ledger said which orders stood. Any other may be a backup's, which the bank
//! has replaced or cleared since. It is kept, and approves nothing until the bank sets it again.

use super::earlier::Earlier;
use crate::{
    Error,
    api::{Timetable, cutoff_unix_s},
    archive::EPOCHS,
    handover::upgrade::jobs::revived,
    series::{date_in, is_night_of},
    standing::{
        Imports, Standing,
        store::{self, DOCUMENTS, IMPORTS},
    },
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Disk, Table, fresh_entropy};
use tidewater_program::{
    Job, is_currency_code,
    library::{level, source_at},
};
use tidewater_protocol::{
    Proposal,
    archive::{CERTIFICATES, PROPOSALS},
    decisions::Extent,
    inheritance::Estate,
    name_digest,
};
use tidewater_tables::{Layout, format_decimal};
use tidewater_upgrade::fourth::{
    self,
    archive::{LAST_NIGHTS, Note, USUAL_BOOKS},
};

/// The one order that the second release kept.
const SOLE_ORDER: Table<(), SoleOrder> = Table::public("schedule", 1);

#[derive(Serialize, Deserialize)]
struct SoleOrder {
    timetable: fourth::Timetable,
    set_unix_ms: u64,
    job: Arc<Job>,
    cold: bool,
    skipped: Option<String>,
}

/// Puts the order of either of the first two releases where the third kept its orders.
pub(super) fn file(disk: &mut dyn Disk, order: &fourth::Standing) {
    let key = name_digest(&order.timetable.prefix);
    Table::public("orders", 1).put(disk, &key, order);
}

pub(super) fn file_the_sole_order(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    if let Some(SoleOrder { timetable, set_unix_ms, job, cold, skipped }) =
        SOLE_ORDER.get(disk, &())
    {
        let (since_unix_ms, skipped) = (set_unix_ms, skipped.into_iter().collect());
        file(disk, &fourth::Standing { timetable, set_unix_ms, since_unix_ms, job, cold, skipped });
    }
    SOLE_ORDER.clear(disk);
    Ok(())
}

/// The orders' jobs in an archive that has not been migrated.
pub(super) fn earlier_jobs(disk: &mut dyn Disk) -> Vec<Arc<Job>> {
    let orders = fourth::orders(disk, &Default::default()).into_values().map(|it| it.standing.job);
    orders.chain(SOLE_ORDER.get(disk, &()).map(|order| order.job)).collect()
}

/// It needs the lineage in today's layout.
pub(super) fn make_documents(earlier: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    let salt = salt(earlier, disk)?;
    let notes = USUAL_BOOKS.salvage(disk, &()).unwrap_or_default();
    USUAL_BOOKS.clear(disk);
    let withdrawn = earlier.logged.words.iter().filter(|(_, word)| word.proposal.is_none());
    let cancelled = withdrawn.map(|(name, _)| name.clone()).collect();
    let extent = earlier.logged.extent.clone().map(|(roster, lists)| Extent { roster, lists });
    let mut imports = Imports { orders: Vec::new(), cancelled, extent };
    for (prefix, old) in fourth::orders(disk, &earlier.logged) {
        let is_unused = |name: &&String| !earlier.logged.names.contains_key(*name);
        imports.cancelled.extend(old.standing.skipped.iter().filter(is_unused).cloned());
        let order = today(disk, old.standing).map_err(Error::Start)?;
        let layout = draft_layout(&notes, &prefix);
        let gives_tables = order.timetable.follow.is_some();
        let order = Standing { layout, gives_tables, ..order }.salted(salt);
        DOCUMENTS.put(disk, &order.digest, &order);
        imports
            .orders
            .extend((old.is_current && !old.is_inherited).then_some((prefix, order.digest)));
    }
    IMPORTS.put(disk, &(), &imports);
    for name in ["orders", "order-tags", "order-changes"] {
        Table::<Digest, ()>::public(name, 1).clear(disk);
    }
    for name in ["disk-stamps", "carried", "approved-groupings"] {
        Table::<(), ()>::public(name, 1).clear(disk);
    }
    Ok(())
}

/// Gives each order the tables that its import reviews. An interrupted night's are only in the estate.
pub(super) fn note_last_nights(estate: &Estate, disk: &mut dyn Disk) {
    for (digest, order) in store::all(disk) {
        let last_night = last_night(estate, disk, &order);
        DOCUMENTS.put(disk, &digest, &Standing { last_night, ..Arc::unwrap_or_clone(order) });
    }
    LAST_NIGHTS.clear(disk);
}

/// The order's program over the tables of the last night that the bank approved, if they fit.
fn last_night(estate: &Estate, disk: &mut dyn Disk, order: &Standing) -> Option<Arc<Job>> {
    let prefix = &order.timetable.prefix;
    let verdicts =
        CERTIFICATES.keys(disk).into_iter().filter_map(|it| CERTIFICATES.salvage(disk, &it));
    let ran = verdicts.map(|it| (it.statement.session, it.statement.proposal));
    let nights = BTreeMap::from_iter(ran.filter(|(name, _)| is_night_of(name, prefix)));
    let mut nights = nights.values().rev().filter_map(|digest| PROPOSALS.salvage(disk, digest));
    let is_night = |it: &Proposal| order.is_night(&it.name, cutoff_unix_s(it.cutoff));
    let newest = nights.find(is_night);
    // This outlasts a result that is discarded.
    let saved = LAST_NIGHTS.salvage(disk, &name_digest(prefix)).map(|it| (it.name, it.job));
    let open = estate.unfinished.iter().map(|it| it.proposal.clone()).filter(is_night);
    let known = saved.into_iter().chain(newest.into_iter().chain(open).map(|it| (it.name, it.job)));
    let (_, last) = known.max_by(|a, b| a.0.cmp(&b.0))?;
    let last = revived(disk, last);
    let mut job = Job { source: order.job.source.clone(), ..Job::clone(&last) };
    match level(&order.job).filter(|_| level(&last).is_some()) {
        Some(level) => job.source = source_at(level, &job),
        None if job.source == last.source => {}
        None => return None,
    }
    Some(job.into())
}

/// A layout for plain files, from the note of a series' last book. Its range runs from a tenth of the
/// power of ten that is nearest the gross to just under ten times that, so it shows little of that book.
fn draft_layout(notes: &[Note], prefix: &str) -> Option<String> {
    let dated = notes.iter().filter_map(|note| Some((date_in(&note.session, prefix)?, note)));
    let (_, note) = dated.max_by_key(|(date, _)| *date)?;
    // No note says how the file ended, and a job whose files have no last line end must go on.
    let mut layout = Layout::default();
    layout.final_newline = false;
    for input in &note.inputs {
        let below = 10u128.pow(input.least.checked_ilog10()?);
        // Halfway between two powers, by ratio, is the root of ten.
        let is_nearer_below = input.least as f64 / (below as f64) < 10f64.sqrt();
        let power =
            i128::try_from(below).ok()?.checked_mul(if is_nearer_below { 1 } else { 10 })?;
        let low = format_decimal(power, input.scale + 1);
        let high = format_decimal(power.checked_mul(10)? - 1, input.scale);
        layout.set("gross", &format!("{}={low}..{high}", input.name)).ok()?;
        layout.currency =
            layout.currency.take().or(input.currency.clone().filter(|it| is_currency_code(it)));
    }
    (!note.inputs.is_empty()).then(|| layout.to_string())
}

/// Each upgrade of one folder gives its order the same digest, so a backup's still stands if the order does.
fn salt(earlier: &Earlier, disk: &mut dyn Disk) -> Result<[u8; 32], Error> {
    let roster = EPOCHS.get(disk, &()).and_then(|epochs| epochs.last()?.roster.roster().ok());
    let own = roster.map(|it| earlier.folder.identity_in(it.into())).transpose()?.flatten();
    Ok(own.map_or_else(fresh_entropy, |it| it.secrets.derive("tidewater 1 imported order", &())))
}

/// An order with its job as it is to run today.
pub(super) fn today(disk: &mut dyn Disk, old: fourth::Standing) -> Result<Standing, String> {
    let fourth::Timetable {
        prefix,
        cutoff,
        cutoff_utc,
        holidays,
        days,
        lead_minutes,
        follow,
        max_change_percent,
    } = old.timetable;
    let cutoff = cutoff.or(cutoff_utc.map(|times| format!("{times} UTC"))).unwrap_or_default();
    let timetable = Timetable {
        prefix,
        cutoff,
        holidays,
        days,
        lead_minutes,
        follow,
        max_change_percent,
        ..Timetable::default()
    };
    let order = Standing::stored(timetable, revived(disk, old.job), old.cold)?;
    Ok(Standing { set_unix_ms: old.set_unix_ms, since_unix_ms: old.since_unix_ms, ..order })
}
