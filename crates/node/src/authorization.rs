//! A request's right to take effect.
//!
//! A request may spend long on its body, in a queue or in a wait. So its token is checked again at
//! the moment when it changes something, and a revocation is answered only once the changes that
//! began before it have ended. Each change is noted on disk before it is made, so that no stop or
//! crash keeps it out of the audit log.

use crate::{
    api::{AuditEntry, Code, Problem, Right},
    archive::Archive,
    audit::AuditLog,
    control::gate::Gate,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};
use tidewater_base::{Digest, Disk, DiskError, Mendable, Revision, Table};
use tokio::sync::watch;

/// The changes that have begun and have no line in the audit log yet, each as such a line.
const BEGUN: Table<u64, String, Mendable> = Table::public("begun-changes", 1);

/// What the audit log says of a change that was made, if its request fails afterwards.
pub(crate) const EFFECTIVE: &str = "it took effect";
/// What the audit log says of a change whose outcome the node did not see.
pub(crate) const UNCONFIRMED: &str = "the node stopped; this may have taken effect";

tokio::task_local!(static CURRENT: Arc<Authorization>);

/// A token that a request has come with.
#[derive(Clone)]
pub(crate) struct HeldToken {
    pub name: String,
    pub rights: BTreeSet<Right>,
    pub person: Option<String>,
    /// What the ledger knows it by.
    pub value: Digest,
}

/// The holder of a valid token.
#[derive(Clone)]
pub(crate) enum TokenHolder {
    /// The node's own user, on the owner's socket, who may do anything.
    Owner,
    Named(HeldToken),
    /// The holder of a token that is on the disk, and that the node has yet to see in the ledger.
    Unconfirmed(HeldToken),
}

/// The changes that are under way, each with the name of its token.
pub(crate) struct Changes {
    archive: Archive,
    /// Stops the node.
    on_failure: Box<dyn Fn(DiskError) + Send + Sync>,
    next: AtomicU64,
    running: watch::Sender<BTreeMap<u64, Option<String>>>,
}

impl Changes {
    pub fn new(archive: Archive, on_failure: impl Fn(DiskError) + Send + Sync + 'static) -> Self {
        let (next, running) = Default::default();
        Self { archive, on_failure: Box::new(on_failure), next, running }
    }

    async fn write(
        &self,
        work: impl FnOnce(&mut dyn Disk) + Send + 'static,
    ) -> Result<(), Problem> {
        let archive = self.archive.clone();
        let written = tokio::task::spawn_blocking(move || archive.transact(work)).await.ok();
        written.and_then(|it| it.map_err(&self.on_failure).ok()).ok_or_else(Problem::interrupted)
    }

    /// Audits the changes that the last process began and never saw the end of.
    pub async fn audit_unfinished(&self, audit: &Arc<AuditLog>) -> Result<(), DiskError> {
        for number in self.archive.transact(|disk| BEGUN.keys(disk))? {
            let line = self.archive.transact(|disk| BEGUN.salvage(disk, &number))?;
            if let Some(entry) = line.and_then(|line| serde_json::from_str(&line).ok())
                && !audit.note(entry).await
            {
                self.next.fetch_max(number + 1, Ordering::Relaxed);
                continue;
            }
            self.archive.transact(|disk| BEGUN.remove(disk, &number))?;
        }
        Ok(())
    }

    /// Waits for the changes that have begun by the token of this name, or else by any.
    pub async fn ended(&self, who: Option<&str>) {
        let is_awaited = |by: &Option<String>| who.is_none() || by.as_deref() == who;
        // The sender is in `self`, so the wait cannot fail.
        drop(self.running.subscribe().wait_for(|all| !all.values().any(is_awaited)).await);
    }
}

/// The moments at which a request's token may have ended.
pub(crate) trait News {
    fn next(&mut self) -> impl Future<Output = ()> + Send;
}

