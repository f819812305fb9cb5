//! The API's tokens.
//!
//! A token needs both the disk and the ledger. The disk has its rights and its secret's digest, in
//! `tokens.json`, or for the one named `token` in the file of that name. The ledger has a digest of both,
//! as the bank's decision on that name. A backup brings back only the disk's half, so it revives no token.
//!
//! The files are read for each request, so one that is changed stops its tokens at once.

use crate::{
    Error, Folder,
    api::{
        Code, FOLDER_TOKEN, FORMAT, Grant, ListedToken, Problem, Right, TokenRequest, token_digest,
    },
    authorization::{self, HeldToken, TokenHolder},
    control::{clocks::clocks_s, expiry::Expiry},
    files::{self, Versioned},
    hub::{Hub, NodeView, blocking},
};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc, time::Duration};
use subtle::ConstantTimeEq;
use tidewater_base::{Digest, Revision};
use tidewater_protocol::{
    Refusal,
    decisions::{Command, Decision, OwnDecisions, Subject, Value},
};
use tidewater_tables::{DraftFile, Readers};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// What the audit log calls whoever opens `admin.sock`.
pub(crate) const OWNER: &str = "owner";
/// What it calls the node, when that approves by a standing order.
pub(crate) const SCHEDULE: &str = "schedule";
/// What it calls the node, when that discards an old result.
pub(crate) const KEEP_RESULTS: &str = "keep_results";
/// No token may take these names, or its holder could pass for them in the audit log.
pub(crate) const RESERVED: [&str; 3] = [OWNER, SCHEDULE, KEEP_RESULTS];

/// How long a request waits for a node that has caught up to show what its ledger is about to list.
const SETTLING: Duration = Duration::from_secs(5);

#[derive(Default, Serialize, Deserialize)]
struct File {
    tokens: Vec<Token>,
}

/// The disk's half of a token.
#[derive(Clone, Serialize, Deserialize)]
struct Token {
    grant: Grant,
    /// Of its secret, so that a comparison takes the same time whatever the lengths.
    digest: Digest,
    /// Keeps other members from testing guesses at the secret. The file `token` has no place for one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    salt: Option<Digest>,
    #[serde(default, skip_serializing_if = "Holding::is_unbound")]
    holding: Holding,
}

/// Who may use a token, and until when.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Holding {
    person: Option<String>,
    /// The subject of the client certificate which the token needs.
    subject: Option<String>,
    expiry: Option<Expiry>,
}

impl Holding {
    fn is_unbound(&self) -> bool {
        *self == Self::default()
    }
}

/// What the ledger says of a token that is on the disk.
#[derive(PartialEq)]
enum Listing {
    InForce(Revision),
    /// The node has not caught up, or the ledger has yet to take it.
    Unknown,
    Ended,
}

impl Token {
    fn new(grant: Grant, secret: &str) -> Self {
        Self { grant, digest: token_digest(secret), salt: None, holding: Holding::default() }
    }

    /// Gives it the salt and the expiry of any earlier request for it, so that a retry is a repeat.
    fn salted(mut self, hub: &Hub) -> Result<Self, Problem> {
        let view = hub.view();
        let listed = view.engine.decisions.latest(&self.subject()).and_then(Decision::in_force);
        if self.grant.name == FOLDER_TOKEN || listed == Some(self.value()) {
            return Ok(self);
        }
        let is_same = |it: &Self| it.grant.name == self.grant.name && it.digest == self.digest;
        let saved = others(&hub.folder).map_err(unusable)?.into_iter().find(is_same);
        let salt = view.service()?.identity.secrets.derive("tidewater 6 token salt", &self.digest);
        let asked = |expiry: Option<Expiry>| expiry.map(|own| (own.lifetime_s, own.revision));
        let earlier = saved.as_ref().and_then(|saved| saved.holding.expiry);
        if asked(earlier) == asked(self.holding.expiry) {
            self.holding.expiry = earlier;
        }
        Ok(Self { salt: saved.map_or(Some(Digest(salt)), |it| it.salt), ..self })
    }

    fn subject(&self) -> Subject {
        Subject::Token(self.grant.name.clone())
    }

    /// The ledger's half. It depends on no key, so a rotation ends no token.
    fn value(&self) -> Digest {
        let plain = Digest::of("tidewater 5 token", &(&self.grant, self.digest));
        let plain = match self.holding.is_unbound() {
            true => plain,
            false => Digest::of("tidewater 7 held token", &(plain, &self.holding)),
        };
        self.salt.map_or(plain, |salt| Digest::of("tidewater 6 salted token", &(plain, salt)))
    }

    fn has_expired(&self, hub: &Hub) -> bool {
        self.holding.expiry.is_some_and(|expiry| expiry.has_passed(hub, &self.grant.name))
    }

