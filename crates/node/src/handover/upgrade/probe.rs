//! What this release checks of itself, when a node of an earlier one stages it.

use super::{
    conditions, copy, earlier_release,
    succession::{draft, last_roster, lineage, lineage_to},
};
use crate::{
    Config, Error, Folder, RosterFile, archive::disk_name, handover::staging::Probed, proposals,
    resources, standing::store, tls::Certified,
};
use std::collections::BTreeMap;
use tidewater_base::{Disk, Roster};
use tidewater_protocol::{
    Cutoff, Ledger, Proposal,
    archive::{CERTIFICATES, PROPOSALS, listing},
    decisions::{Decision, Row, Subject},
    ledger::Lasting,
    orders::is_night_of,
    this_manifest, this_release,
};
use tidewater_store::released;

/// The free disk that the new roster needs to start, beside the copy.
const SPARE: u64 = 16 << 20;
/// How often a folder is read before a failure is believed.
const READS: usize = 5;

/// Rehearses this release's rules, converts the archive and the encoded lasting state in memory, and weighs the
/// job of each series and open night. The folder's node may be running, and nothing that it reads is changed. It
/// also gives what the owner may have to do before the switch.
pub fn probe(folder: &Folder, state: Option<&[u8]>) -> Result<(Probed, Vec<String>), Error> {
    let (manifest, config, roster) = (this_manifest()?, folder.config()?, folder.roster()?);
    // First, as every other check takes some of that room.
    check_room(folder)?;
    let state = state.map(|state| check_state(folder, &roster, state)).transpose()?;
    let (resources, banks) =
        (resources::measure(folder, &config, &roster), RosterFile::from(&roster).names());
    check_certificates(folder, &config)?;
    check_archive(folder)?;
    let mut faults = Vec::new();
    for (prefix, night) in nights(folder)? {
        let needs = proposals::needs(&night, &banks);
        if let Err(cause) = needs.and_then(|needs| proposals::check_resources(&needs, &resources)) {
            faults.push(format!("the series {prefix:?} would not run: {cause}"));
        }
    }
    let approved = state.map(|state| approved_nights(folder, &roster, &state)).transpose()?;
    for night in approved.into_iter().flatten() {
        // One that is unfit for these members waits for none of them.
        let Ok(needs) = proposals::needs(&night, &banks) else { continue };
        if let Err(cause) = proposals::check_resources(&needs, &resources) {
            faults.push(format!("the night {:?} would not open again: {cause}", night.name));
        }
    }
    // Only a running ledger takes a mended order, and after the switch that is this release's.
    if let Some(fault) = faults.first()
        && !has_switched(folder)?
    {
        return Err(Error::start(fault));
    }
    // The earlier release may see no cause for that consent, so the lack of it stops no staging.
    faults.extend(orders_without_consent(folder)?);
    let advice =
        faults.iter().map(|fault| format!("once the node has switched, {fault}")).collect();
    let conditions = conditions::needed_of(owner(folder)?);
    Ok((Probed { manifest, conditions }, advice))
}

/// What to say of each order that needs consent by this release's rule, and lacks it.
fn orders_without_consent(folder: &Folder) -> Result<Vec<String>, Error> {
    let orders = reread(|| Ok(store::all(&mut draft(folder, owner(folder)?)?)))?;
    let mut orders = Vec::from_iter(orders.into_values());
    orders.sort_by_key(|order| order.set_unix_ms);
    let latest = BTreeMap::from_iter(orders.iter().map(|order| (&order.timetable.prefix, order)));
    let faults = latest.into_iter().filter_map(|(prefix, order)| {
        let cause = order.withholds_consent(&order.job)?;
        Some(format!("the series {prefix:?} will approve no night, as {cause}"))
    });
    Ok(faults.collect())
}

/// Refuses a state that this release cannot read.
fn check_state(folder: &Folder, roster: &Roster, state: &[u8]) -> Result<Lasting, Error> {
    if Lasting::is_too_old(state) {
        let from = owner(folder)?;
        return Err(Error::Start(format!(
            "this bank runs release {from}, and must switch to release {0} first. Run `tidewater upgrade \
             stage {0}`, and stage this release after that switch",
            from + 1
        )));
    }
    let unread = || Error::start("this release cannot read the ledger's lasting state");
    let state = Lasting::decode(state).ok_or_else(unread)?;
    Ledger::starting_from(roster, state.clone());
    Ok(state)
}

