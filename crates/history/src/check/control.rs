//! The promises about what a bank has set at its own node: its policy, and the paths to its peers.

use super::{
    Records,
    nights::Night,
    report::{Promise::*, Report},
};
use crate::event::Event;
use tidewater_lab::Path;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    // The release before a staged upgrade may have only UDP.
    let mut has_route = records.plan.calendar.staged.is_none();
    for event in records.events(bank) {
        match event {
            Event::Switched => has_route = true,
            Event::ActedAlone { answers, is_decided } => {
                let codes = answers.iter().map(Option::as_deref);
                let is_refused = codes.eq(["unconfirmed", "policy", "policy"].map(Some));
                report.expect(Control, is_refused && !is_decided, || {
                    format!("one person of bank {bank} acts alone, with the answers {answers:?}")
                });
            }
            Event::Audited { faults } => report.expect(Control, faults.is_empty(), || {
                format!("bank {bank}'s audit log is spoilt: {faults:?}")
            }),
            Event::Linked { paths } if has_route && records.plan.route(bank) != Path::Udp => {
                report.expect(Paths, !paths.contains("udp"), || format!("bank {bank} uses UDP"));
            }
            _ => {}
        }
    }
}

impl Night<'_> {
    pub(super) fn check_forbidden(&self, report: &mut Report) {
        let (name, plan) = (&self.name, &self.records.plan);
        for bank in plan.honest_in(self.index).filter(|bank| plan.forbids(*bank, self.index)) {
            report.expect(Control, self.marked[bank].is_empty(), || {
                format!("{name} counts a book of bank {bank}, whose policy forbids it")
            });
            for event in self.events(bank) {
                let Event::Forbidden { answers, .. } = event else { continue };
                // A node that has yet to fetch the night's terms does not know its name.
                let codes = answers.each_ref().map(Option::as_deref);
                let is_refused = matches!(codes, [Some("policy"), Some("policy" | "not-found")]);
                report.expect(Control, is_refused, || {
                    format!(
                        "{name}: bank {bank}'s policy forbids it, and its node answers {answers:?}"
                    )
                });
            }
        }
    }
}
