//! Reads the banks' inputs and judges their proofs, holding one bank's shares at a time.
//!
//! A bank's rows are gathered as it is read, and taken out again if its proof fails. No gate runs
//! until that is settled for every bank.

use super::Contributor;
use crate::compute::Wires;
use crate::local::on_shares;
use crate::outcome::{gather, gather_uncounted};
use crate::{Plan, Status, proof};
use serde::{Deserialize, Serialize};
use tidewater_algebra::{Field, vector};

#[derive(Serialize, Deserialize)]
pub(super) struct Intake {
    contributors: Vec<Contributor>,
    /// How many contributors have been read, and how many of those judged.
    read: usize,
    judged: usize,
    /// The contributors whose rows are still to be taken out.
    failed: Vec<usize>,
}

impl Intake {
    pub fn new(contributors: Vec<Contributor>) -> Self {
        Self { contributors, read: 0, judged: 0, failed: Vec::new() }
    }

    /// Reads as many contributors as one step can check, and returns the shares to open.
    pub fn read<F: Field>(
        &mut self,
        plan: &Plan,
        joint: &mut Wires<F>,
        budget: usize,
        inputs: &mut dyn FnMut(usize) -> Vec<F>,
    ) -> Vec<F> {
        let mut dealt_by = |bank| {
            let dealt = inputs(bank);
            assert_eq!(dealt.len(), plan.sections().iter().sum(), "not a whole dealing");
            dealt
        };
        for Contributor { bank, challenges } in
            self.failed.drain(..).map(|at| &self.contributors[at])
        {
            gather(
                plan,
                joint,
                *bank,
                &on_shares(plan, &dealt_by(*bank), challenges[1]),
                vector::sub,
            );
        }
        let room = budget.checked_div(plan.queries_len()).map_or(usize::MAX, |room| room.max(1));
        let mut shares = Vec::new();
        for Contributor { bank, challenges } in self.contributors[self.judged..].iter().take(room) {
            let dealt = dealt_by(*bank);
            let own = on_shares(plan, &dealt, challenges[1]);
            shares.extend(proof::queries(plan, &own, &dealt, challenges));
            gather(plan, joint, *bank, &own, vector::add);
            self.read += 1;
        }
        shares
    }

    /// Judges the contributors just read. Returns whether the gathers are now final.
    pub fn judge<F: Field>(
        &mut self,
        plan: &Plan,
        joint: &mut Wires<F>,
        statuses: &mut [Status],
        opened: &[F],
    ) -> bool {
        let len = plan.queries_len();
        assert_eq!(opened.len(), (self.read - self.judged) * len, "not what the step opened");
        for (nth, at) in (self.judged..self.read).enumerate() {
            let Contributor { bank, challenges } = &self.contributors[at];
            if !proof::accepts(plan, &opened[nth * len..][..len], challenges) {
                statuses[*bank] = Status::OutOfRange;
                self.failed.push(at);
            }
        }
        self.judged = self.read;
        let settled = self.judged == self.contributors.len() && self.failed.is_empty();
        if settled {
            gather_uncounted(plan, joint, statuses);
        }
        settled
    }
}
