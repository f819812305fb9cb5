//! The jobs of an earlier release's orders, interrupted sessions and results.

use crate::{api::Epoch, archive::EPOCHS};
use std::sync::Arc;
use tidewater_base::Disk;
use tidewater_program::{Job, declarations, members_of, name_members};
use tidewater_protocol::Proposal;
use tidewater_upgrade::renewed;

/// A stored job as it is to run today.
///
/// Earlier releases did not record which members a table over `bank` or `peer` was given for. That
/// is known only if the consortium has never had others. Any other such job stays as it is, and is
/// refused.
pub(super) fn revived(disk: &mut dyn Disk, job: Arc<Job>) -> Arc<Job> {
    let job = renewed(&job).unwrap_or(job);
    let is_named = declarations(&job.source).is_ok_and(|own| members_of(&job, &own).is_some());
    match only_members(&EPOCHS.get(disk, &()).unwrap_or_default()) {
        Some(members) if !is_named => for_members(job, &members),
        _ => job,
    }
}

/// A result's terms, naming the members that it ran with. Its certificate covers the stored terms, so no
/// migration can do this. They are to show or to compare with, and never to approve: their digest may differ.
pub(crate) fn as_it_ran(proposal: Proposal, members: Option<&[String]>) -> Proposal {
    match members {
        Some(members) => Proposal { job: for_members(proposal.job, members), ..proposal },
        None => proposal,
    }
}

/// The job, saying that any tables over the members are for these.
fn for_members(mut job: Arc<Job>, members: &[String]) -> Arc<Job> {
    if let Ok(declared) = declarations(&job.source)
        && declared.table_over_members().is_some()
    {
        name_members(Arc::make_mut(&mut job), &declared, members);
    }
    job
}

/// The members' names, if these rosters go back to the founding and all have the same.
fn only_members(lineage: &[Epoch]) -> Option<Vec<String>> {
    let first = lineage.first().filter(|first| first.roster.predecessor.is_none())?;
    let members = first.roster.names();
    lineage.iter().all(|epoch| epoch.roster.names() == members).then_some(members)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RosterFile;
    use tidewater_base::{Digest, Identity, MemoryDisk};

    #[test]
    fn an_old_table_gets_the_members_names_only_if_there_were_never_others() {
        let source = "param limit[bank]: integer  output o: integer = sum(limit)".into();
        let old = Job { source, params: [("limit".into(), vec![1; 4])].into(), ..Job::default() };
        let founding = RosterFile::from(&*Identity::for_tests(4, 0)[0].roster);
        let rotated = RosterFile { predecessor: Some(Digest::default()), ..founding.clone() };
        let mut replaced = rotated.clone();
        replaced.members[1].name = "newcomer".into();
        let named = |job: &Job, lineage: &[&RosterFile]| {
            let mut disk = MemoryDisk::default();
            let epoch =
                |roster: &&RosterFile| Epoch { roster: (*roster).clone(), succession: None };
            EPOCHS.put(&mut disk, &(), &lineage.iter().map(epoch).collect());
            revived(&mut disk, job.clone().into()).axes.get("bank").cloned()
        };
        assert_eq!(named(&old, &[&founding, &rotated]), Some(founding.names()));
        assert_eq!(named(&old, &[&founding, &replaced, &rotated]), None);
        assert_eq!(named(&old, &[&rotated]), None);
        let others = for_members(old.into(), &replaced.names());
        assert_eq!(named(&others, &[&founding]), Some(replaced.names()));
    }
}
