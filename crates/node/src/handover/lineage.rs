//! The rosters in the archive, and the folder that must agree with them.
//!
//! A switch has one commit point, when the new term enters the archive. Receipts are copied before
//! it, and [`settle`] repeats whatever follows it at every start.

use super::orders::proven;
use crate::{
    Error, Folder, RosterFile,
    api::{ResultSummary, Term, upgrading, verify_lineage},
    archive::{ACCUSATIONS, BANK},
    files,
    hub::{Approved, Hub},
    upgrade::Trial,
};
use std::{collections::BTreeMap, fs, sync::Arc};
use tidewater_base::{Card, Digest, DiskError, Identity, Party, Roster, Upgrade};
use tidewater_protocol::{AnyTransfer, membership::Readers};

/// Every roster that this node knows of, ending with the one in service.
pub(super) struct Lineage {
    pub terms: Vec<Term>,
    pub rosters: Vec<Arc<Roster>>,
    /// Whether the folder's history goes further, as it does when `data/` is from a backup.
    pub is_behind: bool,
}

impl Lineage {
    pub fn current(&self) -> &Arc<Roster> {
        self.rosters.last().expect("there is a term")
    }

    /// Each earlier roster, with the term that followed it.
    pub fn past(&self) -> impl Iterator<Item = (&Arc<Roster>, &Term)> {
        self.rosters.iter().zip(&self.terms[1..])
    }

    /// This bank's place in the last roster that it holds a key of.
    pub fn last_place(&self, folder: &Folder) -> Result<Option<Identity>, Error> {
        let mut places = self.rosters.iter().rev().map(|roster| folder.identity_in(roster.clone()));
        Ok(places.find_map(Result::transpose).transpose()?)
    }

    /// The first roster, if it has a predecessor. Peers are then asked for the terms before it.
    pub fn open_end(&self) -> Option<Digest> {
        self.rosters[0].predecessor().map(|_| self.rosters[0].id())
    }

    /// Whether some handover on the way to the roster in service is not proven here, so that the
    /// node could neither trust its roster nor know all its results. The first release kept no
    /// rosters from before a member's own, so those before its upgrade are not waited for. Nor is
    /// any while the node inherits, since the inheritance may need its vote.
    pub fn awaits_transfer(&self) -> bool {
        let mut upgrades = self.rosters[1..].iter().filter_map(|roster| roster.upgrade());
        let had_first_release = upgrades.any(|upgrade| upgrade.from == 1);
        self.open_end().is_some() && !had_first_release && !self.inherits()
    }

    /// The terms up to this roster's, if there is one before it.
    pub fn leading_to(&self, roster: Digest) -> Option<&[Term]> {
        let at = self.rosters.iter().position(|known| known.id() == roster)?;
        (at > 0).then(|| &self.terms[..=at])
    }

    /// All terms, if `earlier` proves some that lead to the first.
    pub fn extended(&self, mut earlier: Vec<Term>) -> Option<Vec<Term>> {
        let first = self.open_end().filter(|_| earlier.len() > 1)?;
        // Nothing vouches for it, since the roster before it is not there.
        earlier[0].succession = None;
        verify_lineage(&earlier).ok().filter(|ids| ids.ends_with(&[first]))?;
        Some([&earlier, &self.terms[1..]].concat())
    }

    /// Whether the roster in service is an upgrade that its members have yet to certify.
    pub fn inherits(&self) -> bool {
        upgrading(&self.terms).is_some()
    }

    /// The terms that `term` leads to, while an upgrade is not certified.
    ///
    /// If an earlier release certified a change of roster, or an upgrade, that only some members
    /// saved, they derive different upgrades. A member follows that change when it hears of it, and
    /// goes back if the upgrade of the earlier roster is certified first. A certified upgrade to
    /// this release is final.
    pub fn amended(&self, term: &Term, results: &[ResultSummary]) -> Option<Vec<Term>> {
        let upgraded = self.rosters.len().checked_sub(2).filter(|_| self.inherits())?;
        let from = self.rosters.iter().position(|old| term.roster.predecessor == Some(old.id()))?;
        let has_served = results.iter().any(|result| result.roster == self.rosters[upgraded].id());
        let own = self.current().upgrade()?;
        // The release that the term leads to. A change of members stays within the earlier one.
        let reached = term.roster.step().map_or(own.from, |step| step.to);
        let is_final = reached == own.to;
        // It takes the place of the roster that we upgraded, which must have delivered nothing.
        let is_sibling = is_final && from + 1 == upgraded && !has_served;
        // It follows the roster that we upgraded.
        let is_next = from == upgraded && reached <= own.to;
        if !(is_next || is_sibling) || proven(&self.rosters[from], term).is_err() {
            return None;
        }
        let mut terms = [&self.terms[..=from], std::slice::from_ref(term)].concat();
        if !is_final {
            let next = term.roster.roster().ok()?.upgraded(Upgrade { from: reached, ..own });
            terms.push(Term { roster: (&next).into(), succession: None });
        }
        Some(terms)
    }

