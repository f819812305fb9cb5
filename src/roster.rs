//! Making rosters, and changing the one in service.

use crate::{
    approve::{confirm, moment},
    context::{Context, Meant, Numbered, Patience, aligned, listed, parse_json, utc, write_json},
    failure::Kind,
    founding,
    rosters::{read_history, read_or_own},
};
use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Card, Digest, Roster};
use tidewater_commands::fingerprint;
use tidewater_folder::files::{read_card, read_roster};
use tidewater_node::{
    Client, ClientError,
    api::{
        Epoch, HandoverStatus, Readiness, RosterChange, RosterDifference, RosterFile, Status,
        check_stayers, verify_lineage,
    },
};
use tidewater_protocol::membership::{LAPSE, PATIENCE_S};
use tidewater_tables::Source;

/// The `roster` commands.
#[derive(Subcommand)]
pub enum RosterCommand {
    /// Make a consortium's first roster from its members' cards, in any order
    New {
        /// The cards
        #[arg(required = true)]
        cards: Vec<PathBuf>,
        /// The consortium's name
        #[arg(long, value_parser = founding::name)]
        name: String,
        /// The roster file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Show a roster's members and fingerprint
    Show(WhichRoster),
    /// Print only a roster's fingerprint
    Fingerprint(WhichRoster),
    /// Make the roster that follows the one in service
    Change(ChangeRoster),
    /// Vote to hand the consortium over to the next roster
    Approve {
        /// The next roster's file [default: the one that `proposals` lists with this fingerprint]
        roster: Option<PathBuf>,
        /// Its fingerprint, as the other banks have confirmed it over another channel
        #[arg(long)]
        fingerprint: String,
        /// Take a time that is near a cut-off of one of this bank's series
        #[arg(long)]
        force: bool,
        /// Agree that a change of members ends every kept night
        #[arg(long)]
        forget_kept: bool,
        /// Approve without asking. With a file, only a terminal is asked
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        numbered: Numbered,
    },
    /// Take back this bank's approval of the next roster
    Withdraw(Withdrawal),
    /// Wait until the node serves a roster
    Wait {
        /// The roster's file
        #[arg(required_unless_present = "fingerprint")]
        roster: Option<PathBuf>,
        /// In place of the file, the fingerprint of a roster that some member approves or that is in service
        #[arg(long, conflicts_with = "roster")]
        fingerprint: Option<String>,
        #[command(flatten)]
        patience: Patience,
    },
    /// Save the consortium's rosters, with the proof of each handover
    History {
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Follow a missed handover from another member's history, if no peer passes it on
    Follow {
        /// The file that the other member's `roster history` wrote
        history: PathBuf,
    },
}

/// A roster file, or the roster in service.
#[derive(Args)]
pub struct WhichRoster {
    /// The roster file [default: the roster in service]
    roster: Option<PathBuf>,
}

/// The arguments of `roster change`.
#[derive(Args)]
pub struct ChangeRoster {
    /// The card of a new member
    #[arg(long, value_name = "CARD")]
    add: Vec<PathBuf>,
    /// The name of a member that leaves
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// The new card of a member that stays
    #[arg(long, value_name = "CARD")]
    replace: Vec<PathBuf>,
    /// When to change, such as 2030-03-02T10:00Z. Later nights wait for it [default: when no night is in the way]
    #[arg(long, value_name = "TIME", value_parser = moment)]
    at: Option<u64>,
    /// The roster file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl RosterCommand {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::New { cards, name, out } => {
                save(context, &name, None, read_cards(&cards)?, None, &out)
            }
            Self::Show(WhichRoster { roster }) => {
                let time = roster.as_deref().map(read_time).transpose()?.flatten();
                show(context, &read_or_own(context, roster.as_deref())?, time)
            }
            Self::Fingerprint(which) => {
                let id = read_or_own(context, which.roster.as_deref())?.id();
                context.print(&json!({ "fingerprint": id }), id.to_string())
            }
            Self::Change(change) => change.run(context),
            Self::Approve { roster: path, fingerprint, force, forget_kept, yes, numbered } => {
                let (roster, at_unix_s) = match &path {
                    Some(path) => (read_confirmed(path, &fingerprint)?, read_time(path)?),
                    None => fetch_proposed(&fingerprint, |id| {
                        context.decide(&numbered.patience, |node| node.proposed_roster(id))
                    })?,
                };
                // Whoever has made a script carry the file and its fingerprint has seen the change.
                let is_script = path.is_some() && (context.json || !io::stdin().is_terminal());
                confirm(context, &preview(context, &roster, at_unix_s), yes || is_script)?;
                approve(context, &roster, at_unix_s, force, forget_kept, &numbered)
            }
            Self::Withdraw(withdrawal) => withdraw(context, &withdrawal),
            Self::Wait { roster: path, fingerprint, patience } => {
                let start = Instant::now();
                let (roster, at_unix_s) = match &path {
                    Some(path) => (read_roster(path)?, read_time(path)?),
                    // The node may still be starting, as a newcomer's is.
                    None => fetch_proposed(&fingerprint.unwrap_or_default(), |id| {
                        context.insist(&patience, |node| node.proposed_roster(id))
                    })?,
                };
                wait(context, &roster, at_unix_s, &patience.since(start))
            }
            Self::History { out } => {
                let epochs = context.ask(|node| node.rosters())?;
                let ids = verify_lineage(&epochs).map_err(|cause| Kind::Unsound.because(cause))?;
                write_json(&out, &epochs)?;
                let text = format!("Wrote {} rosters to {}.", ids.len(), out.display());
                context.print(&json!({ "fingerprints": ids }), text)
            }
            Self::Follow { history } => {
                let own = context.ask(|node| node.status())?.roster;
                let epochs = read_history(&history, own)?;
                let mut later = epochs.iter().skip_while(|it| it.roster.predecessor != Some(own));
                let Some(next) = later.next() else {
                    let text = "This node serves that history's last roster.";
                    return context.print(&json!({ "roster": own }), text);
                };
                let change = context.ask(|node| node.hand_over(next))?;
                for epoch in later {
                    context.ask(|node| node.hand_over(epoch))?;
                }
                describe(context, next, change)
            }
        }
    }
}

