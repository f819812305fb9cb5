//! Standing orders, which approve a session for each cut-off.

use crate::{
    approve::{TermsArgs, describe, warn},
    context::{Context, Meant, Numbered, Patience, parse_json, utc},
    failure::Kind,
    holidays::read_holidays,
    job::open_layout,
    review::Review,
};
use anyhow::Result;
use clap::{Args, Subcommand};
use jiff::civil::Date;
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};
use tidewater_node::{
    Client, ClientError,
    api::{self, Code, DecisionKind, Program, ScheduleRequest, Timetable},
};
use tidewater_program::{declarations, library::split_currency};
use tidewater_tables::Source;

/// The `schedule` commands.
#[derive(Subcommand)]
pub enum ScheduleCommand {
    /// Show what the sessions reveal and cost, and set the standing order of a prefix
    Set(Box<SetOrder>),
    /// Add or remove holidays, and leave the rest of a standing order as it is
    Holidays(Holidays),
    /// Show how a publication differs from the reviewed tables, and review it
    Review(Review),
    /// List the standing orders, each with its next session
    List,
    /// Show a standing order, and what its next session reveals and costs
    Show(PrefixArg),
    /// End a standing order. Sessions that it has approved go on
    Clear {
        #[command(flatten)]
        which: PrefixArg,
        #[command(flatten)]
        meant: Meant,
    },
}

/// One of the standing orders.
#[derive(Args)]
pub struct PrefixArg {
    /// Its prefix, which a bank with one order may leave out
    prefix: Option<String>,
}

impl PrefixArg {
    fn find(&self, node: &Client) -> Result<Option<api::Schedule>, ClientError> {
        match &self.prefix {
            Some(prefix) => node.schedule_of(prefix),
            None => node.schedule(),
        }
    }
}

/// The arguments of `schedule holidays`.
#[derive(Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Holidays {
    #[command(flatten)]
    which: PrefixArg,
    /// Further dates without a session, such as 2030-12-25,2030-12-26
    #[arg(long, value_name = "DATES", value_delimiter = ',', group = "change")]
    add: Vec<Date>,
    /// Dates that have a session after all
    #[arg(long, value_name = "DATES", value_delimiter = ',', group = "change")]
    remove: Vec<Date>,
    #[command(flatten)]
    patience: Patience,
}

impl Holidays {
    fn change(self, context: &Context) -> Result<()> {
        let Some(order) =
            context.decide(&self.patience, |node| unless_lost(self.which.find(node)))??
        else {
            return Err(Kind::Invalid.because(no_order(self.which.prefix)));
        };
        // The node takes months and days of one digit too.
        let listed = order.timetable.holidays.iter().map(|text| Date::strptime("%Y-%m-%d", text));
        let mut dates = listed.collect::<Result<BTreeSet<_>, _>>()?;
        // It is no error, as this may be a repeat.
        for date in self.remove.iter().filter(|date| !dates.contains(date)) {
            eprintln!("warning: {date} is no holiday of this order, or has been removed already");
        }
        dates.retain(|date| !self.remove.contains(date));
        dates.extend(&self.add);
        let prefix = order.timetable.prefix.clone();
        let holidays = dates.iter().map(Date::to_string).collect();
        // The node applies the difference to its newest order, which may lack a date that this one has.
        let mut before = order.timetable.holidays.clone();
        before.extend(self.remove.iter().map(Date::to_string));
        before.retain(|text| self.add.iter().all(|date| date.to_string() != *text));
        let request = ScheduleRequest {
            holidays_before: Some(before),
            layout: None,
            timetable: Timetable { holidays, ..order.timetable },
            program: Program::Order(prefix.clone()),
            cold: order.next.cold,
        };
        let set = context.decide(&self.patience, |node| node.set_schedule(&request))?;
        for session in context.ask(|node| node.status())?.sessions {
            let name = session.name;
            if self.add.iter().any(|date| name.starts_with(&format!("{prefix}-{date}"))) {
                eprintln!("warning: {name} has begun, and goes on unless a quorum cancels it");
            }
        }
        context.print(&set, summary(&set))
    }
}

