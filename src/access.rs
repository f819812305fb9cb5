//! Tokens, and the status page.

use crate::context::{Context, Meant, Numbered, aligned, listed, utc, word_parser, write_file};
use crate::failure::{self, Kind};
use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use std::{
    cell::RefCell,
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_node::{
    ClientError, Page,
    api::{
        Code, FOLDER_TOKEN, Grant, ListedToken, NewToken, Right, TokenRequest, new_token,
        token_digest, word,
    },
};
use tidewater_tables::{DraftFile, Readers};

/// The `token` commands.
#[derive(Subcommand)]
pub enum TokenCommand {
    /// Make a token and print it this once; with a higher --revision, it replaces one of that name
    New(MakeToken),
    /// Make a secret of your own, and print the digest that the owner gives to `token new --digest`
    Secret {
        /// The new file for the secret
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// List the tokens
    List,
    /// End a token at once, and wait until no restore can revive it
    Revoke {
        /// Its name
        name: String,
        #[command(flatten)]
        meant: Meant,
    },
}

impl TokenCommand {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::New(new) => new.run(context),
            Self::Secret { out } => make_secret(context, &out),
            Self::List => {
                let tokens = context.ask(|node| node.tokens())?;
                context.print(&tokens, aligned(&Vec::from_iter(tokens.iter().map(row))))
            }
            Self::Revoke { name, meant } => {
                meant.revoke(context, &name)?;
                context.print(&json!({ "revoked": name }), format!("The token {name} is revoked."))
            }
        }
    }
}

/// The arguments of `token new`.
#[derive(Args)]
pub struct MakeToken {
    /// What the audit log will call it; `token` is the one in the folder's file of that name
    name: String,
    /// What it may do [default: only see the status and the metrics]
    #[arg(long, value_name = "RIGHTS", value_delimiter = ',')]
    #[arg(value_parser = word_parser::<Right>(&["read", "file", "approve"]))]
    allow: Vec<Right>,
    /// Whose it is. Only a person's token can confirm a change
    #[arg(long, value_name = "WHO")]
    person: Option<String>,
    /// How long it lasts, in s, m, h or d, such as 30d [default: until it is revoked]
    #[arg(long, value_name = "PERIOD", value_parser = period)]
    expires: Option<u64>,
    /// The subject of a client certificate that it needs too, such as CN=Anna,O=Alder
    #[arg(long, value_name = "NAME")]
    subject: Option<String>,
    /// Take the secret that its holder has made with `token secret`, which printed this digest
    #[arg(long, value_name = "DIGEST", value_parser = crate::terms::digest, conflicts_with = "out")]
    digest: Option<Digest>,
    /// Save it in this file instead
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    numbered: Numbered,
}

const KEEP_THE_SECRET: &str =
    "keep the secret that was printed, which works once `token list` shows this revision";

impl MakeToken {
    fn run(self, context: &Context) -> Result<()> {
        let Self { name, allow, person, expires, subject, digest, out, numbered } = self;
        let grant = Grant { name, rights: allow.into_iter().collect() };
        let aside = out.as_ref().map(|path| aside(path, &grant.name, &numbered));
        let earlier =
            out.as_ref().zip(aside).and_then(|(path, aside)| waiting_secret(context, path, &aside));
        let token = digest.is_none().then(|| earlier.unwrap_or_else(new_token));
        let Grant { name, rights } = grant.clone();
        let new =
            TokenRequest { name, rights, token, digest, person, expires_in_s: expires, subject };
        let name = &new.name;
        // The node saves the folder's own.
        let own = (name == FOLDER_TOKEN).then(|| context.folder().token_path());
        let made = match (&out, &own) {
            (Some(path), _) => save_new_token(context, &numbered, &new, path),
            (None, saved) => give(context, &numbered, &new, saved.as_deref(), || ()),
        };
        let path = out.or(own);
        let made = made.or_else(|error| {
            // No second run could print this secret, which works if the request still takes effect.
            let (pending, secret) =
                (failure::pending(&error), new.token.clone().filter(|_| path.is_none()));
            let may_land =
                pending.is_some() || matches!(Kind::of(&error), Kind::Timeout | Kind::Unavailable);
            let Some(text) =
                secret.clone().or(pending.map(|it| it.to_string())).filter(|_| may_land)
            else {
                return Err(error);
            };
            context.print(&json!({ "grant": grant, "token": secret, "pending": pending }), text)?;
            Err(if pending.is_some() { error } else { error.context(KEEP_THE_SECRET) })
        })?;
        let text = match path {
            Some(path) => format!("The token {name} is in {}.", path.display()),
            None if digest.is_some() => format!("The token {name} is in force."),
            None => return context.print(&made, &made.token),
        };
        context.print(&json!({ "grant": made.grant }), text)
    }
}

/// Where a token's secret waits for its confirmation, while `path` has the token that it replaces.
fn aside(path: &Path, name: &str, numbered: &Numbered) -> PathBuf {
    path.with_added_extension(format!("{name}-{}", numbered.revision))
}

fn read_secret(path: &Path) -> Option<String> {
    let text = path.is_file().then(|| fs::read_to_string(path).ok()).flatten()?;
    Some(text.trim().into())
}

/// The secret that an earlier run has saved for a second person to confirm. This run is then its repeat.
fn waiting_secret(context: &Context, path: &Path, aside: &Path) -> Option<String> {
    read_secret(aside).or_else(|| {
        // Any other secret in that file may have been revoked, and must not come back.
        let secret = read_secret(path)?;
        let (digest, client) = (token_digest(&secret).to_string(), context.client().ok()?);
        let waiting = client.within(Duration::from_secs(10)).confirmations().ok()?;
        waiting.iter().any(|change| change.details.contains(&digest)).then_some(secret)
    })
}