impl ChangeRoster {
    fn run(self, context: &Context) -> Result<()> {
        let old = context.folder().roster()?;
        let mut cards = old.cards().to_vec();
        let replacements = read_cards(&self.replace)?;
        for name in self.remove.iter().chain(replacements.iter().map(|card| &card.name)) {
            let stranger = format!("{name:?} is no member; `tidewater roster show` lists them");
            let place = cards.iter().position(|card| card.name == *name);
            cards.remove(place.ok_or_else(|| Kind::Invalid.because(stranger))?);
        }
        cards.extend(replacements.into_iter().chain(read_cards(&self.add)?));
        if cards.len() == old.cards().len() && cards.iter().all(|card| old.cards().contains(card)) {
            return Err(Kind::Invalid.because("nothing changes; give --add, --remove or --replace"));
        }
        save(context, old.name(), Some(&old), cards, self.at, &self.out)
    }
}

/// Reads card files, and checks their names.
pub fn read_cards(paths: &[PathBuf]) -> Result<Vec<Card>> {
    let read = |path: &PathBuf| {
        let card = read_card(path)?;
        let refuse = |cause| Kind::Invalid.because(format!("{}: {cause}", path.display()));
        founding::name(&card.name).map_err(refuse)?;
        Ok(card)
    };
    paths.iter().map(read).collect()
}

/// Sorts the cards, so that every bank that holds them makes the same roster.
fn save(
    context: &Context,
    name: &str,
    predecessor: Option<&Roster>,
    mut cards: Vec<Card>,
    at_unix_s: Option<u64>,
    out: &Path,
) -> Result<()> {
    cards.sort_by(|a, b| a.name.cmp(&b.name));
    let roster = Roster::new(name, predecessor.map(Roster::id), cards)
        .map_err(|cause| Kind::Invalid.because(cause))?;
    if let Some(old) = predecessor {
        check_stayers(old, &roster).map_err(|cause| Kind::Invalid.because(cause))?;
    }
    let is_taken = out.try_exists().with_context(|| format!("cannot read {}", out.display()))?;
    if is_taken && !read_roster(out).is_ok_and(|there| there.id() == roster.id()) {
        // It could be the roster in service, or the only copy of an old one.
        return Err(Kind::Invalid.because(format!("{} exists; name a new file", out.display())));
    }
    write_json(out, &tidewater_folder::files::roster_file(&roster, at_unix_s))?;
    show(context, &roster, at_unix_s)
}

fn show(context: &Context, roster: &Roster, at_unix_s: Option<u64>) -> Result<()> {
    let committee = roster.committee();
    let id = roster.id();
    let row = |card: &Card| vec![format!("  {}", card.name), card.address.clone()];
    let members = aligned(&roster.cards().iter().map(row).collect::<Vec<_>>());
    let follows = roster.predecessor().map(|id| format!("Follows      {id}\n")).unwrap_or_default();
    let time = at_unix_s.map(|at| format!("Takes over   {}\n", utc(at))).unwrap_or_default();
    let changes = changes_in(context.folder().roster().ok(), roster);
    let changed =
        String::from_iter(changes.iter().flat_map(RosterDifference::lines).map(|line| line + "\n"));
    let name = roster.name();
    let n = committee.n;
    let t = committee.t();
    let quorum = committee.quorum();
    context.print(
        &json!({
            "fingerprint": id,
            "tolerates": t,
            "quorum": quorum,
            "changes": changes,
            "roster": RosterFile { at_unix_s, ..RosterFile::from(roster) },
        }),
        format!(
            "{name}: {n} members, of which {t} may fail or lie; a quorum is {quorum}\n\
             {members}{changed}{follows}{time}Fingerprint  {id}"
        ),
    )
}