/// The arguments of `schedule set`.
#[derive(Args)]
#[command(mut_group("job", |group| group.required(false)))]
#[command(mut_arg("window", |window| window.requires(clap::builder::Resettable::Reset)))]
#[command(mut_arg("tables", |tables| tables.requires("job")))]
pub struct SetOrder {
    /// Sessions are named PREFIX-YYYY-MM-DD, by the date of their cut-off in its time zone. With
    /// several cut-offs a day, -HHMM follows
    prefix: String,
    /// The cut-off with its time zone, such as '17:00 America/New_York' or '10:00,14:00 Europe/London'
    #[arg(long, value_name = "TIME ZONE")]
    cutoff: String,
    #[arg(long, hide = true, value_parser = |time: &str| Err::<bool, _>(format!("this option is gone; give --cutoff '{time} UTC'")))]
    cutoff_utc: Option<bool>,
    /// The days with a cut-off, such as mon,tue,wed,thu,fri [default: every day]
    #[arg(long, value_delimiter = ',')]
    days: Vec<String>,
    /// Dates without a session, such as 2030-12-25,2030-12-26
    #[arg(long, value_name = "DATES", value_delimiter = ',')]
    holidays: Vec<String>,
    /// A file with such a date at the start of each line
    #[arg(long, value_name = "FILE")]
    holidays_file: Option<PathBuf>,
    /// How long before its cut-off each session is approved [default: 720]
    #[arg(long, value_name = "MINUTES")]
    lead_minutes: Option<u32>,
    /// Who gives each night's tables: a publisher's file, or a member's name. Any tables in this command
    /// are then this bank's review of them, and that member's publication
    #[arg(long, value_name = "FILE|BANK", group = "publishing")]
    publisher: Option<String>,
    /// The same, for a member
    #[arg(long, value_name = "BANK", group = "publishing")]
    follow: Option<String>,
    /// What it may change with no review: limits, cells, filers and holidays, or your own program's tables
    /// [default: limits]
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires = "publishing")]
    allow: Option<Vec<String>>,
    /// How many rows it may change, in per cent of last night's, and how many may be unreviewed [default: 10]
    #[arg(long, value_name = "PERCENT", requires = "publishing")]
    max_change_percent: Option<u32>,
    /// How many holidays it may give in 365 days [default: 15]
    #[arg(long, value_name = "N", requires = "publishing")]
    max_holidays: Option<u32>,
    /// Keep to the order's present terms until a quorum has named these
    #[arg(long)]
    until_agreed: bool,
    /// The layout of this bank's books, which `layout new` makes. No other member sees it [default:
    /// the order's present one]
    #[arg(long, value_name = "FILE")]
    layout: Option<PathBuf>,
    #[command(flatten)]
    terms: TermsArgs,
    #[command(flatten)]
    numbered: Numbered,
}

impl SetOrder {
    fn set(self, context: &Context) -> Result<()> {
        let Self { prefix, cutoff, days, mut holidays, lead_minutes, .. } = self;
        let Self { terms, allow, max_change_percent, max_holidays, until_agreed, .. } = self;
        if let Some(path) = &self.holidays_file {
            holidays.extend(read_holidays(&Source::open(path)?)?);
        }
        let layout = self.layout.as_deref().map(open_layout).transpose()?.map(|it| it.to_string());
        let is_file = |name: &&String| name.ends_with(".json") || Path::new(name).is_file();
        let read =
            |path: &String| parse_json(&Source::open(Path::new(path))?, "a publisher's file");
        let publisher = self.publisher.as_ref().filter(is_file).map(read).transpose()?;
        let names_terms = terms.job.has_terms();
        let has_publisher = self.publisher.is_some() || self.follow.is_some();
        if names_terms && !has_publisher && !terms.job.is_given() {
            return Err(Kind::Invalid.because("those options need --catalogue or --publisher"));
        }
        let follow = self.follow.or(self.publisher.filter(|_| publisher.is_none()));
        let own = terms.job.program_for_series(&terms.format)?;
        // A currency alone names no job. Beside a publisher it may, which the node decides.
        let is_own =
            names_terms || terms.job.is_given() || has_publisher && terms.currency().is_some();
        let mut request = ScheduleRequest {
            program: if is_own { own.clone() } else { Program::Order(prefix.clone()) },
            timetable: Timetable {
                prefix,
                cutoff,
                holidays,
                days,
                lead_minutes,
                follow,
                publisher,
                allow,
                max_change_percent,
                max_holidays,
                until_agreed,
            },
            cold: terms.cold,
            holidays_before: None,
            layout,
        };
        // Any `clear` wins that the node does not know of yet, however long this command waits.
        let known =
            context.decide(&self.numbered.patience, |node| match node.known_decisions() {
                Err(silence @ ClientError::Unreachable { .. }) => Err(silence),
                answer => Ok(answer.unwrap_or_default()),
            })?;
        let mut orders = known.iter().filter(|it| it.kind == DecisionKind::Order);
        let known = orders.find(|it| it.name == request.timetable.prefix);
        let replaces = known.map_or(0, |it| it.first_unended());
        let look = |request: &ScheduleRequest| {
            context.decide(&self.numbered.patience, |node| node.preview_schedule(request))
        };
        let mut preview = match look(&request) {
            Err(error) if code(&error) == Some(Code::NotFound) => {
                if !has_publisher {
                    return Err(Kind::Invalid
                        .because("a new series needs --catalogue, --program or --publisher"));
                }
                request.program = own;
                look(&request)?
            }
            preview => preview?,
        };
        let set = loop {
            let has = split_currency(&preview.source).0;
            if terms.currency().is_some_and(|code| has != Some(code)) {
                return Err(Kind::Invalid.because(
                    "the series has other terms; give --currency beside --catalogue or --disclose",
                ));
            }
            warn(&preview.warnings);
            let text = format!("{}\n\n{}", when(&request.timetable), preview.explanation);
            terms.confirm(context, &preview, &text)?;
            let set = self.numbered.decide(context, |node| {
                let node = node.clone().allowing_unaggregated(terms.allow_unaggregated);
                unless_lost(node.replace_schedule(&request, replaces, preview.order))
            });
            match set.flatten() {
                Err(error) if code(&error) == Some(Code::Conflict) => {
                    preview =
                        look(&request).ok().filter(|it| it.order != preview.order).ok_or(error)?;
                    eprintln!("What this command comes to has changed, so here it is again.");
                }
                set => break set?,
            }
        };
        context.print(&set, format!("\nThe standing order is set. {}", takes_effect(&set)))
    }
}