    /// The rosters that a member who is behind may call under. After an upgrade, those include the
    /// upgrade of each roster whose end it may have missed in an earlier release.
    pub fn retirements(&self) -> Vec<Retirement> {
        let mut all = Vec::new();
        for (at, (roster, next)) in self.past().enumerate() {
            let own = roster.is_upgrade().then(|| &self.terms[at]);
            let news = own.into_iter().chain([next]).filter(|term| term.succession.is_some());
            let like = roster.id();
            let news = news.cloned().collect::<Vec<_>>();
            for stray in self.strays(at) {
                let readers = BTreeMap::new();
                all.push(Retirement { roster: stray.into(), like, news: news.clone(), readers });
            }
            all.push(Retirement { roster: roster.clone(), like, news, readers: self.leavers(at) });
        }
        all
    }

    /// The parties of a roster that the next one dropped, each with the rosters whose results it may read.
    /// A key that its bank has replaced may have been stolen. So one that has joined again gets none.
    pub fn leavers(&self, at: usize) -> Readers {
        let (so_far, later) = self.rosters.split_at(at + 1);
        let leaver = |(party, card): (Party, &Card)| {
            let seat = |roster: &Roster| roster.cards().iter().position(|it| it.name == card.name);
            let has_it = |roster: &&Arc<Roster>| seat(roster).is_some();
            let is_back = later.iter().find(has_it).is_some();
            let own =
                so_far.iter().filter(|_| !is_back).filter_map(|it| Some((it.id(), seat(it)?)));
            later.first().filter(has_it).is_none().then(|| (party, own.collect()))
        };
        self.rosters[at].cards().iter().enumerate().filter_map(leaver).collect()
    }

    /// The upgrades of an earlier release's roster that are not in this lineage, and that a member
    /// whose folder ends with that roster would derive.
    fn strays(&self, at: usize) -> Vec<Roster> {
        let later = self.rosters[at + 1..].iter().filter_map(|roster| roster.upgrade());
        let later: Vec<_> = later.collect();
        let Some((next, last)) = later.first().zip(later.last()) else { return Vec::new() };
        // Its folder may be of a later release than the roster, if it lost its disk and was not told.
        let steps = (next.from..last.to).map(|from| Upgrade { from, to: last.to });
        let upgrades = steps.map(|step| self.rosters[at].upgraded(step));
        upgrades.filter(|stray| stray.id() != self.rosters[at + 1].id()).collect()
    }
}

/// A roster that does not serve, and what its callers are told.
pub(super) struct Retirement {
    pub roster: Arc<Roster>,
    /// The roster of the lineage that has the same cards.
    pub like: Digest,
    pub news: Vec<Term>,
    /// Those that may also fetch results, and of which rosters.
    pub readers: Readers,
}

