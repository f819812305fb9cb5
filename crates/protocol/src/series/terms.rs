//! Standing terms, and the job that they make of published and reviewed tables.

use super::{
    catalogue::{self, Catalogue, GROUP_LIMIT},
    documents::Document,
    publishing::{ALLOWANCES, Publishing},
    released,
    shape::{self, ChangedTable, changes, shape},
    state::{Publication, Signer, TermsId},
};
use crate::{MAX_HOLIDAYS, MAX_TABLES};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::Revision;
use tidewater_program::{
    Declarations, FILER_AXIS, Job, READER_AXIS, declarations,
    kept::{Last, stand_in, unbound},
    library::{Disclosure, clearing_source, level, source_at},
    reviews::guards,
};

/// All that banks' orders must agree on. The timetable is each bank's own.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct StandingTerms {
    /// What the names of its nights start with.
    pub prefix: String,
    /// The program. It has its tables only if there is no publisher.
    pub job: Arc<Job>,
    /// Whether its nights are cold.
    pub cold: bool,
    /// Who gives the tables otherwise.
    pub publishing: Option<Publishing>,
}

/// A job's program with its readers and its choice of nights, and its tables.
pub fn split(job: &Job) -> (Job, Job) {
    let mut tables = Job { source: String::new(), ..unbound(job.clone()) };
    let mut program = Job { source: job.source.clone(), ..Job::default() };
    program.axes.extend(tables.axes.remove_entry(READER_AXIS));
    program.axes.extend(tables.axes.remove_entry(Last::AXIS));
    // A catalogue's optional columns, a register and the guards all change the text.
    if let Some(level) = level(job) {
        program.source = source_at(level, &program);
        tables.params.retain(|name, _| guards().all(|guard| guard != name));
    } else {
        tables.source = shape(&declarations(&job.source).unwrap_or_default());
    }
    (program, tables)
}

impl Publication {
    /// That of a job's tables and these holidays, with the tables' document.
    pub fn of(
        revision: Revision,
        job: &Job,
        holidays: &[String],
    ) -> Result<(Self, Document), String> {
        let holidays: BTreeSet<_> =
            holidays.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        let tables = Document::of(&split(job).1);
        if tables.0.len() > MAX_TABLES || holidays.len() > MAX_HOLIDAYS {
            let mib = MAX_TABLES >> 20;
            return Err(format!(
                "a publication has at most {mib} MiB of tables, and {MAX_HOLIDAYS} holidays"
            ));
        }
        Ok((Self { revision, tables: tables.digest(), holidays }, tables))
    }
}

impl StandingTerms {
    /// What an order names.
    pub fn id(&self) -> TermsId {
        let signer = |it: &Publishing| it.key.map_or_else(|| Signer::member(&it.name), Signer::Key);
        TermsId {
            digest: Document::of(self).digest(),
            publisher: self.publishing.as_ref().map(signer),
        }
    }

    /// Refuses an allowance that this program has no use for, or cannot bear.
    pub fn check_allowances(&self) -> Result<(), String> {
        let Some(publishing) = &self.publishing else { return Ok(()) };
        let declared = self.declared()?;
        let axes = declared.axes.iter().map(|it| &*it.name).filter(|name| *name != FILER_AXIS);
        let maps = declared.maps.iter().map(|it| &*it.name);
        let params = declared.params.iter().map(|it| &*it.name);
        let level = level(&self.job);
        let known = match level {
            Some(_) => ALLOWANCES.into(),
            None => Vec::from_iter(axes.chain(maps).chain(params).chain(["holidays"])),
        };
        for name in &publishing.allow {
            if !known.contains(&&**name) {
                return Err(format!("--allow takes {}, and not {name:?}", known.join(", ")));
            }
            if name == "cells" && level == Some(Disclosure::Cells) {
                let cause = "the level `cells` shows each cell's net, so a new cell waits for a \
                             review; leave `cells` out of --allow";
                return Err(cause.into());
            }
        }
        Ok(())
    }

    fn declared(&self) -> Result<Declarations, String> {
        declarations(&self.job.source).map_err(|error| error.to_string())
    }

    /// Refuses tables that were reviewed under the earlier terms, if that says nothing of them under these.
    /// They are contested if t+1 banks have given others with these terms.
    pub fn inherit(&self, earlier: &Self, is_contested: bool) -> Result<(), String> {
        let (own, old) = (self.declared()?, earlier.declared()?);
        if level(&self.job).and(level(&earlier.job)).is_none() && shape(&own) != shape(&old) {
            return Err("the last review was for a program that declares other tables".into());
        }
        if let Some(other) = old.currency.filter(|it| own.currency.as_ref() != Some(it)) {
            return Err(format!("the last review was of tables in {other}"));
        }
        if is_contested && self.job != earlier.job {
            return Err(
                "banks have given other tables than the reviewed ones with the new terms".into()
            );
        }
        Ok(())
    }