/// What one request may do.
pub(crate) struct Authorization {
    changes: Arc<Changes>,
    entry: AuditEntry,
    /// Whose token it came with, if anyone's.
    holder: Option<TokenHolder>,
    /// What holds it back, if it needs more persons than one.
    gate: Option<Arc<Gate>>,
    admit: Arc<dyn Fn() -> Result<(), Problem> + Send + Sync>,
    /// The request's number among the changes, once it is about to make one.
    number: OnceLock<u64>,
    /// Whether it was still admitted then. If so it runs to its end, and is not left half done.
    exercised: OnceLock<()>,
    /// The change that it confirms, if it confirms one.
    confirmed: OnceLock<String>,
    /// What it is about.
    subject: Mutex<Option<String>>,
    effect: Mutex<Option<&'static str>>,
}

impl Authorization {
    /// `admit` checks the request's token as the tokens now stand.
    pub fn new(
        changes: Arc<Changes>,
        entry: AuditEntry,
        holder: Option<TokenHolder>,
        needs_persons: bool,
        admit: impl Fn() -> Result<(), Problem> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (number, exercised, confirmed, subject, effect) = Default::default();
        Arc::new(Self {
            changes,
            entry,
            holder,
            gate: needs_persons.then(Arc::default),
            admit: Arc::new(admit),
            number,
            exercised,
            confirmed,
            subject,
            effect,
        })
    }

    /// Runs a request. Unless it has changed something, it gets its answer only if it is still admitted.
    /// That is also checked at each `news` of the tokens, so that a revoked one holds no turn or place.
    pub async fn cover<T>(
        self: &Arc<Self>,
        request: impl Future<Output = T>,
        mut news: impl News,
    ) -> Result<T, Problem> {
        let mut request = pin!(CURRENT.scope(self.clone(), request));
        loop {
            tokio::select! {
                biased;
                answer = &mut request => return self.check().map(|()| answer),
                () = news.next() => self.check()?,
            }
        }
    }

    /// Whether it has begun a change.
    pub fn is_exercised(&self) -> bool {
        self.exercised.get().is_some()
    }

    fn check(&self) -> Result<(), Problem> {
        if self.is_exercised() { Ok(()) } else { (self.admit)() }
    }

    /// What the request is about, as it was last [described](describe).
    pub fn subject(&self) -> Option<String> {
        let subject = self.subject.lock().expect("the lock is not poisoned").clone();
        self.confirmed
            .get()
            .cloned()
            .into_iter()
            .chain(subject)
            .reduce(|all, more| all + ": " + &more)
    }

    /// What the request is known to have done, if anything.
    pub fn effect(&self) -> Option<String> {
        let effect = *self.effect.lock().expect("the lock is not poisoned");
        effect.map(|it| self.with_subject(it))
    }

    fn with_subject(&self, effect: &str) -> String {
        self.subject().map_or_else(|| effect.into(), |subject| format!("{subject}: {effect}"))
    }

    /// Ends a request, once it has any line that it needs in the audit log.
    pub async fn close(&self) {
        if let Some(&number) = self.number.get().filter(|_| self.is_exercised()) {
            // A failed disk has stopped the node.
            drop(self.changes.write(move |disk| BEGUN.remove(disk, &number)).await);
        }
    }

    async fn exercise(&self) -> Result<(), Problem> {
        if self.is_exercised() {
            return Ok(());
        }
        self.gate.iter().try_for_each(|gate| gate.check())?;
        // Listed before the check, so that a revocation either fails the check or waits.
        let changes = &self.changes;
        let number = *self.number.get_or_init(|| changes.next.fetch_add(1, Ordering::Relaxed));
        changes.running.send_modify(|all| drop(all.insert(number, self.entry.who.clone())));
        self.check()?;
        self.exercised.get_or_init(|| ());
        let detail = Some(self.with_subject(UNCONFIRMED));
        let line = AuditEntry { status: 503, detail, ..self.entry.clone() };
        let line = serde_json::to_string(&line).expect("a line has text keys");
        changes.write(move |disk| BEGUN.put(disk, &number, &line)).await
    }
}

impl Drop for Authorization {
    fn drop(&mut self) {
        if let Some(number) = self.number.get() {
            self.changes.running.send_modify(|all| drop(all.remove(number)));
        }
    }
}

