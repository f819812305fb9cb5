//! Series with a publisher, as a member's API and its listener both show them.

use super::{Code, Difference, Edition, Problem, Program};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, PublicKey, Revision, Signature};
use utoipa::ToSchema;

/// A publisher that is no member, as `publisher init` prints it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PublisherCard {
    /// Its name.
    pub publisher: String,
    /// The key that signs its publications.
    #[schema(value_type = String)]
    pub key: PublicKey,
}

/// What the ledger has of a series, in one member's words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeriesState {
    /// Its prefix.
    pub prefix: String,
    /// Whether a quorum's orders have named the same standing terms.
    pub agreed: bool,
    /// The banks whose orders name those, or else the same as this member's.
    pub orders: Vec<String>,
    /// The banks whose orders name others.
    pub differing: Vec<String>,
    /// The revision of the publication in force. Tables that only banks have given have 0.
    pub in_force: Option<u64>,
    /// The revision of the reviewed tables in force.
    pub reviewed: Option<u64>,
    /// The publisher's holidays that are in force.
    pub holidays: Vec<String>,
    /// The publications that banks can review, oldest first.
    pub publications: Vec<PublicationState>,
    /// Why the newest is not in force, once this member has checked it.
    pub objection: Option<String>,
    /// Two publications that the publisher has signed under one revision, if it has. The first counts.
    pub equivocation: Vec<SignedPublication>,
    /// The night that was asked for, or else the last that has been due.
    pub night: Option<SeriesNight>,
}

/// A publication in the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicationState {
    /// The publisher's number.
    pub revision: u64,
    /// The digest of that, its tables and its holidays.
    #[schema(value_type = String)]
    pub digest: Digest,
    /// The banks that have reviewed it.
    pub reviewed_by: Vec<String>,
}

/// A publisher's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedPublication {
    /// The publisher's number.
    pub revision: u64,
    /// The digest of the tables.
    #[schema(value_type = String)]
    pub tables: Digest,
    /// The holidays.
    pub holidays: Vec<String>,
    /// The fingerprint of the roster that it was for.
    #[schema(value_type = String)]
    pub roster: Digest,
    /// The signature on all those and the prefix.
    #[schema(value_type = String)]
    pub signature: Signature,
}

/// How far a night of a series has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeriesNight {
    /// The session's name.
    pub name: String,
    /// The publication that orders approve it on, once that is fixed.
    pub publication: Option<Edition>,
    /// The banks that have approved it. Once it has its result, only those that were counted are known.
    pub approved: Vec<String>,
    /// The banks that have a book accepted.
    pub accepted: Vec<String>,
    /// Who has no receipt, if that was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing: Option<Unfiled>,
}

/// Those who have no receipt for a night. Once it has its result, they are the ones that did not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unfiled {
    /// The banks, in the roster's order.
    pub banks: Vec<String>,
    /// The filers, in the register's order.
    pub filers: Vec<String>,
}

/// A member's own publication.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PublishRequest {
    /// A job, of which only the tables are published.
    pub program: Program,
    /// Dates without a night, as `YYYY-MM-DD`.
    #[serde(default)]
    pub holidays: Vec<String>,
}

/// A publication, for a bank to review.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Review {
    /// The publication.
    pub publication: PublicationState,
    /// The digest of the standing terms that it is read under.
    #[schema(value_type = String)]
    pub terms: Digest,
    /// How many banks must review it.
    pub needed: usize,
    /// The revision of the last reviewed tables, if there are any.
    pub compared_with: Option<u64>,
    /// How it differs from those.
    pub differences: Vec<Difference>,
    /// What the review brings about, and what the differences leave out.
    #[serde(default)]
    pub effect: String,
    /// What the summary of a night on these tables warns of.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Its tables and holidays, by file name, if those were asked for.
    pub files: BTreeMap<String, String>,
}

impl SeriesState {
    /// The words by which an [outcome](Self::outcome) says that a publication only awaits its reviews.
    pub const NEEDS_REVIEWS: &str = "It needs reviews";

    /// The publication of this revision.
    pub fn publication(&self, revision: Revision) -> Option<&PublicationState> {
        self.publications.iter().find(|it| it.revision == revision.get())
    }

    /// Whether a publication is in force, or why it will not be. There is none while it is on its way.
    /// It may be listed under any of these digests.
    pub fn outcome(&self, revision: Revision, digests: &[Digest]) -> Option<Result<(), Problem>> {
        let newest = self.publications.last().filter(|it| it.revision >= revision.get())?;
        let (prefix, stands) = (&self.prefix, newest.revision);
        let is_listed = self.publication(revision).is_some_and(|it| digests.contains(&it.digest));
        if is_listed && self.in_force == Some(revision.get()) {
            return Some(Ok(()));
        }
        if !digests.contains(&newest.digest) {
            let cause = format!(
                "{prefix} has another publication, with revision {stands}; if this is a new one and no \
                 retry, give a higher revision"
            );
            return Some(Err(Problem {
                revision: Some(stands),
                ..Problem::new(Code::Taken, cause)
            }));
        }
        let cause = format!(
            "revision {revision} is published, and not in force: {}. {}, by `tidewater schedule review \
             {prefix} --revision {revision}` at a third of the banks. It then comes into force by itself",
            self.objection.as_ref()?,
            Self::NEEDS_REVIEWS
        );
        Some(Err(Problem::new(Code::Conflict, cause)))
    }
}