/// How a roster differs from `current`, if it follows that.
fn changes_in(current: Option<Roster>, next: &Roster) -> Option<RosterDifference> {
    let current = current.filter(|current| next.predecessor() == Some(current.id()))?;
    Some(RosterDifference::between(&current, next))
}

/// What a vote for a roster would change. The node says so, as the command may run on another host.
fn preview(context: &Context, next: &Roster, at_unix_s: Option<u64>) -> String {
    let of_node = || {
        let epochs = context.client().ok()?.within(Duration::from_secs(10)).rosters().ok()?;
        epochs.last()?.roster.roster().ok()
    };
    let own = context.is_owner().then(|| context.folder().roster().ok()).flatten();
    let unknown = || vec!["It is not known to follow the roster in service.".into()];
    let changes = changes_in(own.or_else(of_node), next);
    let mut lines = changes.map_or_else(unknown, |changes| changes.lines());
    lines.extend(at_unix_s.map(|at| format!("It takes over at {}.", utc(at))));
    format!("Roster {}\n  {}\n", next.id(), lines.join("\n  "))
}

/// The roster with this fingerprint that other members approve, with the time that most of them name. A repeat
/// finds the one that this bank has approved, also once it serves.
fn fetch_proposed(
    fingerprint: &str,
    fetch: impl FnOnce(Digest) -> Result<RosterFile>,
) -> Result<(Roster, Option<u64>)> {
    let given = String::from_iter(fingerprint.split_whitespace()).to_ascii_lowercase();
    let id = crate::terms::digest(&given).map_err(|cause| Kind::Invalid.because(cause))?;
    let file = fetch(id)?;
    let roster = file.roster().ok().filter(|roster| roster.id() == id);
    let unsound = || Kind::Unsound.because("the node has given a roster with another fingerprint");
    Ok((roster.ok_or_else(unsound)?, file.at_unix_s))
}

/// The time that a roster's file names.
fn read_time(path: &Path) -> Result<Option<u64>> {
    Ok(parse_json::<RosterFile>(&Source::open(path)?, "a roster")?.at_unix_s)
}

fn approve(
    context: &Context,
    roster: &Roster,
    at_unix_s: Option<u64>,
    force: bool,
    forget_kept: bool,
    numbered: &Numbered,
) -> Result<()> {
    let next = Epoch { roster: RosterFile { at_unix_s, ..roster.into() }, succession: None };
    let approved =
        numbered.decide(context, |node| node.hand_over_despite(&next, force, forget_kept));
    // A quorum may have been quicker, and a node that is not in the new roster then takes no command.
    let folder = context.folder();
    let id = roster.id();
    if approved.is_err()
        && folder.roster().is_ok_and(|own| own.id() == id)
        && folder.identity_in(roster.clone().into())?.is_none()
    {
        let text = format!("A quorum has handed over to roster {id}, which this bank is not in.");
        return context.print(&json!({ "successor": id, "stays": false }), text);
    }
    describe(context, &next, approved?)
}

/// The options that take back an approval of a roster or a release.
#[derive(Args)]
pub struct Withdrawal {
    #[command(flatten)]
    meant: Meant,
    /// The roster that was in service at the approval. --revision needs it, as each roster numbers its approvals afresh
    #[arg(long, value_name = "FINGERPRINT", value_parser = fingerprint)]
    under: Option<Digest>,
}

impl Withdrawal {
    /// Sends it so that no retry acts under a later roster, and gives the status from before.
    pub fn send(
        &self,
        context: &Context,
        request: fn(&Client, Option<Digest>) -> Result<(), ClientError>,
    ) -> Result<Status> {
        let status = context.ask(|node| node.status())?;
        let under = self.under.or(self.meant.revision.is_none().then_some(status.roster));
        self.meant.decide(context, |node| request(node, under))?;
        Ok(status)
    }
}

fn withdraw(context: &Context, withdrawal: &Withdrawal) -> Result<()> {
    let serving = withdrawal.send(context, Client::withdraw_roster)?.roster;
    context.print(&json!({ "fingerprint": serving }), "This bank approves no change of roster.")
}

/// Says who has approved the same roster from a file with another time.
pub(crate) fn other_times(next: &HandoverStatus) -> Option<String> {
    let banks = Some(next.other_times.join(", ")).filter(|it| !it.is_empty())?;
    Some(format!(
        "{banks} approved it for another time, which its fingerprint does not cover. Agree on one file, \
         and approve that with a higher --revision"
    ))
}