    fn held(self) -> HeldToken {
        let (value, Grant { name, rights }) = (self.value(), self.grant);
        HeldToken { name, rights, person: self.holding.person, value }
    }

    fn listing(&self, decisions: Option<&OwnDecisions>) -> Listing {
        let (Some(decisions), subject) = (decisions, self.subject()) else {
            return Listing::Unknown;
        };
        // An ending or a replacement acts before the ledger has it, and a grant only after.
        match decisions.latest(&subject) {
            _ if decisions.has_ended(&subject) => Listing::Ended,
            None if !decisions.has_offered_token() => Listing::Unknown,
            Some(latest) if latest.in_force() == Some(self.value()) => {
                match decisions.logged(&subject) == Some(latest) {
                    true => Listing::InForce(latest.revision),
                    false => Listing::Unknown,
                }
            }
            _ => Listing::Ended,
        }
    }
}

pub(crate) fn path_in(folder: &Folder) -> PathBuf {
    folder.path().join("tokens.json")
}

/// Fails if the node could not read some tokens, and so would not take them.
pub fn check_tokens(folder: &Folder) -> Result<(), Error> {
    on_disk(folder).map(drop)
}

fn folder_token(folder: &Folder) -> Result<Option<Token>, Error> {
    let grant = Grant { name: FOLDER_TOKEN.into(), rights: Right::ALL.into() };
    Ok(folder.token_if_any()?.map(|secret| Token::new(grant, &secret)))
}

fn others(folder: &Folder) -> Result<Vec<Token>, Error> {
    let path = path_in(folder);
    if !files::exists(&path)? {
        return Ok(Vec::new());
    }
    crate::secrets::check_not_public(&path)?;
    Ok(files::read_json::<Versioned<File>>(&path)?.body.tokens)
}

fn on_disk(folder: &Folder) -> Result<Vec<Token>, Error> {
    Ok(folder_token(folder)?.into_iter().chain(others(folder)?).collect())
}

fn text_of(tokens: Vec<Token>) -> String {
    let file = Versioned { format: FORMAT, body: File { tokens } };
    serde_json::to_string_pretty(&file).expect("it has text keys") + "\n"
}

fn unusable(cause: impl Into<Error>) -> Problem {
    crate::error::folder_problem(cause, Code::Conflict)
}

/// Whose secret this is. `subject` is that of the client certificate which came with it.
pub(crate) fn holder(
    hub: &Hub,
    secret: Option<&str>,
    subject: Option<&str>,
) -> Result<TokenHolder, Problem> {
    let wrong = |advice: &str| {
        Problem::new(
            Code::Unauthorized,
            format_args!("send `Authorization: Bearer <token>`{advice}"),
        )
    };
    let found = secret.map_or(Ok(None), |secret| find(&hub.folder, token_digest(secret)));
    let found = found.map_err(|cause| {
        tracing::warn!(%cause, "a token cannot be checked");
        Problem::new(Code::Unavailable, "this node cannot check tokens now, and its log says why")
    })?;
    let token = found.ok_or_else(|| wrong(", with a token that `tidewater token list` shows"))?;
    let name = &token.grant.name;
    if token.has_expired(hub) {
        let cause = format!(
            "the token {name:?} has expired; the owner can make another with `tidewater token new {name} --revision N`"
        );
        return Err(Problem::new(Code::Unauthorized, cause));
    }
    let is_shown =
        |needed| subject.is_some_and(|shown| crate::ciphers::is_same_subject(needed, shown));
    if !token.holding.subject.as_deref().is_none_or(is_shown) {
        let shown =
            subject.map_or("none that is valid".into(), |subject| format!("that of {subject:?}"));
        let cause = format!(
            "the token {name:?} needs its holder's client certificate, and came with {shown}; use the \
             API's port, with --client-cert"
        );
        return Err(Problem::new(Code::Unauthorized, cause));
    }
    match token.listing(hub.view().confirmed.as_ref()) {
        Listing::InForce(_) => Ok(TokenHolder::Named(token.held())),
        Listing::Unknown => Ok(TokenHolder::Unconfirmed(token.held())),
        Listing::Ended => Err(wrong(&format!(
            " with another token, as the ledger does not list this one; the owner can make one with \
             `tidewater token new {} --revision N`",
            token.grant.name
        ))),
    }
}

/// Whether the token that the ledger knows by this value is still in force.
pub(crate) fn is_in_force(hub: &Hub, value: Digest) -> Result<bool, Problem> {
    let mut tokens = on_disk(&hub.folder).map_err(unusable)?.into_iter();
    let token = tokens.find(|token| token.value() == value && !token.has_expired(hub));
    match token.map(|token| token.listing(hub.view().confirmed.as_ref())) {
        Some(Listing::InForce(_)) => Ok(true),
        Some(Listing::Unknown) => Err(Refusal::CatchingUp.into()),
        Some(Listing::Ended) | None => Ok(false),
    }
}