/// Ends the tries of a request if the disk lacks its order. That calls for a person, so no wait would end by itself.
fn unless_lost<T>(answer: Result<T, ClientError>) -> Result<Result<T>, ClientError> {
    match answer {
        Err(error) if error.code() == Some(Code::NotYet) => Ok(Err(error.into())),
        answer => answer.map(Ok),
    }
}

fn code(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref().and_then(ClientError::code)
}

fn takes_effect(order: &api::Schedule) -> String {
    if let Some(cause) = &order.error {
        return format!("It cannot approve {}: {cause}", order.next.name);
    }
    if order.pending {
        return "It waits for the ledger, and approves nothing until that has it.".into();
    }
    let cutoff = order.next.cutoff_unix_s.map(utc).unwrap_or_default();
    let mut text = format!("It takes effect with {}, whose cut-off is {cutoff}.", order.next.name);
    if !order.has_layout && !declarations(&order.next.source).is_ok_and(|it| it.is_query()) {
        text += "\nIt has no layout, so its nights take a book only with `--layout`.";
    }
    for name in &order.all_unchanged {
        text += &format!("\n{name} keeps the terms that it already has.");
    }
    text
}

fn summary(order: &api::Schedule) -> String {
    let revision = order.revision.map(|it| format!(" This is revision {it}.")).unwrap_or_default();
    format!("{}\n{}{revision}", when(&order.timetable), takes_effect(order))
}

impl ScheduleCommand {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Set(order) => order.set(context),
            Self::Holidays(holidays) => holidays.change(context),
            Self::Review(review) => review.run(context),
            Self::List => {
                let orders = context.ask(|node| node.schedules())?;
                let texts: Vec<_> = orders.iter().map(summary).collect();
                let text = if texts.is_empty() { NO_ORDER.into() } else { texts.join("\n\n") };
                context.print(&orders, text)
            }
            Self::Show(which) => {
                let order = context.ask(|node| which.find(node))?;
                let text = |own: &api::Schedule| {
                    let layout = own.layout.iter().map(|text| format!("Its layout:\n{text}\n"));
                    format!(
                        "{}\n\n{}{}",
                        summary(own),
                        String::from_iter(layout),
                        describe(&own.next)
                    )
                };
                context.print(&order, order.as_ref().map_or(no_order(which.prefix), text))
            }
            Self::Clear { which: PrefixArg { prefix }, meant } => {
                meant.decide(context, |node| match &prefix {
                    Some(prefix) => node.clear_schedule_of(prefix),
                    None => node.clear_schedule(),
                })?;
                context.print(&(), no_order(prefix))
            }
        }
    }
}

const NO_ORDER: &str = "There is no standing order.";

fn no_order(prefix: Option<String>) -> String {
    prefix.map_or(NO_ORDER.into(), |prefix| format!("There is no standing order for {prefix}."))
}

fn when(timetable: &Timetable) -> String {
    let Timetable { prefix, cutoff, days, holidays, follow, publisher, .. } = timetable;
    let days = if days.is_empty() { "day".into() } else { days.join(", ") };
    let time = if cutoff.contains(',') { "-HHMM" } else { "" };
    let mut text =
        format!("A session {prefix}-YYYY-MM-DD{time} with its cut-off at {cutoff}, every {days}.");
    if !holidays.is_empty() {
        text += &format!("\nThere is none on {}.", holidays.join(", "));
    }
    if let Some(name) = follow.as_ref().or(publisher.as_ref().map(|card| &card.publisher)) {
        text += &format!("\nIts publisher is {name}.");
    }
    text
}
