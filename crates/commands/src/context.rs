//! What every command shares: the bank's folder, the way to its node, and the output.

use crate::failure::Kind;
use anyhow::{Context as _, Result};
use clap::{
    Args,
    builder::{PossibleValuesParser, TypedValueParser},
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    cell::OnceCell,
    ffi::OsString,
    io::{self, Write},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use tidewater_api::{Code, DecisionKind, ListedDecision};
use tidewater_base::{Revision, Roster};
use tidewater_client::{Client, ClientError};
use tidewater_folder::Folder;
use tidewater_folder::secrets::read_secret;
use tidewater_tables::{Readers, Source, save};

/// How long a single request bears with a node that is catching up, from its first refusal.
const CATCH_UP: Duration = Duration::from_secs(30);
/// The longest single poll, and so how stale a progress line can be.
const POLL: Duration = Duration::from_secs(1);
/// How long after a timeout an answer is still awaited.
const LAST_ANSWER: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The options of every command.
#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub struct Context {
    /// The bank's folder
    #[arg(short = 'C', long, global = true, value_name = "DIR")]
    #[arg(env = "TIDEWATER_FOLDER", default_value = ".")]
    folder: PathBuf,
    /// Reach the node at this address, such as `https://node.example:7401`, not through its folder
    #[arg(long, global = true, env = "TIDEWATER_URL")]
    url: Option<String>,
    /// The file with the token to use [default: none, as the owner; with --url, the folder's `token`]
    #[arg(long, global = true, value_name = "FILE", env = "TIDEWATER_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Trust the certificates in this PEM file for --url or --via [default: the system's]
    #[arg(long, global = true, value_name = "FILE", env = "TIDEWATER_CA")]
    ca: Option<PathBuf>,
    /// Show the client certificate in this PEM file, which has its key too, at --url
    #[arg(long, global = true, value_name = "FILE", env = "TIDEWATER_CLIENT_CERT")]
    client_cert: Option<PathBuf>,
    /// Print JSON, one value a line, and any error as JSON on standard error
    #[arg(long, global = true)]
    pub json: bool,
}

/// The option of every command that waits.
#[derive(Args, Default)]
pub struct Patience {
    /// Stop waiting after this long [default: never]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
}

impl Patience {
    /// How long to wait.
    pub fn duration(&self) -> Duration {
        self.timeout.map_or(Duration::MAX, |s| Duration::from_secs(s.into()))
    }

    /// What is left of it, for a command that waits more than once.
    pub fn since(&self, start: Instant) -> Self {
        let spent = u32::try_from(start.elapsed().as_secs()).unwrap_or(u32::MAX);
        Self { timeout: self.timeout.map(|all| all.saturating_sub(spent)) }
    }

    /// Pauses before a command that began at `start` takes its steps again, or fails if its time is up.
    pub fn pause(&self, start: Instant, goal: &str) -> Result<()> {
        if start.elapsed() >= self.duration() {
            return Err(Kind::Timeout.because(format!("still waiting for {goal}")));
        }
        thread::sleep(RETRY_PAUSE);
        Ok(())
    }

    /// A command's arguments, with this in place of their timeout.
    pub fn put_into(&self, mut arguments: impl Iterator<Item = OsString>) -> Vec<OsString> {
        let mut kept = Vec::new();
        while let Some(word) = arguments.next() {
            if word == "--timeout" {
                arguments.next();
            }
            let is_timeout =
                word == "--timeout" || word.as_encoded_bytes().starts_with(b"--timeout=");
            kept.push(
                self.timeout
                    .filter(|_| is_timeout)
                    .map_or(word, |s| format!("--timeout={s}").into()),
            );
        }
        kept
    }

    /// How long the node may be silent about so many bytes. It has a second more for each MiB, so that a
    /// short timeout does not keep a large book from being filed.
    pub fn for_sending(&self, bytes: usize) -> Duration {
        self.duration().saturating_add(LAST_ANSWER + Duration::from_secs(bytes as u64 >> 20))
    }
}

