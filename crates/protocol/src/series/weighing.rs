//! The check of a candidate by a member that may lack the memory for its tables.
//!
//! Such a member says that it does not take the publication, which then waits for a quorum that does. A review is
//! checked without the publication, so that no publication holds it up.

use super::{
    check::{CandidateFinding, Checked},
    documents::Document,
    state::Candidate,
};
use crate::{Headroom, Heft, Limits};
use std::collections::BTreeMap;
use tidewater_base::Digest;

const TOO_LONG: &str = "this node lacks the memory to fetch its tables";

impl Candidate {
    /// Checks as much of it as fits, and says whether that was all. `found` lacks the documents that are too long.
    pub fn check_within(
        &self,
        headroom: Headroom,
        found: &BTreeMap<Digest, Document>,
        limits: &Limits,
        members: &[String],
    ) -> (Checked, bool) {
        if let Ok(documents) = self.affordable(headroom, found) {
            return (self.check(documents, limits, members), true);
        }
        if !self.is_review {
            // No word on a publication that a member does not take counts, whatever holidays it names.
            return (Ok(CandidateFinding { granted: [].into(), needs: None }), false);
        }
        let mut review = Self { baselines: [self.version.reviewed.tables; 2], ..self.clone() };
        review.version.publication = review.version.reviewed.clone();
        let documents = review.affordable(headroom, found);
        (documents.and_then(|documents| review.check(documents, limits, members)), false)
    }

    /// Its [documents](Self::documents), if there is the memory to work on all at once.
    fn affordable(
        &self,
        headroom: Headroom,
        found: &BTreeMap<Digest, Document>,
    ) -> Result<[Document; 6], String> {
        let digests = self.documents();
        let documents = Vec::from_iter(digests.iter().map_while(|it| found.get(it).cloned()));
        let documents = <[Document; 6]>::try_from(documents).map_err(|_| TOO_LONG)?;
        let (terms, tables) = digests.split_at(2);
        let heft = |(digest, Document(encoded)): (&Digest, &Document)| match digest {
            _ if tables.contains(digest) => Heft::of_tables(encoded),
            _ if terms.contains(digest) => Heft::of_terms(encoded),
            _ => Heft::default(),
        };
        let Heft(all) = found.iter().map(heft).sum();
        // A check also indexes the cells of each, and of the jobs that it merges from them.
        headroom.admit(Heft(all + all / 4)).map_err(|cause| cause.to_string())?;
        Ok(documents)
    }
}
