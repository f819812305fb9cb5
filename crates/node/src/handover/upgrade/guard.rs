//! What an upgrade interrupts only on the operator's word.
//!
//! A quorum has acked each book that has a receipt, and a quorum has signed each certified result or
//! change of roster. So every quorum has an honest member that knows of it, and as long as those hold
//! back, none upgrades past it.

use crate::{Error, Folder};
use std::collections::BTreeSet;
use tidewater_base::Digest;
use tidewater_program::FILER_AXIS;
use tidewater_protocol::{Proposal, inheritance::Estate};

/// Whether filers may hold receipts for a session of release `from`: whether its job has a register.
/// The first two releases had no filers.
fn may_hold_filers_receipts(from: u32, proposal: &Proposal) -> bool {
    from > 2 && proposal.job.axes.contains_key(FILER_AXIS)
}

/// The unfinished sessions that banks or filers may hold receipts for, unless `node.toml` lists them.
///
/// A book's shares do not name their session. So any of them stands for every session that the bank
/// has approved, or for the roster if there is none.
pub(super) fn unreleased(
    folder: &Folder,
    from: u32,
    roster: Digest,
    estate: &Estate,
) -> Result<Vec<String>, Error> {
    let released = folder.config()?.may_interrupt;
    let holds_shares = estate.holds_shares;
    let proposals = estate.unfinished.iter().map(|session| &session.proposal);
    let guarded = proposals.filter(|it| holds_shares || may_hold_filers_receipts(from, it));
    let approved = guarded.map(|proposal| &proposal.name);
    let mut names = BTreeSet::from_iter(approved.chain(&estate.with_filers).cloned());
    names.extend((holds_shares && names.is_empty()).then(|| roster.to_string()));
    Ok(names.into_iter().filter(|name| !released.contains(name)).collect())
}

/// Why the roster that ends may have certified more than this node knows, unless `node.toml` lists it.
pub(super) fn unsettled(
    folder: &Folder,
    roster: Digest,
    estate: &Estate,
) -> Result<Option<String>, Error> {
    let what = if estate.succession.is_some() {
        return Ok(None);
    } else if estate.has_uncertified_outcome {
        "has computed a result, or voted to abandon one, that it has no certificate of. Start the old release until it has one"
    } else if estate.has_voted {
        "has approved a change of roster that it has not seen end. Finish or withdraw that with the \
         old release"
    } else {
        return Ok(None);
    };
    let cause = format!(
        "this node {what}, as other members may hold it certified. If no member has it, \
         set may_interrupt = [\"{roster}\"] in node.toml instead"
    );
    Ok((!folder.config()?.may_interrupt.contains(&roster.to_string())).then_some(cause))
}

/// Why the earlier release must go on with the `roster` that it serves, if it must.
pub(super) fn objection(
    folder: &Folder,
    from: u32,
    roster: Digest,
    estate: &Estate,
) -> Result<Option<String>, Error> {
    let names = unreleased(folder, from, roster, estate)?;
    let receipts = (!names.is_empty()).then(|| {
        format!(
            "banks or filers may hold receipts for {names:?}, which an upgrade would void. Finish or cancel \
             the open sessions with the release that opened them. If the others have, start this node again \
             once a quorum has upgraded. To void the receipts all the same, set may_interrupt = {names:?} in node.toml"
        )
    });
    let causes = [receipts, unsettled(folder, roster, estate)?].into_iter().flatten();
    Ok(causes.reduce(|first, second| format!("{first}. Also, {second}")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use tidewater_program::Job;
    use tidewater_protocol::{Cutoff, RELEASE, inheritance::Unfinished};

    fn session(name: &str, axis: &str) -> Unfinished {
        let job = Job { axes: [(axis.into(), Vec::new())].into(), ..Job::default() }.into();
        let proposal = Proposal { name: name.into(), job, cutoff: Cutoff::Manual, cold: false };
        Unfinished { proposal, figures: None }
    }

    #[test]
    fn a_night_with_filers_holds_an_upgrade_up_until_the_operator_lets_it_go() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::create(root.path().join("bank"), "", "", &Config::default()).unwrap();
        let unfinished = vec![session("monday", FILER_AXIS), session("plain", "cell")];
        let open = Estate { unfinished, ..Estate::default() };
        let refusal = objection(&folder, RELEASE, Digest::default(), &open).unwrap().unwrap();
        assert!(refusal.contains(r#"may_interrupt = ["monday"]"#), "{refusal}");
        // There, an axis of that name was a program's own.
        assert_eq!(objection(&folder, 2, Digest::default(), &open).unwrap(), None);
        let may_interrupt = ["monday".into()].into();
        folder.set_config(&Config { may_interrupt, ..Config::default() }).unwrap();
        assert_eq!(objection(&folder, RELEASE, Digest::default(), &open).unwrap(), None);
    }

    #[test]
    fn the_rosters_fingerprint_voids_no_receipt_of_a_night_that_has_a_name() {
        let (root, roster) = (tempfile::tempdir().unwrap(), Digest([7; 32]));
        let config = Config { may_interrupt: [roster.to_string()].into(), ..Config::default() };
        let folder = Folder::create(root.path().join("bank"), "", "", &config).unwrap();
        let mut open = Estate { holds_shares: true, ..Estate::default() };
        assert_eq!(objection(&folder, RELEASE, roster, &open).unwrap(), None);
        open.unfinished.push(session("monday", "cell"));
        assert_eq!(unreleased(&folder, RELEASE, roster, &open).unwrap(), ["monday"]);
    }

    #[test]
    fn shares_hold_an_upgrade_up_although_the_bank_has_approved_nothing() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::create(root.path().join("bank"), "", "", &Config::default()).unwrap();
        let (roster, open) = (Digest([7; 32]), Estate { holds_shares: true, ..Estate::default() });
        assert_eq!(unreleased(&folder, RELEASE, roster, &open).unwrap(), [roster.to_string()]);
    }
}