/// Refuses the present request if its token no longer admits it.
pub(crate) fn check() -> Result<(), Problem> {
    CURRENT.try_with(|authorization| authorization.check()).unwrap_or(Ok(()))
}

/// Tells whether the present request's token has ended, also after the request has.
pub(crate) fn watch_token() -> impl Fn() -> bool + Send + use<> {
    let admit = CURRENT.try_with(|authorization| authorization.admit.clone()).ok();
    move || {
        admit
            .as_ref()
            .is_some_and(|admit| admit().is_err_and(|it| it.code != crate::api::Code::Unavailable))
    }
}

/// Whether there is a request in hand, and its token has one of these rights.
pub(crate) fn has_any(rights: &[Right]) -> bool {
    let has_any = |authorization: &Arc<Authorization>| match &authorization.holder {
        Some(TokenHolder::Owner) => true,
        Some(TokenHolder::Named(grant)) => rights.iter().any(|it| grant.rights.contains(it)),
        Some(TokenHolder::Unconfirmed(_)) | None => false,
    };
    CURRENT.try_with(has_any).unwrap_or_default()
}

/// The name of the token of the request in hand, unless that is the owner's.
pub(crate) fn token() -> Option<String> {
    CURRENT
        .try_with(|authorization| authorization.entry.who.clone())
        .ok()
        .flatten()
        .filter(|_| !is_owner())
}

/// Whether the request in hand is the owner's. A confirmed one is that of whoever asked for it.
pub(crate) fn is_owner() -> bool {
    let is_owner = |authorization: &Arc<Authorization>| {
        let confirmed = authorization.gate.as_ref().and_then(|gate| gate.is_asked_by_owner());
        confirmed.unwrap_or(matches!(authorization.holder, Some(TokenHolder::Owner)))
    };
    CURRENT.try_with(is_owner).unwrap_or_default()
}

/// The gate of the request in hand and its sender, if it needs more persons than one.
pub(crate) fn gate() -> Option<(Arc<Gate>, TokenHolder)> {
    CURRENT.try_with(|own| own.gate.clone().zip(own.holder.clone())).ok().flatten()
}

/// Refuses a token the revisions that are the owner's, so that none can block a correction.
pub(crate) fn check_revision(revision: Revision) -> Result<Revision, Problem> {
    if revision.is_owners() && !is_owner() {
        let most = Revision::MAX_FOR_TOKENS;
        let cause = format!("a token may give revisions up to {most}; the rest are the owner's");
        return Err(Problem::new(Code::Forbidden, cause));
    }
    Ok(revision)
}

/// Call this just before anything is changed. The node's own tasks need no authorization.
pub(crate) async fn exercise() -> Result<(), Problem> {
    match CURRENT.try_with(Arc::clone) {
        Ok(authorization) => authorization.exercise().await,
        Err(_) => Ok(()),
    }
}

/// Tells the audit log what the present request is about. Call it before the change, so that the line
/// has it however the request ends. No figure goes here.
pub(crate) fn describe(subject: impl ToString) {
    let set = |authorization: &Arc<Authorization>| {
        *authorization.subject.lock().expect("the lock is not poisoned") =
            Some(subject.to_string());
    };
    CURRENT.try_with(set).unwrap_or_default();
}

/// Tells the audit log which change the present request confirms. What its handler describes follows that.
pub(crate) fn describe_confirmed(change: String) {
    drop(CURRENT.try_with(|authorization| authorization.confirmed.set(change)));
}

/// Whether the present request has changed anything, or may have.
pub(crate) fn has_effect() -> bool {
    CURRENT.try_with(|own| own.is_exercised() && own.effect().is_some()).unwrap_or_default()
}

/// Says how far the present request has got, in case it fails before it can answer.
pub(crate) fn note(effect: &'static str) {
    let set = |authorization: &Arc<Authorization>| {
        *authorization.effect.lock().expect("the lock is not poisoned") = Some(effect);
    };
    CURRENT.try_with(set).unwrap_or_default();
}

#[cfg(test)]
tidewater_golden::pin!(table(BEGUN));