fn describe(context: &Context, next: &Epoch, change: RosterChange) -> Result<()> {
    let (when, lapse) = match next.roster.at_unix_s {
        Some(at) => {
            (format!(" at {},", utc(at)), format!("{} minutes after that time", PATIENCE_S / 60))
        }
        None => (String::new(), format!("after {LAPSE} sessions")),
    };
    let then =
        if change.stays { "switches to it" } else { "turns read-only, as it holds no key in it," };
    let (verb, outlook) = match next.succession {
        Some(_) => ("Following", format!("A quorum has signed for it, so this node {then} now.")),
        None => (
            "Approved",
            format!(
                "This node {then}{when} once a quorum of each roster is ready and no open session holds \
                 a receipt or was extended.\n{}The approval lapses {lapse}; \
                 `tidewater roster withdraw` takes it back.",
                String::from_iter(change.sessions.iter().map(|name| in_the_way(name) + ".\n"))
            ),
        ),
    };
    let forgets = match &change.forgets[..] {
        [] => String::new(),
        nights => format!(
            "WARNING: a change of members ends every kept night. No query can then read {}.\n",
            nights.join(", ")
        ),
    };
    let stops = String::from_iter(change.stops.iter().map(|cause| {
        format!("WARNING: the change stops {cause}. Give it new tables just after the switch.\n")
    }));
    let text = format!(
        "{verb} roster {}.\nJoining: {}\nLeaving: {}\nNew card: {}\n{forgets}{stops}{outlook}",
        change.successor,
        listed(&change.added),
        listed(&change.removed),
        listed(&change.changed),
    );
    context.print(&change, text)
}

/// Says that a change of roster waits for a session, and how to end that wait.
pub fn in_the_way(session: &str) -> String {
    format!(
        "The change waits for {session} to be sealed. If it is not to run, a quorum runs \
         `tidewater cancel {session}`, which voids its receipts"
    )
}

/// Ends a wait for what will never come to a bank that has left.
pub fn refuse_leaver(status: &Status) -> Result<()> {
    if status.has_left() {
        return Err(Kind::Refused.because("this bank has left the roster"));
    }
    Ok(())
}

/// Waits until the node serves a roster or one of its successors, unless it never will.
fn wait(context: &Context, roster: &Roster, at: Option<u64>, patience: &Patience) -> Result<()> {
    let id = roster.id();
    let serving = context.wait(patience, "the handover", |node, wait| {
        let status = node.status()?;
        refuse_leaver(&status)?;
        let mut lineage = Vec::new();
        for epoch in node.rosters()? {
            lineage.push(epoch.roster.roster().map_err(|cause| Kind::Unsound.because(cause))?);
        }
        let is_rival = |other: &&Roster| other.predecessor() == roster.predecessor();
        if let Some(rival) = lineage.iter().find(is_rival).filter(|other| other.id() != id) {
            let cause =
                format!("roster {} took the place of {id}, which will never serve", rival.id());
            return Err(Kind::Refused.because(cause));
        }
        let mut reached = lineage.iter().map(Roster::id).skip_while(|other| *other != id);
        let is_done =
            reached.any(|it| it == status.roster) && status.readiness >= Readiness::Active;
        let is_over =
            at.is_some_and(|at| at.saturating_add(PATIENCE_S) <= tidewater_clock::unix().as_secs());
        if is_over && !is_done && status.handover.is_none() && status.readiness >= Readiness::Active
        {
            let open = status.sessions.iter().filter(|session| !session.filed.is_empty());
            let open = listed(&Vec::from_iter(open.map(|session| session.name.clone())));
            let cause = format!(
                "the change has lapsed, as its time is over. Open sessions with books: {open}"
            );
            return Err(Kind::Refused.because(cause));
        }
        if !is_done {
            thread::sleep(wait / 4);
        }
        Ok(is_done.then_some(status.roster))
    })?;
    let text = match serving == id {
        true => format!("This node serves roster {id}."),
        false => format!("This node has passed roster {id}, and serves {serving}."),
    };
    context.print(&json!({ "fingerprint": id, "serving": serving }), text)
}

/// Reads a roster that must have a given fingerprint, in which case and spaces do not matter.
pub fn read_confirmed(path: &Path, fingerprint: &str) -> Result<Roster> {
    let roster = read_roster(path)?;
    let given: String = fingerprint.split_whitespace().collect();
    if !given.eq_ignore_ascii_case(&roster.id().to_string()) {
        return Err(Kind::Unsound.because(format!(
            "{} has the fingerprint {}, not {given}; find out why before you use it",
            path.display(),
            roster.id()
        )));
    }
    Ok(roster)
}