/// The options of a decision that starts something.
#[derive(Args)]
pub struct Numbered {
    /// This decision's number. Only a higher one replaces it or follows its ending, so a retry undoes nothing
    #[arg(long, value_name = "N", default_value_t)]
    pub revision: Revision,
    /// How long to wait for the ledger.
    #[command(flatten)]
    pub patience: Patience,
}

impl Numbered {
    /// [`Context::decide`], under this revision.
    pub fn decide<T>(
        &self,
        context: &Context,
        request: impl Fn(&Client) -> Result<T, ClientError>,
    ) -> Result<T> {
        context.decide(&self.patience, |node| request(&node.clone().with_revision(self.revision)))
    }
}

/// The options of a cut-off or an ending.
#[derive(Args)]
pub struct Meant {
    /// The revision that this is about, so that it acts on no later one if it runs again. Except for a
    /// token, it is needed once the bank has decided on the same thing twice
    #[arg(long, value_name = "N")]
    pub revision: Option<Revision>,
    /// How long to wait for the ledger.
    #[command(flatten)]
    pub patience: Patience,
}

impl Meant {
    /// [`Context::decide`], with any revision that was given.
    pub fn decide(
        &self,
        context: &Context,
        request: impl Fn(&Client) -> Result<(), ClientError>,
    ) -> Result<()> {
        context.decide(&self.patience, |node| request(&numbered(node, self.revision)))
    }

    /// Revokes a token. Unless a revision was given, it means the first that the node says to stand, so
    /// that no retry ends a later one. A node that cannot tell gets the revocation all the same.
    pub fn revoke(&self, context: &Context, name: &str) -> Result<()> {
        let read = OnceCell::new();
        context.decide(&self.patience, |node| {
            if self.revision.is_none() && read.get().is_none() {
                match node.decisions() {
                    Ok(all) => drop(read.set(revision_of_token(&all, name))),
                    Err(silence @ ClientError::Unreachable { .. }) => return Err(silence),
                    Err(_) => {}
                }
            }
            numbered(node, self.revision.or(read.get().copied())).revoke_token(name)
        })
    }
}

fn numbered(node: &Client, revision: Option<Revision>) -> Client {
    revision.into_iter().fold(node.clone(), Client::with_revision)
}

/// The revision at which a token stands, or the first if the node knows no such token.
fn revision_of_token(all: &[ListedDecision], name: &str) -> Revision {
    let mut tokens = all.iter().filter(|decision| decision.kind == DecisionKind::Token);
    let token = tokens.find(|token| token.name == name);
    token.map_or(Revision::FIRST, |token| {
        Revision::new(token.revision).unwrap_or(Revision::IMPORTED)
    })
}

impl Context {
    /// The bank's folder.
    pub fn folder(&self) -> Folder {
        Folder::at(&self.folder)
    }

    /// Prints a command's answer in the form that was asked for.
    pub fn print(&self, value: &impl Serialize, text: impl AsRef<str>) -> Result<()> {
        let text = match self.json {
            true => serde_json::to_string(value)?,
            false => printable(text.as_ref().trim_end()),
        };
        write_out((text + "\n").as_bytes())
    }

    /// Sends one request to the bank's node.
    pub fn ask<T>(&self, request: impl Fn(&Client) -> Result<T, ClientError>) -> Result<T> {
        let mut refused = None;
        loop {
            match request(&self.client()?) {
                Err(ClientError::Refused(problem)) if problem.release.is_some() => {
                    return Err(Kind::Outdated.because(problem));
                }
                Err(error)
                    if error.code() == Some(Code::Unavailable)
                        && refused.get_or_insert_with(Instant::now).elapsed() < CATCH_UP =>
                {
                    thread::sleep(RETRY_PAUSE);
                }
                answer => return Ok(answer?),
            }
        }
    }

