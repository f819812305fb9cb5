//! Publishing a series' tables.

use crate::{
    binary,
    context::{Context, aligned, listed, names},
    failure::{Expected, Kind},
    holidays::read_holidays,
    job::{Format, JobArgs},
    outsider::{Via, classify, fingerprint},
};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use std::path::PathBuf;
use tidewater_api::{PublishRequest, SeriesState};
use tidewater_base::{Digest, Revision};
use tidewater_filer::{FilingError, Publisher, Wishes};
use tidewater_protocol::series::{Day, Publication};
use tidewater_tables::{NO_CURRENCY, Source};

/// The `publisher` commands. The folder is the publisher's own.
#[derive(Subcommand)]
pub enum Command {
    /// Make a publisher's folder and key, and print the file that banks give to --publisher
    Init {
        /// The publisher's name
        name: String,
        /// The fingerprint of the consortium's roster. Never take it from a listener
        #[arg(long, value_name = "FINGERPRINT", value_parser = fingerprint)]
        roster: Digest,
    },
    /// Show who has an order, has reviewed, has approved and has a book accepted
    Status {
        /// The series' prefix
        prefix: String,
        /// The night to show [default: the last that has been due]
        #[arg(long, value_name = "NAME")]
        session: Option<String>,
        /// Also name the banks and filers that have no receipt for that night
        #[arg(long)]
        missing: bool,
        #[command(flatten)]
        via: Via,
    },
}

impl Command {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        let folder = context.folder();
        match self {
            Self::Init { name, roster } => {
                let card = Publisher::create(folder.path(), &name, roster).map_err(classify)?;
                binary::claim(folder.path())?;
                context.print(&card, serde_json::to_string(&card)?)
            }
            Self::Status { prefix, session, missing, via } => {
                status(context, &prefix, session.as_deref(), missing, &via)
            }
        }
    }
}

fn status(
    context: &Context,
    prefix: &str,
    session: Option<&str>,
    missing: bool,
    via: &Via,
) -> Result<()> {
    let folder = context.folder();
    let publisher = Publisher::open(folder.path()).map_err(|error| match folder.card() {
        Ok(_) => Kind::Invalid.because(
            "this is a bank's folder, and `publisher status` is only for a publisher that is no bank; \
             run `tidewater status` for the night, and `tidewater proposals` for the reviews",
        ),
        Err(_) => error.into(),
    })?;
    let (urls, said) = via.ask(context, &publisher.0, false, |via, _| {
        // A listener that is merely busy or away is reported below.
        match publisher.roster(via, (false, Wishes::default())) {
            Ok(_) | Err(FilingError::Carrier(_)) => {}
            Err(cause) => return Err(cause),
        }
        let mut said = publisher.status(via, prefix, session, missing);
        if !said.iter().any(Result::is_ok) {
            said.remove(0)?;
        }
        Ok((Vec::from_iter(via.iter().map(|carrier| carrier.url().to_owned())), said))
    })?;
    let states = || said.iter().flatten();
    let usual = states().rev().max_by_key(|own| states().filter(|it| it == own).count());
    let usual = usual.expect("one has answered");
    let (mut text, mut others) = (aligned(&facts(usual)), serde_json::Map::new());
    if missing && usual.night.is_none() {
        text += "\nNo night is due yet, so no book is missing.\n";
    }
    for (url, said) in urls.iter().zip(&said) {
        match said {
            Ok(state) if state == usual => {}
            Ok(state) => {
                let mut own = facts(state);
                own.retain(|fact| !facts(usual).contains(fact));
                text += &format!("\n{url} differs:\n{}", aligned(&own));
                others.insert(url.clone(), json!(state));
            }
            Err(cause) => {
                text += &format!("\n{url}: {cause}\n");
                others.insert(url.clone(), json!({ "error": cause.to_string() }));
            }
        }
    }
    let mut all = json!(usual);
    all["other_listeners"] = others.into();
    context.print(&all, text)
}

/// What people call the tables of a revision. Those that this publisher has not numbered have 0.
fn name_revision(revision: u64) -> String {
    match revision {
        0 => "the tables from before this publisher".into(),
        _ => format!("revision {revision}"),
    }
}

