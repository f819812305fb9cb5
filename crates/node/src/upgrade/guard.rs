//! What an upgrade interrupts only on the operator's word.
//!
//! A member files its own book again when an interrupted session is run again. A filer runs no node:
//! it would keep a receipt for a night that never ends, and not know.
//!
//! A result or a handover that this bank may have signed can be certified at other members. Every
//! quorum has an honest signer of it, so as long as those hold back, none upgrades past it.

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

/// The unfinished sessions that hold an upgrade up, since `node.toml` does not list them. They are
/// those that the node knows to be open, and those that its bank has approved, which may be by now.
pub(super) fn unreleased(
    folder: &Folder,
    from: u32,
    estate: &Estate,
) -> Result<Vec<String>, Error> {
    let released = folder.config()?.may_interrupt;
    let proposals = estate.unfinished.iter().map(|session| &session.proposal);
    let guarded = proposals.filter(|proposal| may_hold_filers_receipts(from, proposal));
    let approved = guarded.map(|proposal| &proposal.name);
    let names = BTreeSet::from_iter(approved.chain(&estate.with_filers).cloned());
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
        "this node {what}, as other members may hold it certified. If a quorum has upgraded \
         already, or no member has it, set may_interrupt = [\"{roster}\"] in node.toml instead"
    );
    Ok((!folder.config()?.may_interrupt.contains(&roster.to_string())).then_some(cause))
}

/// Refuses an upgrade that would drop filers' receipts.
pub(super) fn check(folder: &Folder, from: u32, estate: &Estate) -> Result<(), Error> {
    let names = unreleased(folder, from, estate)?;
    if names.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "filers may hold receipts for {names:?}, which an upgrade would void. Finish or cancel \
         those sessions with the release that opened them. To void the receipts all the same, set \
         may_interrupt = {names:?} in node.toml"
    );
    Err(Error::file(folder.path(), cause))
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
        let refusal = check(&folder, RELEASE, &open).unwrap_err().to_string();
        assert!(refusal.contains(r#"may_interrupt = ["monday"]"#), "{refusal}");
        // There, an axis of that name was a program's own.
        check(&folder, 2, &open).unwrap();
        let may_interrupt = ["monday".into()].into();
        folder.set_config(&Config { may_interrupt, ..Config::default() }).unwrap();
        check(&folder, RELEASE, &open).unwrap();
    }
}
