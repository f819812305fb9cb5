//! The promises about what each node does over the whole run.

use super::{
    Records,
    report::{Promise::*, Report},
    signatures::verdict_digest,
};
use crate::{
    bank_name,
    event::{Delivery, Entry, Event, Fate, Note},
    night_name,
};
use std::{collections::BTreeMap, ops::Range};
use tidewater_lab::fault::Kind;

/// A node may take this long to notice that its peers have gone, and say so.
const NOTICE_MS: u64 = 25_000;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    check_restarts(records, bank, report);
    let mut by_disk = BTreeMap::<usize, Vec<&Delivery>>::new();
    for event in records.events(bank) {
        match event {
            Event::Delivered { disk, result } => {
                let before = by_disk.entry(*disk).or_default();
                check_link(records, bank, before, result, report);
                before.push(result);
            }
            Event::Note(Note::Refused { night, closed, message }) => {
                report.expect(Durability, *closed, || {
                    format!("bank {bank}, night {night}: {message}")
                });
            }
            Event::Crashed { cause } => {
                report.expect(Completion, false, || format!("bank {bank}'s node ended: {cause}"));
            }
            Event::Accused { bank: accused, offence, evidence } => {
                let guilty = records.plan.liars().any(|liar| bank_name(liar) == *accused);
                report.expect(Innocence, guilty, || {
                    format!("bank {bank} accuses {accused} of {offence}: {evidence}")
                });
            }
            _ => {}
        }
    }
    let lost = records.events(bank).filter(|event| records.loses_disk(event)).count();
    let held = by_disk.remove(&lost).unwrap_or_default();
    for name in records.plan.calendar.owed(&records.plan.load, bank).map(night_name) {
        let once = held.iter().filter(|result| result.session == name).count() == 1;
        report.expect(Completion, once, || format!("bank {bank} does not end with {name}"));
    }
}

/// After a restart a node still has the results and the receipts that the same disk gave.
fn check_restarts(records: &Records, bank: usize, report: &mut Report) {
    let mut by_disk = BTreeMap::<usize, (Vec<&Delivery>, Vec<(usize, u32)>)>::new();
    for event in records.events(bank) {
        match event {
            Event::Delivered { disk, result } => by_disk.entry(*disk).or_default().0.push(result),
            Event::Note(Note::Settled { night, disk, fate: Fate::Accepted(receipt), .. }) => {
                by_disk.entry(*disk).or_default().1.push((*night, receipt.statement.version));
            }
            Event::Listed { disk, sessions, receipts } => {
                let (results, given) = by_disk.entry(*disk).or_default();
                let kept = results
                    .iter()
                    .map(|result| &result.session)
                    .eq(sessions.iter().take(results.len()));
                report
                    .expect(Durability, kept, || format!("bank {bank} lost a result in a restart"));
                let kept = given.iter().all(|receipt| receipts.contains(receipt));
                report.expect(Durability, kept, || {
                    format!("bank {bank} lost a receipt in a restart")
                });
            }
            Event::Reread { disk, result } => {
                let before = by_disk.entry(*disk).or_default().0.get(result.index);
                let same = before.is_some_and(|before| {
                    before.public() == result.public() && before.tables == result.tables
                });
                report.expect(Durability, same, || {
                    format!("bank {bank}'s {} changed in a restart", result.session)
                });
            }
            _ => {}
        }
    }
}