/// The nights without a result that this bank and a quorum approve. They would open again after the switch.
fn approved_nights(
    folder: &Folder,
    roster: &Roster,
    state: &Lasting,
) -> Result<Vec<Proposal>, Error> {
    // A folder that was restored from its keys alone has no card.
    let own = state.decisions.of(&folder.card().map(|it| it.name).unwrap_or_default());
    let has_quorum = |subject: &Subject, terms| {
        let approves = |row: &Row| row.get(subject).and_then(Decision::in_force) == Some(terms);
        state.decisions.rows().filter(|(_, row)| approves(row)).count()
            >= roster.committee().quorum()
    };
    let approved = Vec::from_iter(own.iter().filter_map(|(subject, decision)| {
        let terms = decision.in_force().filter(|_| matches!(subject, Subject::Approval(_)))?;
        has_quorum(subject, terms).then_some(terms)
    }));
    reread(|| {
        let disk = &mut draft(folder, owner(folder)?)?;
        let results = listing(disk);
        let nights = approved.iter().filter_map(|terms| PROPOSALS.salvage(disk, terms));
        Ok(nights.filter(|night| results.iter().all(|it| it.name != night.name)).collect())
    })
}

/// Whether the folder proves that a quorum has switched to this release. The node's state may then be an old one,
/// which nothing can change, and it has no vote left.
fn has_switched(folder: &Folder) -> Result<bool, Error> {
    let old = || draft(folder, owner(folder)?);
    Ok(reread(|| lineage_to(this_release()?, folder, &mut old()?, &|_| None))?.is_some())
}

/// Nothing of the earlier release is erased before the copy is whole, so only what is free now counts.
pub(super) fn check_room(folder: &Folder) -> Result<(), Error> {
    let (archive, name) = (folder.archive_path(), disk_name(owner(folder)?));
    let needed =
        resources::taken_by(&archive.join(&name)) + released::room_to_read(&archive, &name) + SPARE;
    match resources::free_at(&archive) {
        Some(free) if free < needed => Err(Error::Start(format!(
            "a copy of the archive needs {} MiB, and the disk has {} MiB free",
            needed.div_ceil(1 << 20),
            free >> 20
        ))),
        _ => Ok(()),
    }
}

/// Reads the whole archive, as the switch will.
pub(super) fn check_archive(folder: &Folder) -> Result<(), Error> {
    let old = || Ok::<_, Error>(released::read(&folder.archive_path(), &disk_name(owner(folder)?)));
    reread(|| Ok(copy::read_all(&mut old()?.in_chunks(), |_, _| Ok(()))?))
}

/// Reads the certificates that a start does. The running node bears one that has gone bad since its own.
fn check_certificates(folder: &Folder, config: &Config) -> Result<(), Error> {
    let api = config.tls.as_ref().filter(|_| config.api.is_some() && !config.plain);
    let listener = config.filers.as_ref().and_then(|filers| filers.tls.as_ref());
    api.into_iter().chain(listener).try_for_each(|tls| Certified::open(folder, tls).map(drop))
}

/// A running node may erase a file between two reads, which looks like damage.
fn reread<T>(read: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    (1..READS).fold(read(), |outcome, _| outcome.or_else(|_| read()))
}

fn owner(folder: &Folder) -> Result<u32, Error> {
    let own = this_release()?;
    Ok(earlier_release(folder, own)?.unwrap_or(own.number))
}

/// By prefix, a night of each of the bank's series. Its job is the order's own. Only the ledger knows a
/// publisher's tables, so such a series takes the job of its last result among today's members, if it has one.
pub(super) fn nights(folder: &Folder) -> Result<BTreeMap<String, Proposal>, Error> {
    reread(|| {
        let disk = &mut draft(folder, owner(folder)?)?;
        let epochs = lineage(folder, disk)?;
        let members = RosterFile::from(&last_roster(&epochs)?).names();
        let alike = epochs.iter().filter(|it| it.roster.names() == members);
        let alike = Vec::from_iter(alike.flat_map(|it| it.roster.roster()).map(|it| it.id()));
        let (results, mut orders) = (listing(disk), Vec::from_iter(store::all(disk).into_values()));
        orders.sort_by_key(|order| order.set_unix_ms);
        let mut nights = BTreeMap::new();
        for order in orders {
            let prefix = order.timetable.prefix.clone();
            let has_publisher = order.terms().publishing.is_some();
            let last = results
                .iter()
                .filter(|it| has_publisher && alike.contains(&it.place.roster))
                .filter(|it| is_night_of(&it.name, &prefix))
                .max_by_key(|it| &it.name);
            let last = last.and_then(|it| CERTIFICATES.get(disk, &it.place));
            let last = last.and_then(|it| PROPOSALS.salvage(disk, &it.statement.proposal));
            if last.is_none() && has_publisher && !order.gives_tables {
                nights.remove(&prefix);
                continue;
            }
            let (job, cold) = last.map_or((order.job.clone(), order.cold), |it| (it.job, it.cold));
            nights.insert(
                prefix.clone(),
                Proposal { name: prefix, job, cutoff: Cutoff::Manual, cold },
            );
        }
        disk.commit()?;
        Ok(nights)
    })
}