/// Makes the folder agree with the archive, and returns this bank's place in the roster in service.
pub(super) fn settle(hub: &Hub, trial: &Trial) -> Result<(Lineage, Option<Identity>), Error> {
    let folder = &hub.folder;
    let written = hub.folder.roster()?;
    let mut terms = hub.archive.terms()?;
    if terms.is_empty() || is_dropped(hub, &terms, &written) {
        terms = first_terms(folder, &written)?;
        hub.archive.set_terms(&terms)?;
    }
    let later = later_terms(folder, &terms);
    let rosters = terms.iter().map(|term| term.roster.roster().map(Arc::new));
    let rosters = rosters.collect::<Result<_, _>>().map_err(DiskError)?;
    let lineage = Lineage { rosters, terms, is_behind: !later.is_empty() };
    let keeper = hub.archive.transact(|disk| BANK.get(disk, &()))?;
    keeper.as_ref().map_or(Ok(()), |keeper| check_keeper(folder, keeper, &lineage, &written))?;
    // A backup from before an upgrade finds that upgrade certified in the history, as a peer would tell it.
    let history = folder.history().unwrap_or_default();
    if let Some(terms) = history.iter().find_map(|term| lineage.amended(term, &hub.view().results))
    {
        hub.archive.set_terms(&terms)?;
        return settle(hub, trial);
    }
    let next =
        later.into_iter().next().filter(|next| !lineage.inherits() && !next.roster.is_upgrade());
    let current = lineage.current();
    let identity = folder.identity_in(current.clone())?;
    // On its way from a backup it passes the rosters that it was not in, or whose keys it has erased.
    if let Some(next) = next.clone().filter(|_| identity.is_none())
        && !files::exists(&folder.store_path(current.id()))?
    {
        // No engine checks its words against what the bank said there.
        hub.archive.set_terms(&[&lineage.terms[..], &[next]].concat())?;
        return settle(hub, trial);
    }
    let is_ahead = is_ahead(&written, &lineage);
    // Without the history it starts from `roster.json`, as an empty disk does, and keeps its results.
    // Only a switch from a roster of its own leads here. A store that it cannot open is another
    // bank's, or has receipts that need the key of their day.
    if is_ahead
        && identity.is_none()
        && !files::exists(&folder.store_path(current.id()))?
        && lineage.last_place(folder)?.is_some()
        && folder.identity().is_ok()
    {
        hub.archive.set_terms(&[Term { roster: RosterFile::from(&written), succession: None }])?;
        return settle(hub, trial);
    }
    // A backup from before a handover follows it again, if the key of its day is still here.
    let may_be_later =
        written.predecessor().is_some() && written.name() == current.name() && identity.is_some();
    if lineage.rosters.iter().all(|roster| roster.id() != written.id()) && !may_be_later {
        let cause = format!(
            "it belongs to roster {} of {:?}, not to the one in roster.json. Restore that file, or \
             move this folder away to start afresh",
            current.id(),
            current.name()
        );
        return Err(Error::file(folder.data_path(), cause));
    }
    if !lineage.inherits() {
        trial.erase_earlier()?;
        erase_stores(hub, |store| lineage.past().any(|(roster, _)| roster.id() == store))?;
    }
    // The earlier release could not read them.
    if !trial.is_on() && !lineage.is_behind && !is_ahead {
        let terms = if identity.is_some() { &lineage.terms } else { proven_terms(&lineage.terms) };
        let last = &lineage.rosters[terms.len() - 1];
        if written.id() != last.id() {
            folder.set_roster(last)?;
        }
        folder.set_history(terms)?;
    }
    let old_liars = hub.archive.transact(|disk| ACCUSATIONS.get(disk, &current.id()))?;
    let approved = next.or(hub.archive.approved_term()?);
    let successor = approved.filter(|term| term.roster.predecessor == Some(current.id()));
    let successor = successor.and_then(|term| {
        let roster = Arc::new(term.roster.roster().ok()?);
        Some(Arc::new(Approved { roster, term }))
    });
    let lists = |next: &Term| match next.succession.as_ref().map(|signed| &signed.statement) {
        Some(AnyTransfer::Earlier(own)) => own.names.is_some(),
        signed => signed.is_some(),
    };
    let unlisted = lineage.past().filter(|(_, next)| !lists(next)).map(|(roster, _)| roster.id());
    let with_results = lineage.past().filter(|(roster, next)| {
        next.succession.as_ref().is_none_or(|it| it.statement.last() != roster.id())
    });
    let bank = identity.as_ref().map(|own| &current.cards()[own.me].name);
    if let Some(bank) = bank.filter(|bank| keeper.as_ref() != Some(bank)) {
        hub.archive.transact(|disk| BANK.put(disk, &(), bank))?;
    }
    hub.update(|view| {
        view.with_results = Arc::new(with_results.map(|(roster, _)| roster.clone()).collect());
        view.unlisted = Arc::new(unlisted.collect());
        view.successor = successor;
        view.awaits_transfer = lineage.awaits_transfer();
        view.rosters = Arc::new(lineage.rosters.iter().map(|roster| roster.id()).collect());
        view.old_liars = old_liars.unwrap_or_default().into();
    });
    Ok((lineage, identity))
}

/// The history of a bank that has left. It omits an upgrade that is not certified, as nobody will give it the proof.
pub(crate) fn proven_terms(terms: &[Term]) -> &[Term] {
    &terms[..terms.len() - usize::from(upgrading(terms).is_some())]
}

