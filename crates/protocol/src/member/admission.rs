//! What a proposal must meet before a night opens on it, whoever proposes it.
//!
//! An approval, a preview and the check of a publication all ask here, so none passes what another refuses.

use crate::{
    Limits, MAX_DOCUMENT, Proposal, Terms, filers::FilerTerms, kept::KeptTerms,
    preprocessing::Reserve,
};
use tidewater_base::{Committee, Digest, codec};
use tidewater_program::{Allowance, Cost, Error, Plan, admit, compile_within};

impl Limits {
    /// The plan of a proposal that has been approved.
    pub fn compile(&self, proposal: &Proposal, banks: usize) -> Result<Plan, Error> {
        compile_within(proposal.job.clone(), banks, self.allowance(proposal))
            .map(|plan| self.with_reserve(plan))
    }

    /// The same plan, with the disk that this ledger's books and lots take.
    pub fn with_reserve(&self, plan: Plan) -> Plan {
        let Cost { demand, opened_bytes: opened, .. } = plan.cost();
        let committee = Committee { n: plan.banks() };
        plan.with_long_books(self.long_books).with_reserve(self.bundles.usual_disk, |window_mib| {
            Reserve { committee, limits: self, demand: &demand, opened, window_mib }.run()
        })
    }

    /// The same plan, if these members may approve the proposal.
    pub fn admit(&self, proposal: &Proposal, members: &[String]) -> Result<Plan, Error> {
        Ok(self.admit_with_terms(proposal, members)?.0)
    }

    /// The same, with the proposal's terms. They lack its digest, which takes long to compute.
    pub(super) fn admit_with_terms(
        &self,
        proposal: &Proposal,
        members: &[String],
    ) -> Result<(Plan, Terms), Error> {
        let refuse = |cause: String| Err(Error::new(1, cause));
        let len = codec::encoded_len(proposal);
        if len > MAX_DOCUMENT {
            return refuse(format!(
                "a proposal may have at most {} MiB, and this one has {}",
                MAX_DOCUMENT >> 20,
                len.div_ceil(1 << 20)
            ));
        }
        let plan = admit(proposal.job.clone(), members, self.allowance(proposal))?;
        let plan = self.with_reserve(plan);
        let terms = Terms {
            name: proposal.name.clone(),
            proposal: Digest::default(),
            cutoff: proposal.cutoff,
            cold: plan.is_cold(),
            window_mib: plan.window_mib(),
            shared: plan.shared(),
            proof: plan.sizes().map(Box::new),
            demand: plan.cost().demand,
            screened: plan.stock_on_call(),
            disk: plan.disk_needs(proposal.cold),
            method: self.method(&plan),
            filers: FilerTerms::of(&plan).map(Box::new),
            parts: plan.parts().iter().map(Into::into).collect(),
            kept: KeptTerms::of(&proposal.job, &plan, members).into(),
        };
        let terms = terms.borrowing(Committee { n: members.len() }, self);
        if !terms.fit() {
            return refuse(format!(
                "the program needs {} kinds of stock, and a session takes about 400; split it",
                terms.demand.iter().count()
            ));
        }
        Ok((plan, terms))
    }

    fn allowance(&self, proposal: &Proposal) -> Allowance {
        if proposal.cold { self.bundles.when_cold() } else { self.bundles }
    }
}
