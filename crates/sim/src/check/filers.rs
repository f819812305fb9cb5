//! Filers' books: who may be struck, and that a result counts each as its receipt and the root say.

use super::{Breach, Promise, Tally};
use crate::{Filer, Scenario, filer, world::filers::Register};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{PublicKey, Revision};
use tidewater_lies::Cheat;
use tidewater_program::Status;
use tidewater_protocol::{
    DealingId, Delivery, Ledger, LotId, SessionId, Statement, Verdict, filers::End,
};

#[derive(Default)]
pub(crate) struct Filers {
    /// The keys of those who deal badly in some night.
    pub cheats: BTreeSet<PublicKey>,
    /// The mask lots that have been seen in a tranche, with its books and the base before it.
    cut: BTreeMap<LotId, (BTreeSet<DealingId>, Option<LotId>)>,
    /// The lots in `cut` that became a base.
    folded: BTreeSet<LotId>,
    losses: BTreeSet<(SessionId, usize)>,
    /// The revision that each seat last had.
    revisions: BTreeMap<(SessionId, u32), Revision>,
}

impl Filers {
    pub fn new(scenario: &Scenario) -> Self {
        let filers = scenario.nights.iter().flat_map(|night| (0..).zip(&night.filers));
        let cheats = filers.filter(|(_, filer)| filer.deals_badly());
        let cheats = cheats.map(|(seat, _)| Filer::secrets(seat).public_key()).collect();
        Self { cheats, ..Self::default() }
    }

    pub fn follow(&mut self, ledger: &Ledger, tally: &mut Tally) -> Result<(), Breach> {
        let struck = &ledger.record.struck;
        Promise::Fairness
            .require(struck.is_subset(&self.cheats), || "an honest filer is struck".into())?;
        tally.add("filers struck", struck.len() as u64 - tally.of("filers struck"));
        for session in ledger.sessions.values() {
            let filers = &session.filers;
            for (position, seat) in &filers.seats {
                let before = self.revisions.insert((session.id, *position), seat.revision);
                let why = || format!("filer {position} had revision {before:?}, and has {seat:?}");
                Promise::Acceptance.require(before <= Some(seat.revision), why)?;
            }
            if let Some(tranche) = &filers.tranche {
                let hidden = (tranche.books.clone(), filers.base_lot());
                let before = self.cut.insert(tranche.next.lot, hidden.clone());
                tally.add("cuts", before.is_none().into());
                tally.add("cuts of survivors", (before.is_none() && tranche.recuts > 0).into());
                let why = || format!("the masks of lot {} serve two tranches", tranche.next.lot);
                Promise::Privacy.require(before.is_none_or(|before| before == hidden), why)?;
            }
            if let Some(base) = filers.base.filter(|base| !self.folded.contains(&base.lot)) {
                self.folded.insert(base.lot);
                tally.add("encrypted folds", session.cipher().is_some().into());
                tally.count(if session.is_sealed() {
                    "folds at or after the seal"
                } else {
                    "folds"
                });
            }
            for nth in 0..filers.losses_in_all() {
                let is_new = self.losses.insert((session.id, nth));
                tally.add("losses of filers' shares", is_new.into());
            }
        }
        Ok(())
    }
}

/// Holds what the filers were shown of a night's end against its verdict, if it has one.
pub(super) fn check_end(
    name: &str,
    register: &Register,
    delivery: Option<&Delivery>,
    tally: &mut Tally,
) -> Result<(), Breach> {
    let end = match delivery.map(|delivery| &delivery.certificate.statement) {
        Some(it) if it.outcome == Verdict::abandoned() => End::Abandoned(it.digest()),
        Some(it) => End::Result(it.digest()),
        None => End::Cancelled,
    };
    for (position, command) in register.commands.iter().enumerate() {
        // A night that never opened has no end.
        let is_due = delivery.is_some() || command.receipt.is_some();
        let shown = command.proof.as_ref().map(|proof| &proof.root.statement);
        let has_report = matches!(end, End::Result(_));
        let holds = shown.map_or(!is_due, |root| {
            root.session == name && root.end == end && root.report.is_some() == has_report
        });
        let why = || format!("{name} ended as {end:?}, and filer {position} is shown {shown:?}");
        Promise::Acceptance.require(holds, why)?;
        tally.add(
            "filers shown an end with no result",
            (shown.is_some() && !matches!(end, End::Result(_))).into(),
        );
    }
    Ok(())
}

/// Holds a result against what the filers dealt, and against their receipts and proofs.
pub(super) fn check_result(
    filers: &[Filer],
    register: &Register,
    banks: &[i128],
    delivery: &Delivery,
    tally: &mut Tally,
) -> Result<(), Breach> {
    let name = &delivery.proposal.name;
    let unlisted = || Promise::Correctness.breach(format!("{name} lists no seats"));
    let seats = delivery.certified.seats().ok_or_else(unlisted)?;
    let mut counted = Vec::new();
    for (position, (filer, command)) in (0..).zip(filers.iter().zip(&register.commands)) {
        let leaf = command.proof.as_ref().and_then(|proof| proof.leaf);
        let (listed, receipted) = (seats.get(&position).copied(), command.seat());
        let why = || {
            format!(
                "{name} has {listed:?} for filer {position}, who has {leaf:?} and {receipted:?}"
            )
        };
        let seat = leaf.and_then(|leaf| leaf.seat);
        let is_listed = leaf.is_some() && seat.map(Into::into) == listed;
        let revisions = [receipted, seat].map(|book| book.map(|book| book.revision));
        let keeps_receipt = receipted == seat || revisions[0] < revisions[1];
        Promise::Acceptance.require(is_listed && keeps_receipt, why)?;
        tally.add("filers' reruns", command.reruns as u64);
        let Some(seat) = seat else {
            tally.count("filers absent");
            continue;
        };
        let (nth, _) = command.packet(seat.book).expect("a receipt names its own packet");
        Promise::Acceptance.require(seat.revision == filer::revision_of(*nth), why)?;
        tally.add("filers' books proven only by the root", (receipted != Some(seat)).into());
        let is_overtaken = |(of, _): &(usize, _)| of < nth;
        let was_held = !filer.held_back.is_zero() && command.packets.iter().any(is_overtaken);
        tally.add("filers' drafts held back", was_held.into());
        let is_false = filer.cheat.is_some_and(Cheat::is_false);
        Promise::Correctness.require(!is_false && seat.status == Status::Counted, why)?;
        counted.push(&filer.books[*nth].1[..]);
        tally.count("filers counted");
        tally.add("filers' corrections counted", (seat.count > 1).into());
    }
    let expected = filer::outputs(banks, &counted);
    let outputs = &delivery.certified.outputs;
    let found = outputs[outputs.len() - 3..].iter().take(2).map(|output| &output.values);
    let why = || format!("{name} does not sum the filers that it lists");
    Promise::Correctness.require(seats.len() <= filers.len() && found.eq(&expected), why)
}