/// Refuses a revision that the ledger is sure to, so that no second person is troubled with it.
pub(crate) fn check_revision_is_free(
    hub: &Hub,
    name: &str,
    digest: Digest,
    revision: Revision,
) -> Result<(), Problem> {
    let subject = Subject::Token(name.into());
    let is_repeat = find(&hub.folder, digest).map_err(unusable)?.is_some();
    match hub.view().engine.decisions.latest(&subject) {
        Some(standing) if standing.revision >= revision && !is_repeat => {
            Err(Refusal::Overruled(subject, standing.into()).into())
        }
        _ => Ok(()),
    }
}

/// The moments at which the bank's decision on one token changes.
pub(crate) struct TokenNews {
    views: watch::Receiver<NodeView>,
    subject: Subject,
    seen: Option<Decision>,
}

impl TokenNews {
    pub fn of(hub: &Hub, name: String) -> Self {
        let (views, subject) = (hub.watch(), Subject::Token(name));
        let seen = views.borrow().engine.decisions.latest(&subject).filter(|it| !it.ended);
        Self { views, subject, seen }
    }
}

impl authorization::News for TokenNews {
    async fn next(&mut self) {
        let Self { views, subject, seen } = self;
        let is_new = |view: &NodeView| {
            let latest = view.engine.decisions.latest(subject);
            std::mem::replace(seen, latest) != latest
        };
        if views.wait_for(is_new).await.is_err() {
            std::future::pending().await
        }
    }
}

/// A file that cannot be read keeps out only its own tokens.
fn find(folder: &Folder, offered: Digest) -> Result<Option<Token>, Error> {
    let is_offered = |token: &Token| bool::from(token.digest.0.ct_eq(&offered.0));
    match folder_token(folder) {
        Ok(Some(own)) if is_offered(&own) => Ok(Some(own)),
        own => match others(folder)?.into_iter().find(is_offered) {
            None => own.map(|_| None),
            found => Ok(found),
        },
    }
}

/// Gives the ledger a moment to list the first token, which a new member offers as soon as it has caught up.
pub(crate) async fn await_first(hub: &Hub) {
    let is_settled =
        |view: &NodeView| !view.engine.active || view.engine.decisions.has_offered_token();
    hub.view_when(SETTLING, is_settled).await;
}

/// Gives an outdated node a moment to hear from the others that its bank's tokens stand.
pub(crate) async fn await_witnesses(hub: &Hub) {
    let is_settled = |view: &NodeView| view.confirmed.is_some() || view.check_release().is_ok();
    hub.view_when(SETTLING, is_settled).await;
}

/// The tokens that have not ended.
pub(crate) fn list(hub: &Hub) -> Result<Vec<ListedToken>, Problem> {
    let decisions = hub.view().confirmed;
    let listed = |token: Token| {
        let revision = match token.listing(decisions.as_ref()) {
            Listing::Ended => return None,
            _ if token.has_expired(hub) => return None,
            Listing::InForce(revision) => Some(revision.get()),
            Listing::Unknown => None,
        };
        let (Grant { name, rights }, Holding { person, subject, expiry }) =
            (token.grant, token.holding);
        let expires_unix_s = expiry.map(|expiry| expiry.unix_s);
        Some(ListedToken { name, rights, revision, person, expires_unix_s, subject })
    };
    Ok(on_disk(&hub.folder).map_err(unusable)?.into_iter().filter_map(listed).collect())
}

/// The ledger's half of the file `token`, for the bank's one offer of it.
pub(crate) fn first(hub: &Hub) -> Result<Option<Digest>, Problem> {
    Ok(folder_token(&hub.folder).map_err(unusable)?.map(|token| token.value()))
}

/// Makes a token in place of any with that name, and waits for the ledger to list it. `digest` is its secret's.
pub(crate) async fn grant(
    hub: &Arc<Hub>,
    TokenRequest { name, rights, token: secret, person, expires_in_s, subject, .. }: TokenRequest,
    digest: Digest,
    revision: Revision,
    wait: Duration,
) -> Result<(), Problem> {
    let deadline = Instant::now() + wait;
    let [now_s, _] = clocks_s(&hub.view());
    let expiry =
        expires_in_s.map(|lifetime_s| Expiry { unix_s: now_s + lifetime_s, lifetime_s, revision });
    let holding = Holding { person, subject, expiry };
    let token = Token { grant: Grant { name, rights }, digest, salt: None, holding }.salted(hub)?;
    let start = Command::Start(token.subject(), revision, Value::Digest(token.value()));
    {
        // The engine says whether the revision is free, and the files must change in its order. They are
        // drafted first, so that one which cannot be written ends no token.
        let _alone = hub.changing_tokens.lock().await;
        let (folder, own) = (hub.folder.clone(), token.clone());
        let mut draft =
            blocking(move || draft(&folder, own, &secret.unwrap_or_default()).map_err(unusable))
                .await?;
        hub.view().service()?.command(start.clone().into()).await?;
        blocking(move || draft.commit().map_err(|it| Problem::new(Code::Unavailable, it))).await?;
    }
    await_changes(hub, &token.grant.name, deadline).await?;
    hub.decide(start, deadline.saturating_duration_since(Instant::now())).await?;
    let is_shown =
        |view: &NodeView| matches!(token.listing(view.confirmed.as_ref()), Listing::InForce(_));
    hub.view_when(SETTLING, is_shown).await;
    Ok(())
}