    /// Refuses tables that mean something else under this program, or do not say what they mean.
    pub fn check_shape(&self, tables: &Job) -> Result<(), String> {
        match level(&self.job) {
            // The clearing job's tables have one shape, so they name none.
            Some(_) if tables.source.is_empty() => Ok(()),
            Some(level) => {
                let source = clearing_source(level, tables.params.contains_key(GROUP_LIMIT));
                shape::check(tables, &declarations(&source).unwrap_or_default())
            }
            None => shape::check(tables, &self.declared()?),
        }
    }

    /// The first table that differs, of those that the publisher may not change.
    fn forbidden<'a>(
        &self,
        by: &Publishing,
        tables: [&'a Job; 2],
    ) -> Result<Option<&'a str>, String> {
        Ok(changes(tables, &self.declared()?).iter().map(|it| it.name).find(|it| !by.allows(it)))
    }

    /// The job of a version. It has nothing of the published tables that the publisher may not change,
    /// whatever those are. It has yet to be admitted.
    pub fn build(&self, published: &Job, reviewed: &Job) -> Result<Job, String> {
        let Some(publishing) = &self.publishing else { return Ok(Job::clone(&self.job)) };
        // Those of release 5 name no declarations. None comes into force anew, and `inherit` guards the rest.
        let mut declared = [reviewed, published].into_iter().filter(|it| !it.source.is_empty());
        declared.try_for_each(|tables| self.check_shape(tables))?;
        let level = level(&self.job);
        let mut job = match level {
            Some(_) => {
                self.check_allowances()?;
                let other = (!std::ptr::eq(published, reviewed)).then(|| Catalogue::of(published));
                let (published, reviewed) = (other.transpose()?, Catalogue::of(reviewed)?);
                catalogue::merge(publishing, published.as_ref().unwrap_or(&reviewed), &reviewed)
            }
            None if released::takes(publishing, [reviewed, published])
                || self.forbidden(publishing, [reviewed, published])?.is_none() =>
            {
                published.clone()
            }
            None => reviewed.clone(),
        };
        job.source = self.job.source.clone();
        job = unbound(job);
        job.axes.remove(READER_AXIS);
        job.axes.remove(Last::AXIS);
        job.axes.extend(self.job.axes.clone());
        if let Some(level) = level {
            job.source = source_at(level, &job);
        }
        stand_in(&mut job).map(|()| job)
    }

    /// Refuses a version whose numbers come from tables of release 5. Those name no declarations, so the publisher's
    /// copy of the program may have read them at another scale. The clearing job's tables have only one.
    pub fn check_scale(&self, published: &Job, reviewed: &Job) -> Result<(), String> {
        let is_bare = |tables: &Job| tables.source.is_empty() && !tables.params.is_empty();
        if level(&self.job).is_some() || !(is_bare(published) || is_bare(reviewed)) {
            return Ok(());
        }
        let numbers = unbound(self.build(published, reviewed)?).params;
        if is_bare(if numbers == published.params { published } else { reviewed }) {
            let cause = "its tables are from version 0.4, which may have read their numbers at a wrong \
                         scale; have the publisher publish them again, with a higher revision";
            return Err(cause.into());
        }
        Ok(())
    }

    /// Why published tables need a review, if they do. Changes count from the baseline's job to the
    /// `new` one, which is [built](Self::build) of the other two.
    pub(super) fn measure(
        &self,
        [published, reviewed, baseline]: [&Job; 3],
        new: &Job,
    ) -> Result<(), String> {
        let Some(publishing) = &self.publishing else { return Ok(()) };
        // With no share at all, nothing stays that a night has had under other terms.
        // Nor are tables a measure that release 5 took with other declarations.
        let is_unfit = !baseline.source.is_empty() && self.check_shape(baseline).is_err();
        let baseline =
            if publishing.max_change_percent == 0 || is_unfit { reviewed } else { baseline };
        let old = self.build(baseline, reviewed)?;
        if let Some(label) = shape::respelled(reviewed, new) {
            return Err(format!(
                "it adds {label:.64?}, which is a reviewed label in another Unicode form"
            ));
        }
        if level(&self.job).is_some() {
            let [published, reviewed, old, new] =
                [published, reviewed, &old, new].map(Catalogue::of_merged);
            return catalogue::measure(publishing, [&published?, &reviewed?], [&old?, &new?]);
        }
        if let Some(name) = self.forbidden(publishing, [reviewed, published])? {
            return Err(format!("it changes the table {name:.64?}, which --allow does not name"));
        }
        let declared = self.declared()?;
        for ChangedTable { name, count, lens } in
            changes([&unbound(old), &unbound(new.clone())], &declared)
        {
            publishing.ration(count, &format!("changes to `{name}`, of"), lens[0])?;
        }
        for ChangedTable { name, lens: [rows, now], .. } in
            changes([reviewed, published], &declared)
        {
            let what = format!("more of `{name}` than the reviewed");
            publishing.ration(now.saturating_sub(rows), &what, rows)?;
        }
        Ok(())
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<StandingTerms>("standing-terms"), raw(super::DOCUMENTS));