/// The terms of an empty archive: `roster.json`, after those that the folder's history proves to lead to it.
/// A bank that has left has nobody to ask for those.
fn first_terms(folder: &Folder, written: &Roster) -> Result<Vec<Term>, Error> {
    let lineage = |terms: Vec<Term>| {
        let rosters = terms.iter().map(|term| term.roster.roster().ok().map(Arc::new));
        Some(Lineage { rosters: rosters.collect::<Option<_>>()?, terms, is_behind: false })
    };
    let alone = vec![Term { roster: RosterFile::from(written), succession: None }];
    let history = lineage(folder.history().unwrap_or_default());
    let earlier = history.as_ref().and_then(|history| history.leading_to(written.id()));
    let whole =
        earlier.and_then(|earlier| lineage(lineage(alone.clone())?.extended(earlier.to_vec())?));
    // A roster without this bank is a mistake, which must not claim the data folder, unless it has left.
    if whole.as_ref().map(|whole| whole.last_place(folder)).transpose()?.flatten().is_none() {
        folder.identity()?;
    }
    Ok(whole.map_or(alone, |whole| whole.terms))
}

/// Refuses another bank's archive. All banks share a lineage, and one that has left has no store to
/// tell by. A bank that was renamed still has a key of the earlier name.
fn check_keeper(
    folder: &Folder,
    keeper: &str,
    lineage: &Lineage,
    written: &Roster,
) -> Result<(), Error> {
    let mut names = Vec::new();
    for roster in lineage.rosters.iter().cloned().chain([Arc::new(written.clone())]) {
        names
            .extend(folder.identity_in(roster)?.map(|own| own.roster.cards()[own.me].name.clone()));
    }
    // A folder that has no key of any is refused for that.
    if names.is_empty() || names.iter().any(|own| own == keeper) {
        return Ok(());
    }
    let cause = format!(
        "it belongs to the member {keeper:?}. Restore this bank's own, or move it away to start afresh"
    );
    Err(Error::file(folder.data_path(), cause))
}

/// Whether `roster.json` may come after the whole lineage, as it does beside an old backup of `data/`.
/// An upgrade that was given up, or the change that it followed, does not.
fn is_ahead(written: &Roster, lineage: &Lineage) -> bool {
    let current = lineage.current();
    written.name() == current.name()
        && written.id() != current.id()
        && !written.is_upgrade()
        && written.predecessor().is_some()
        && lineage
            .past()
            .all(|(old, _)| ![Some(written.id()), written.predecessor()].contains(&Some(old.id())))
}

/// Whether the archive has only a roster that this bank joined, that was never handed over to as far as
/// it knows, and that it has since left for another.
fn is_dropped(hub: &Hub, terms: &[Term], written: &Roster) -> bool {
    let is_written = |term: &Term| term.roster.roster().is_ok_and(|it| it.id() == written.id());
    let first = &terms[0].roster;
    first.predecessor.is_some()
        && first.name == written.name()
        && terms.iter().all(|term| term.succession.is_none() && !is_written(term))
        && hub.view().results.is_empty()
}

/// The terms that the folder's history proves to follow the archive's.
fn later_terms(folder: &Folder, terms: &[Term]) -> Vec<Term> {
    let last = terms.last().expect("there is a term");
    let id = last.roster.roster().ok().map(|roster| roster.id());
    // A damaged history proves nothing, and is written anew.
    let history = folder.history().unwrap_or_default().into_iter();
    let later = history.skip_while(|term| term.roster.predecessor != id);
    let later = Vec::from_iter(later.take_while(|term| term.succession.is_some()));
    let is_proven = verify_lineage(&[std::slice::from_ref(last), &later].concat()).is_ok();
    if is_proven { later } else { Vec::new() }
}

/// Keeps what outlives the stopped engine's roster, and commits to the next term.
pub(super) fn switch(hub: &Hub, old: Digest, next: Term) -> Result<(), Error> {
    let transfer = &next.succession.as_ref().expect("only a proven term is switched to").statement;
    // Only now is it sure that no other roster that was founded here will ever serve.
    erase_stores(hub, |store| store != old && store != transfer.successor())?;
    let mut terms = hub.archive.terms()?;
    terms.push(next);
    Ok(hub.archive.set_terms(&terms)?)
}

fn erase_stores(hub: &Hub, is_spent: impl Fn(Digest) -> bool) -> Result<(), Error> {
    let data = hub.folder.data_path();
    for entry in fs::read_dir(&data).map_err(|cause| Error::io(&data, cause))?.flatten() {
        let mut roster = Digest::default();
        let decoded = hex::decode_to_slice(entry.file_name().as_encoded_bytes(), &mut roster.0);
        if decoded.is_ok() && is_spent(roster) {
            fs::remove_dir_all(entry.path()).map_err(|cause| Error::io(entry.path(), cause))?;
        }
    }
    Ok(())
}