/// A result is certified, and follows those that the same disk gave before it.
fn check_link(
    records: &Records,
    bank: usize,
    before: &[&Delivery],
    result: &Delivery,
    report: &mut Report,
) {
    let Delivery { index, session, certificate, .. } = result;
    let plan = &records.plan;
    let verdict = &certificate.statement;
    let night = records.night(session);
    // The clock decides under which roster a night of the series runs.
    let is_series = plan.series.as_ref().is_some_and(|it| it.has(session));
    let era = night.map(|it| plan.calendar.era(it)).or(records.era(result).filter(|_| is_series));
    let Some(era) = era else {
        return report.expect(Order, false, || format!("bank {bank} has a result {session}"));
    };
    let signers = &records.signers[era];
    let signed = signers.vouch_for(certificate, &verdict_digest(verdict));
    report.expect(Certificates, signed && verdict.session == *session, || {
        format!("bank {bank}'s certificate for {session} does not verify")
    });
    // Each roster has a chain of its own.
    let chain =
        before.iter().rev().take_while(|last| last.certificate.roster == certificate.roster);
    let last = chain.clone().next().map(|last| verdict_digest(&last.certificate.statement));
    let chained = verdict.previous == last.unwrap_or(signers.fingerprint.clone());
    // Sessions that are open together are ordered by their seals, and each roster's come together.
    let earlier = before.iter().filter(|it| records.night(&it.session).is_some()).count();
    let turn = plan.calendar.owed(&plan.load, bank).nth(earlier);
    let in_turn = if before.last().is_some_and(|last| records.era(last) > Some(era)) {
        false
    } else if is_series {
        true
    } else if plan.load.overlap > 1 || !plan.calendar.parked.is_empty() {
        turn.map(|turn| plan.calendar.era(turn)) == Some(era)
    } else {
        turn == night
    };
    report.expect(
        Order,
        chained && in_turn && [*index, verdict.sequence] == [before.len(), chain.count()],
        || format!("bank {bank} has {session} out of order, as its result {}", before.len()),
    );
}

/// While more than t nodes are down for long, every other node with work to do names them.
pub(super) fn check_stalls(records: &Records, report: &mut Report) {
    let banks = 0..records.plan.load.banks;
    let down: Vec<_> = banks.clone().map(|bank| downtimes(records, bank)).collect();
    for start in down.iter().flatten().map(|span| span.start) {
        let window = start..start + NOTICE_MS;
        let covers = |span: &Range<u64>| span.start <= window.start && window.end <= span.end;
        let away: Vec<_> = banks.clone().filter(|bank| down[*bank].iter().any(covers)).collect();
        if away.len() <= records.plan.t(0) {
            continue;
        }
        let touches = |span: &Range<u64>| span.start < window.end && window.start < span.end;
        for bank in records.honest().filter(|bank| !down[*bank].iter().any(touches)) {
            let Some(named) = names(records, bank, &window, &away) else { continue };
            report
                .expect(Stalls, named, || format!("bank {bank} did not name {away:?} in a stall"));
        }
    }
}

/// Whether a node names the absent in this time, or `None` if it does not, and its bank has not begun or has
/// finished. Between two nights a bank has a request that the stall leaves unanswered.
fn names(records: &Records, bank: usize, window: &Range<u64>, away: &[usize]) -> Option<bool> {
    let plan = &records.plan;
    let mut unfinished = Vec::from_iter(plan.calendar.owed(&plan.load, bank).map(night_name));
    let (mut has_begun, mut named) = (false, false);
    for Entry { ms, event } in records.histories[bank].iter().filter(|it| it.ms < window.end) {
        match event {
            Event::Note(Note::Approved { .. }) => has_begun = true,
            Event::Delivered { result, .. } => unfinished.retain(|name| *name != result.session),
            Event::Stalled { waiting_for, .. } if window.contains(ms) => {
                named |= away.iter().all(|bank| waiting_for.contains(&bank_name(*bank)));
            }
            _ => {}
        }
    }
    (named || has_begun && !unfinished.is_empty()).then_some(named)
}

fn downtimes(records: &Records, bank: usize) -> Vec<Range<u64>> {
    let mut spans = Vec::new();
    let mut since = None;
    for Entry { ms, event } in &records.histories[bank] {
        match event {
            Event::Struck { fault } => {
                let fault = records.plan.faults.get(*fault);
                since = fault.filter(|fault| fault.kind != Kind::BackedUp).map(|_| *ms);
            }
            Event::Back => spans.extend(since.take().map(|since| since..*ms)),
            _ => {}
        }
    }
    spans
}