fn draft(folder: &Folder, new: Token, secret: &str) -> Result<DraftFile, Error> {
    let mut tokens = others(folder)?;
    tokens.retain(|token| token.grant.name != new.grant.name);
    let is_own = new.grant.name == FOLDER_TOKEN;
    let own = folder_token(folder).ok().flatten().filter(|_| !is_own);
    if tokens.iter().chain(&own).any(|other| other.digest == new.digest) {
        return Err(Error::file(path_in(folder), "another token has that secret"));
    }
    tokens.push(new);
    let (path, text) = match is_own {
        true => (folder.token_path(), format!("{secret}\n")),
        false => (path_in(folder), text_of(tokens)),
    };
    DraftFile::write(&path, text.as_bytes(), Readers::Owner).map_err(|cause| Error::io(path, cause))
}

/// Ends a token at once, and waits for the ledger to have that.
pub(crate) async fn revoke(
    hub: &Arc<Hub>,
    name: &str,
    meant: Option<Revision>,
    wait: Duration,
) -> Result<(), Problem> {
    let deadline = Instant::now() + wait;
    let (has_left, subject) = (hub.view().has_left(), Subject::Token(name.to_owned()));
    let end = Command::end(subject.clone(), meant);
    authorization::exercise().await?;
    let erased = {
        let _alone = hub.changing_tokens.lock().await;
        let taken = async { hub.view().service()?.command(end.clone().into()).await }.await;
        // The file may hold a later revision than the one that is meant.
        match meant.map(|meant| (meant, listed_decision(hub, name))) {
            Some((meant, Some(listed))) if listed.revision > meant => {
                return Err(listed.is_not_meant(&subject).into());
            }
            Some((_, None)) if !has_left => drop(taken?),
            _ => {}
        }
        // The ledger's half is the one that a backup cannot bring back, so it ends even if the file fails.
        let (folder, name) = (hub.folder.clone(), name.to_owned());
        blocking(move || erase(&folder, &name).map_err(unusable)).await
    };
    await_changes(hub, name, deadline).await?;
    // A bank that has left has no ledger, and no token keeps its rights beyond this process.
    let has_stood = if has_left {
        erased?
    } else {
        hub.decide(end, deadline.saturating_duration_since(Instant::now())).await?;
        let ending = hub.view().engine.decisions.latest(&subject);
        erased == Ok(true) || ending.is_some_and(|it| it.has_stood())
    };
    // A mistyped name must not pass for a revocation.
    has_stood
        .then_some(())
        .ok_or_else(|| Problem::new(Code::NotFound, format_args!("no token is named {name:?}")))
}

/// The decision under which the token of this name on the disk is in force, if the node knows one.
fn listed_decision(hub: &Hub, name: &str) -> Option<Decision> {
    let decisions = hub.view().confirmed?;
    let token = on_disk(&hub.folder).ok()?.into_iter().find(|it| it.grant.name == name)?;
    let is_listed = matches!(token.listing(Some(&decisions)), Listing::InForce(_));
    decisions.logged(&token.subject()).filter(|_| is_listed)
}

/// Removes the disk's half of a token, and says whether there was one.
fn erase(folder: &Folder, name: &str) -> Result<bool, Error> {
    if name == FOLDER_TOKEN {
        let path = folder.token_path();
        let exists = files::exists(&path)?;
        if exists {
            std::fs::remove_file(&path).map_err(|cause| Error::io(path, cause))?;
        }
        return Ok(exists);
    }
    let mut tokens = others(folder)?;
    let exists = tokens.extract_if(.., |token| token.grant.name == name).count() > 0;
    if exists {
        files::write_text(&path_in(folder), &text_of(tokens))?;
    }
    Ok(exists)
}

/// An ending is answered only once the changes that the token had begun are over.
async fn await_changes(hub: &Hub, name: &str, deadline: Instant) -> Result<(), Problem> {
    timeout_at(deadline, hub.changes.ended(Some(name))).await.map_err(|_| {
        Problem::new(Code::Pending, "a change that the old token had begun is not over yet")
    })
}