/// Parses a period such as `30d`, into seconds.
fn period(text: &str) -> Result<u64, &'static str> {
    let units = [("s", 1), ("m", 60), ("h", 3600), ("d", 86_400)];
    let in_unit =
        |(unit, seconds)| text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(seconds);
    units.into_iter().find_map(in_unit).ok_or("give a whole number and s, m, h or d, such as 30d")
}

fn row(token: &ListedToken) -> Vec<String> {
    let rights = ["status".into()].into_iter().chain(token.rights.iter().map(word));
    let revision = token.revision.map(|revision| format!("revision {revision}"));
    vec![
        token.name.clone(),
        revision.unwrap_or("not seen in the ledger".into()),
        listed(&Vec::from_iter(rights)),
        token.person.as_ref().map(|person| format!("of {person}")).unwrap_or_default(),
        token.expires_unix_s.map(|at| format!("until {}", utc(at))).unwrap_or_default(),
        token.subject.as_ref().map(|subject| format!("with {subject}")).unwrap_or_default(),
    ]
}

/// Makes a secret that nobody else sees. A file that exists may be a token in use, so it is never replaced.
fn make_secret(context: &Context, out: &Path) -> Result<()> {
    if out.try_exists()? {
        return Err(Kind::Invalid.because(format!("{} exists; name a new file", out.display())));
    }
    let secret = new_token();
    write_file(out, format!("{secret}\n").as_bytes(), Readers::Owner)?;
    let digest = token_digest(&secret);
    context.print(&json!({ "digest": digest }), digest.to_string())
}

/// Gives the node a token. If an earlier run has `saved` the one that stands, this run is its repeat.
/// `on_pending` is called if the node has taken the new one, and waits for the ledger.
fn give(
    context: &Context,
    numbered: &Numbered,
    new: &TokenRequest,
    saved: Option<&Path>,
    on_pending: impl Fn(),
) -> Result<NewToken> {
    let saved = saved.and_then(read_secret);
    let saved = saved.map(|secret| TokenRequest { token: Some(secret), ..new.clone() });
    numbered.decide(context, |node| match (node.request_token(new), &saved) {
        (Err(taken), Some(saved)) if taken.code() == Some(Code::Taken) => node
            .request_token(saved)
            .map_err(|error| if error.is_transient() { error } else { taken }),
        (Err(pending), _) if pending.code() == Some(Code::Pending) => {
            on_pending();
            Err(pending)
        }
        (answer, _) => answer,
    })
}

/// The node ends the old token as it takes the new one, so the new one is on disk first.
fn save_new_token(
    context: &Context,
    numbered: &Numbered,
    new: &TokenRequest,
    path: &Path,
) -> Result<NewToken> {
    // A node that never answers has no new token, so no secret is left behind for it.
    let start = Instant::now();
    context.decide(&numbered.patience, |node| match node.status() {
        Err(silence @ ClientError::Unreachable { .. }) => Err(silence),
        _ => Ok(()),
    })?;
    let numbered = &Numbered { patience: numbered.patience.since(start), ..*numbered };
    let secret = new.token.as_deref().unwrap_or_default();
    let draft = DraftFile::write(path, format!("{secret}\n").as_bytes(), Readers::Owner)
        .with_context(|| format!("cannot write {}, so no token was changed", path.display()))?;
    let draft = RefCell::new(draft);
    let given = give(context, numbered, new, Some(path), || drop(draft.borrow_mut().commit()));
    let (mut draft, aside) = (draft.into_inner(), aside(path, &new.name, numbered));
    let failure = match given {
        Ok(made) if made.token != secret => return Ok(made),
        Ok(made) => match draft.commit() {
            Ok(()) => {
                // Only a token that has waited for a second person has that copy.
                drop(fs::remove_file(&aside));
                return Ok(made);
            }
            Err(cause) => {
                anyhow::Error::from(cause).context(format!("cannot write {}", path.display()))
            }
        },
        // The token in that file works until the new one is confirmed.
        Err(cause) if Kind::of(&cause) == Kind::Unconfirmed => {
            if read_secret(path).is_some_and(|old| old != secret) {
                write_file(&aside, format!("{secret}\n").as_bytes(), Readers::Owner)?;
                return Err(cause.context(format!(
                    "the new secret is in {}, and this command moves it to {} if it is run again after the confirmation",
                    aside.display(),
                    path.display()
                )));
            }
            let kept = if draft.commit().is_err() { draft.keep() } else { None };
            let place = kept.as_deref().unwrap_or(path).display();
            return Err(cause.context(format!("the new secret is in {place}")));
        }
        Err(cause) if matches!(Kind::of(&cause), Kind::Unavailable | Kind::Timeout) => cause,
        Err(cause) => return Err(cause),
    };
    Err(match draft.keep() {
        Some(kept) => failure.context(format!(
            "the old token may have ended, and the new one is in {}",
            kept.display()
        )),
        None => failure,
    })
}

/// Serves the status page until the process is ended.
pub fn serve_page(context: &Context, port: u16) -> Result<()> {
    // The page outlasts a node that is away, but nothing mends a wrong token or certificate.
    let node = context.client()?;
    if let Err(error) = node.clone().within(Duration::from_secs(10)).status()
        && !error.is_transient()
    {
        return Err(error.into());
    }
    let page = Page::serve(node, port)?;
    let url = page.url();
    let text = format!("Open {url}\nShow that address to nobody. It works until you press Ctrl-C.");
    context.print(&json!({ "url": url }), text)?;
    loop {
        thread::park();
    }
}
