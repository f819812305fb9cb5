//! Where an order gets the job of a night.

use super::{api::Setback, order::StandingOrder};
use crate::{
    Headroom, Heft,
    series::{Document, Series, StandingTerms, Version, split},
};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::Digest;
use tidewater_program::{Job, library::level};

/// Where a night's job comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// The order's own tables.
    Own,
    /// Those of the last night before an upgrade.
    LastNight,
    /// The standing terms in force. If they have a publisher, its tables and the reviewed ones follow.
    Series(Digest, Option<[Digest; 2]>),
}

impl Source {
    /// That of a series' next night, as things stand. A series with a publisher may have no tables yet.
    pub fn in_force(series: &Series) -> Option<Self> {
        let tables = series.version.as_ref().map(Version::tables);
        (tables.is_some() || series.terms.publisher.is_none())
            .then_some(Self::Series(series.terms.digest, tables))
    }

    /// The digests of the documents that it reads.
    pub(super) fn documents(self) -> BTreeSet<Digest> {
        match self {
            Self::Own | Self::LastNight => BTreeSet::new(),
            Self::Series(terms, tables) => tables.into_iter().flatten().chain([terms]).collect(),
        }
    }
}

/// Reads the series' documents with a function that finds one by its digest. The engine fetches all that nights need.
/// It decodes none that is too heavy for this memory.
pub struct SeriesDocuments<F>(pub F, pub Headroom);

impl<F: Fn(Digest) -> Option<Document>> SeriesDocuments<F> {
    /// These documents, if there is the memory to work on all at once.
    fn documents<const N: usize>(
        &self,
        digests: [Digest; N],
        heft: fn(&[u8]) -> Heft,
    ) -> Result<[Document; N], Setback> {
        let found = Vec::from_iter(digests.into_iter().map_while(&self.0));
        self.1.admit(found.iter().map(|it| heft(&it.0)).sum()).map_err(Setback::invalid)?;
        found.try_into().map_err(|_| absent())
    }

    /// The standing terms with this digest.
    pub fn terms(&self, digest: Digest) -> Result<StandingTerms, Setback> {
        let [terms] = self.documents([digest], Heft::of_terms)?;
        terms.read().map_err(Setback::Invalid)
    }

    /// The tables with this digest.
    pub fn tables(&self, digest: Digest) -> Result<Job, Setback> {
        let [tables] = self.documents([digest], Heft::of_tables)?;
        tables.tables().map_err(Setback::Invalid)
    }

    /// Only the register of those tables. It takes little memory beside a check of them.
    pub fn register(&self, digest: Digest) -> Result<Job, Setback> {
        let [tables] = self.documents([digest], Heft::of_tables)?;
        let read = crate::member::heft::job_without_tables(&tables.0).map(|(job, _)| job);
        read.ok_or_else(|| Setback::invalid("its tables cannot be read"))
    }

    /// The job that these terms make of published and reviewed tables.
    pub fn build(&self, terms: &StandingTerms, digests: [Digest; 2]) -> Result<Arc<Job>, Setback> {
        let job = if digests[0] == digests[1] {
            let tables = self.tables(digests[0])?;
            terms.build(&tables, &tables)
        } else {
            let both = self.documents(digests, Heft::of_tables)?;
            let [published, reviewed] = both.map(|it| it.tables().map_err(Setback::Invalid));
            terms.build(&published?, &reviewed?)
        };
        Ok(job.map_err(Setback::invalid)?.into())
    }

    /// The standing terms with this digest, and their job on these tables or on their own.
    pub fn version(
        &self,
        terms: Digest,
        tables: Option<[Digest; 2]>,
    ) -> Result<(StandingTerms, Arc<Job>), Setback> {
        let terms = self.terms(terms)?;
        let job = tables.map_or(Ok(terms.job.clone()), |tables| self.build(&terms, tables))?;
        Ok((terms, job))
    }

    /// The standing terms and the job that an order takes from a source.
    pub fn load(
        &self,
        source: Source,
        order: &StandingOrder,
    ) -> Result<(StandingTerms, Arc<Job>), Setback> {
        match source {
            Source::Own => Ok((order.terms(), order.job.clone())),
            Source::LastNight => {
                Ok((order.terms(), order.last_night.as_ref().unwrap_or(&order.job).clone()))
            }
            Source::Series(digest, tables) => {
                let (terms, job) = self.version(digest, tables)?;
                let is_named = digest == order.named.terms.digest || Some(digest) == order.previous;
                if !is_named && (*terms.job != split(&order.job).0 || terms.cold != order.cold) {
                    let cause = "a quorum's orders have another program; set the order again";
                    return Err(Setback::Conflict(cause.into()));
                }
                if let Some(digests) = tables.filter(|_| level(&job).is_none()) {
                    let [published, reviewed] = digests.map(|digest| self.tables(digest));
                    terms.check_scale(&published?, &reviewed?).map_err(Setback::invalid)?;
                }
                Ok((terms, job))
            }
        }
    }
}

/// The setback for a document that is not on this disk.
pub(super) fn absent() -> Setback {
    Setback::Unavailable("those tables have yet to arrive; try again".into())
}