    /// Sends a decision, again and again until the ledger has it or refuses it. A node that has never
    /// answered is waited for only under a timeout, as it may never have been started.
    pub fn decide<T>(
        &self,
        patience: &Patience,
        request: impl Fn(&Client) -> Result<T, ClientError>,
    ) -> Result<T> {
        let (start, mut has_answered, mut has_warned) = (Instant::now(), false, self.json);
        loop {
            let left = patience.duration().saturating_sub(start.elapsed());
            let wait = if has_warned { left } else { left.min(3 * POLL) };
            let limited = |node: Client| node.within(left.saturating_add(LAST_ANSWER));
            let node = self.client().map(|node| limited(node).deciding_within(wait));
            let error = match node.and_then(|node| Ok(request(&node)?)) {
                Err(error) if Kind::of(&error) == Kind::Unavailable => error,
                answer => return answer,
            };
            has_answered |= matches!(error.downcast_ref(), Some(ClientError::Refused(_)));
            let is_late = start.elapsed() >= patience.duration();
            if is_late && (has_answered || start.elapsed() >= LAST_ANSWER) {
                return Err(Kind::Timeout.because(error));
            }
            // It is away for a moment when it switches to a release that it has staged.
            let may_be_switching =
                start.elapsed() < LAST_ANSWER && self.folder().staged_path().exists();
            if !has_answered && (is_late || patience.timeout.is_none() && !may_be_switching) {
                return Err(error);
            }
            if !has_warned && start.elapsed() > 2 * POLL {
                eprintln!("still waiting: {}", printable(&error.to_string()));
                has_warned = true;
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// Sends one request, again and again while the node is away.
    pub fn insist<T>(
        &self,
        patience: &Patience,
        request: impl Fn(&Client) -> Result<T, ClientError>,
    ) -> Result<T> {
        self.repeat(patience, "the node", |node, _| Ok(Some(request(&node)?)))
    }

    /// Repeats a long poll until it gives a value, also across restarts of the node.
    pub fn wait<T>(
        &self,
        patience: &Patience,
        goal: &str,
        mut poll: impl FnMut(&Client, Duration) -> Result<Option<T>>,
    ) -> Result<T> {
        self.repeat(patience, goal, |node, left| poll(&node, left.min(POLL)))
    }

    /// `attempt` is given the time that is left.
    fn repeat<T>(
        &self,
        patience: &Patience,
        goal: &str,
        mut attempt: impl FnMut(Client, Duration) -> Result<Option<T>>,
    ) -> Result<T> {
        let timeout = patience.duration();
        let start = Instant::now();
        let mut warned = None;
        loop {
            let left = timeout.saturating_sub(start.elapsed());
            let (limit, began) = (left.saturating_add(LAST_ANSWER), Instant::now());
            match self.client().and_then(|client| attempt(client.within(limit), left)) {
                Ok(Some(value)) => return Ok(value),
                Err(error) if began.elapsed() >= limit && Kind::of(&error) == Kind::Unavailable => {
                    let message = format!("still waiting for {goal}, and the node does not answer");
                    return Err(Kind::Timeout.because(message));
                }
                Ok(None) if left.is_zero() => {
                    let message = format!("still waiting for {goal}; `tidewater status` says why");
                    return Err(Kind::Timeout.because(message));
                }
                Ok(None) => {}
                Err(error) if left.is_zero() || Kind::of(&error) != Kind::Unavailable => {
                    return Err(error);
                }
                Err(error) => {
                    // A wait for a night may take hours, and come to need a person.
                    let code = error.downcast_ref().and_then(ClientError::code);
                    let cause = error.to_string();
                    let is_news = warned
                        .as_ref()
                        .is_none_or(|last| code == Some(Code::NotYet) && *last != cause);
                    if is_news && !self.json && start.elapsed() > 2 * POLL {
                        eprintln!("still trying: {}", printable(&cause));
                        warned = Some(cause);
                    }
                    thread::sleep(RETRY_PAUSE);
                }
            }
        }
    }

    /// Made anew for each request, since a token's file may change.
    pub fn client(&self) -> Result<Client> {
        let folder = self.folder();
        let read = |path: &PathBuf| {
            anyhow::Ok(read_secret(path)?.trim_start_matches('\u{feff}').trim().to_owned())
        };
        let token = self.token_file.as_ref().map(read).transpose()?;
        let Some(url) = &self.url else {
            folder.config().context("name the bank's folder with --folder")?;
            let owner = || Client::for_folder(&folder);
            return Ok(token.map_or_else(owner, |token| Client::for_token(&folder, &token)));
        };
        let own = || folder.token().context("name a token's file with --token-file");
        if let Some(path) = &self.client_cert {
            let lacks = || {
                Kind::Invalid.because(
                    "--client-cert needs --ca, with the node's certificate or its authority",
                )
            };
            let (ca, own_pem) = (self.authorities()?.ok_or_else(lacks)?, read_secret(path)?);
            return Ok(Client::certified(
                url,
                &token.map_or_else(own, Ok)?,
                &ca,
                own_pem.as_bytes(),
            )?);
        }
        Ok(Client::remote(url, &token.map_or_else(own, Ok)?, self.authorities()?.as_deref())?)
    }

    /// Whether the command runs as the owner, and so can read the bank's folder.
    pub fn is_owner(&self) -> bool {
        self.url.is_none() && self.token_file.is_none()
    }

    /// The certificates to trust, unless they are the system's.
    pub fn authorities(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.ca.as_deref().map(Source::open).transpose()?.map(|file| file.bytes))
    }
}

/// Names and reasons come from other banks, and must not be able to steer a terminal.
pub fn printable(text: &str) -> String {
    // An override or an isolate would also reverse the figures that follow a name.
    let turns = |c| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.replace(|c: char| turns(c) || c.is_control() && !matches!(c, '\n' | '\t'), "\u{fffd}")
}

/// Writes to standard output. A reader such as `head` may stop early.
pub fn write_out(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Writes a file durably, and makes its folder if need be.
pub fn write_file(path: &Path, bytes: &[u8], readers: Readers) -> Result<()> {
    crate::own_books::spare(path)?;
    save(path, bytes, readers).with_context(|| format!("cannot write {}", path.display()))
}

/// A small value as JSON that people can read.
pub fn pretty(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into())
}

/// Writes a small value that is not secret.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, &pretty(value)?, Readers::Usual)
}

/// Reads a file that should hold `what`.
pub fn parse_json<T: DeserializeOwned>(file: &Source, what: &str) -> Result<T> {
    serde_json::from_str(&file.text()?).map_err(|error| is_not(file, what, error))
}

/// The refusal of a file that does not hold `what`.
pub fn is_not(file: &Source, what: &str, error: serde_json::Error) -> anyhow::Error {
    Kind::Invalid.because(format!("{} is not {what}: {error}", file.name))
}

/// Parses an argument as the API spells it.
pub fn word_parser<T>(words: &'static [&str]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(words).try_map(|word| serde_json::from_value(word.into()))
}

/// The members' names, in party order.
pub fn names(roster: &Roster) -> Vec<String> {
    roster.cards().iter().map(|card| card.name.clone()).collect()
}

/// A list for people.
pub fn listed(names: &[String]) -> String {
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

/// A moment in UTC, for people.
pub fn utc(unix_s: u64) -> String {
    let moment = i64::try_from(unix_s).ok().and_then(|s| jiff::Timestamp::from_second(s).ok());
    moment.map_or_else(|| format!("Unix time {unix_s}"), |moment| moment.to_string())
}

/// Rows as aligned columns.
pub fn aligned(rows: &[Vec<String>]) -> String {
    let columns = rows.iter().map(Vec::len).max().unwrap_or(0);
    let width = |column| rows.iter().filter_map(move |row| row.get(column));
    let width = |column: usize| width(column).map(|field: &String| field.chars().count()).max();
    let widths: Vec<_> = (0..columns).filter_map(width).collect();
    let line = |row: &Vec<String>| {
        let fields = row.iter().zip(&widths).map(|(field, width)| format!("{field:width$}  "));
        format!("{}\n", fields.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}