fn facts(state: &SeriesState) -> Vec<Vec<String>> {
    let revision = |it: Option<u64>| it.map_or("nothing".into(), name_revision);
    let quorum = if state.agreed { "" } else { "; that is no quorum" };
    let mut facts = vec![("Orders", listed(&state.orders) + quorum)];
    facts.extend((!state.differing.is_empty()).then(|| ("Other terms", listed(&state.differing))));
    facts.extend([("In force", revision(state.in_force)), ("Reviewed", revision(state.reviewed))]);
    let newest = state.publications.last();
    for it in
        state.publications.iter().filter(|it| !it.reviewed_by.is_empty() || Some(*it) == newest)
    {
        facts.push((
            "Published",
            format!("revision {}, reviewed by {}", it.revision, listed(&it.reviewed_by)),
        ));
    }
    facts.extend(state.objection.clone().map(|cause| ("Needs reviews", cause)));
    facts.extend((!state.holidays.is_empty()).then(|| ("Holidays", listed(&state.holidays))));
    for it in &state.equivocation {
        let signed = format!(
            "revision {}, tables {}, signature {}",
            it.revision,
            it.tables,
            json!(it.signature)
        );
        facts.push(("Signed twice", signed));
    }
    if let Some(night) = &state.night {
        let edition = night.publication.map(|it| format!(", on {it}")).unwrap_or_default();
        facts.push(("Night", format!("{}{edition}", night.name)));
        facts.extend([
            ("Approved", listed(&night.approved)),
            ("Book accepted", listed(&night.accepted)),
        ]);
        // The secretariat must reach every one of them, so no list is cut short.
        let whole =
            |names: &[String]| if names.is_empty() { "none".into() } else { names.join(", ") };
        facts.extend(night.missing.iter().flat_map(|missing| {
            [("Banks missing", whole(&missing.banks)), ("Filers missing", whole(&missing.filers))]
        }));
    }
    facts.into_iter().map(|(what, text)| vec![what.into(), text]).collect()
}

/// The arguments of `publish`. The level, the currency and the readers are the banks' to choose.
#[derive(Args)]
#[command(mut_args(|it| match JobArgs::TERMS.contains(&it.get_id().as_str()) {
    true => it.hide(true),
    false => it,
}))]
pub struct Publish {
    /// The series' prefix
    prefix: String,
    /// The publication's number, such as the day. Only a higher one replaces it
    #[arg(long, value_name = "N")]
    revision: Revision,
    #[command(flatten)]
    job: JobArgs,
    /// A file with a date that has no night at the start of each line
    #[arg(long, value_name = "FILE")]
    holidays_file: Option<PathBuf>,
    #[command(flatten)]
    via: Via,
    #[command(flatten)]
    format: Format,
}

impl Publish {
    /// Publishes through listeners, or as a member through its own node.
    pub fn run(self, context: &Context) -> Result<()> {
        self.publish(context).map_err(|error| {
            let message = format!("{error:#}");
            let awaits_reviews =
                Kind::of(&error) == Kind::Refused && message.contains(SeriesState::NEEDS_REVIEWS);
            if awaits_reviews { Expected(message).into() } else { error }
        })
    }

    fn publish(self, context: &Context) -> Result<()> {
        let (prefix, revision, folder) = (&self.prefix, self.revision, context.folder());
        if self.job.has_terms() || self.job.currency.is_some() {
            let cause = "a publication has only tables; the level, the currency and the like are in the banks' orders";
            return Err(Kind::Invalid.because(cause));
        }
        let holidays = self.holidays_file.as_deref().map(|it| read_holidays(&Source::open(it)?));
        let holidays = holidays.transpose()?.unwrap_or_default();
        let state = if self.via.via.is_empty() && Publisher::open(folder.path()).is_err() {
            let program = self.job.program(&self.format)?.expect("the argument group requires one");
            let request = PublishRequest { program, holidays: holidays.clone() };
            context.decide(&self.via.patience, |node| {
                node.clone().with_revision(revision).publish(prefix, &request)
            })?
        } else {
            let publisher = Publisher::open(folder.path())?;
            let files = self.job.load(&self.format)?;
            self.via.ask(context, &publisher.0, true, |via, wishes| {
                let banks = names(&publisher.roster(via, wishes)?);
                let make = |currency: Option<&str>| {
                    let job = files.tables(&banks, currency)?;
                    Publication::of(revision, &job, &holidays)
                        .map_err(|it| Kind::Invalid.because(it))
                };
                // Most tables show no currency, so they fit any, and nobody need be asked.
                let made = match make(Some(NO_CURRENCY)) {
                    Err(_) => make(publisher.currency(via, prefix, wishes.1)?.as_deref()),
                    made => made,
                };
                made.map_or_else(
                    |it| Ok(Err(it)),
                    |it| publisher.publish(via, prefix, &it, wishes.1).map(Ok),
                )
            })??
        };
        let mut text = format!("Revision {revision} of {prefix} is in force.");
        if state.reviewed != Some(revision.get()) {
            let reviewed = name_revision(state.reviewed.unwrap_or_default());
            text += &format!(
                " Until the next review, the cells of {reviewed} keep their groups, the filers keep \
                 their seats and keys, and a group with a new cell shows no totals."
            );
        }
        let today = Day::at(tidewater_clock::unix());
        let coming =
            holidays.iter().filter_map(|it| it.parse::<Day>().ok()).filter(|it| *it >= today);
        let waiting = Vec::from_iter(
            coming.map(|it| it.to_string()).filter(|it| !state.holidays.contains(it)),
        );
        if !waiting.is_empty() {
            eprintln!("warning: these holidays count only after a review: {}", listed(&waiting));
        }
        context.print(&state, text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_publishers_tables_are_not_called_revision_0() {
        let facts =
            facts(&SeriesState { in_force: Some(7), reviewed: Some(0), ..Default::default() });
        assert_eq!(facts[1], ["In force", "revision 7"]);
        assert_eq!(facts[2], ["Reviewed", "the tables from before this publisher"]);
    }
}
