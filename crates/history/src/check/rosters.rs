//! The promises about changes of roster, of which the upgrade is one.

use super::{
    Records,
    endings::SKEW_MS,
    report::{Promise::Handover, Report},
    signatures::{transfer_digest, verdict_digest},
};
use crate::event::{Entry, Event, Signed, Transfer};
use std::mem::discriminant;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    let plan = &records.plan;
    let mut served = 0;
    if plan.rosters.len() == 1 {
        return;
    }
    for Entry { ms, event } in &records.histories[bank] {
        let Event::Serving { era, successions } = event else { continue };
        report
            .expect(Handover, *era >= served, || format!("bank {bank} goes back to roster {era}"));
        served = *era;
        if let Some(at_s) = plan.rosters.get(*era).and_then(|roster| roster.at_unix_s) {
            report.expect(Handover, ms + SKEW_MS >= at_s * 1000, || {
                format!("bank {bank} serves roster {era} before its time")
            });
        }
        let Some(old) = era.checked_sub(1) else { continue };
        let proved = successions.iter().any(|succession| hands_over(records, old, succession));
        report.expect(Handover, proved, || {
            format!(
                "bank {bank} serves roster {era} without a quorum's handover after the last result"
            )
        });
    }
    let (is_leaver, has_left) =
        (plan.is_leaver(bank), records.events(bank).any(|it| matches!(it, Event::Left)));
    report.expect(Handover, has_left == is_leaver, || {
        format!("bank {bank}'s node is wrong about whether it has left")
    });
    report.expect(Handover, served + 1 + usize::from(is_leaver) == plan.rosters.len(), || {
        format!("bank {bank} ends under roster {served}")
    });
    let calendar = &plan.calendar;
    let changes =
        [(calendar.handover, Event::ApprovingRoster), (calendar.staged, Event::ApprovingUpgrade)];
    for (first, approval) in changes {
        let approves = |event: &Event| discriminant(event) == discriminant(&approval);
        let Some(first) = first.filter(|first| calendar.era(*first) <= served) else { continue };
        let approved = |bank: &usize| records.events(*bank).any(approves);
        let callers = records.honest().filter(approved).count();
        report.expect(Handover, callers + plan.liars().count() >= plan.quorum(first - 1), || {
            format!("bank {bank} changed roster when {callers} honest banks had approved that")
        });
    }
}

/// Whether a quorum of an era signed for the next roster, and for the end of its own chain.
fn hands_over(records: &Records, era: usize, succession: &Signed<Transfer>) -> bool {
    let (Some([old, new]), said) = (records.signers.get(era..=era + 1), &succession.statement)
    else {
        return false;
    };
    let certificates = records
        .honest()
        .flat_map(|bank| records.deliveries(bank))
        .map(|result| &result.certificate);
    let own = certificates.filter(|certificate| certificate.roster == old.fingerprint);
    let last = own.map(|certificate| &certificate.statement).max_by_key(|verdict| verdict.sequence);
    said.successor == new.fingerprint
        && said.last == last.map_or(old.fingerprint.clone(), verdict_digest)
        && old.vouch_for(succession, &transfer_digest(said))
}
