//! Makes a change wait until as many persons have agreed to it as the policy's `approvers` says.
//!
//! A request whose route is not known to need only one person has a closed [gate](super::gate), and
//! [`authorization::exercise`] then lets it change nothing. Only [`agree`] and [`waive`] open the gate.
//!
//! A handler calls [`agree`] once it has worked out what the request comes to. The request is then saved and refused.
//! The last confirmation runs it through the same handler again, where it must come to the same digest.

use super::{
    clocks::clocks_s,
    gate::SavedRequest,
    waiting::{Voice, Waiting},
};
use crate::{
    api::{Code, Confirmation, Problem, Right},
    authorization::{self, TokenHolder},
    hub::{Hub, blocking},
    tokens::{self, OWNER},
};
use bytes::Bytes;
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::Digest;

/// How long a change waits for its confirmations.
const LIFETIME_S: u64 = 86_400;
/// The most changes that may wait for one token, since each takes disk.
const MAX_WAITING: usize = 32;

/// What a request would do.
pub(crate) struct Change {
    /// One line, with no figure.
    pub summary: String,
    pub details: String,
    /// An order's layout, which only the right `read` shows.
    pub layout: Option<String>,
    /// The digest of all that the request has come to.
    pub terms: Digest,
    /// Whether a repeat can undo nothing that has happened since, as its revision ensures.
    pub is_repeatable: bool,
    /// What is saved in place of the request's body, if that has a secret.
    pub body: Option<Bytes>,
}

impl Voice {
    fn of(holder: &TokenHolder) -> Self {
        match holder {
            TokenHolder::Owner => {
                Self { name: OWNER.into(), person: Some(OWNER.into()), token: None }
            }
            TokenHolder::Named(held) | TokenHolder::Unconfirmed(held) => Self {
                name: held.name.clone(),
                person: held.person.clone(),
                token: Some(held.value),
            },
        }
    }

    /// `Anna` and `anna` are one person.
    fn identity(&self) -> Option<String> {
        self.person.as_deref().map(str::to_ascii_lowercase)
    }

    fn stands(&self, hub: &Hub) -> Result<bool, Problem> {
        self.token.map_or(Ok(true), |value| tokens::is_in_force(hub, value))
    }
}

impl Waiting {
    fn persons(&self) -> BTreeSet<String> {
        self.confirmed_by.iter().chain([&self.asked_by]).filter_map(Voice::identity).collect()
    }

    fn is_confirmed(&self) -> bool {
        self.is_begun || self.is_done
    }

    /// How many more persons it needs.
    fn lacks(&self, hub: &Hub) -> usize {
        hub.config.policy.persons_needed().saturating_sub(self.persons().len())
    }

    fn shown(self, hub: &Hub) -> Confirmation {
        Confirmation {
            lacks: if self.is_confirmed() { 0 } else { self.lacks(hub) },
            digest: self.digest,
            summary: self.summary,
            details: self.details,
            layout: self.layout.filter(|_| authorization::has_any(&[Right::Read])),
            asked_by: self.asked_by.name,
            person: self.asked_by.person,
            confirmed_by: self.confirmed_by.into_iter().filter_map(|voice| voice.person).collect(),
            lapses_unix_s: self.lapses_unix_s,
            done: self.is_done,
        }
    }

    fn refusal(&self, hub: &Hub) -> Problem {
        let (digest, summary) = (self.digest, &self.summary);
        let whom = match self.lacks(hub) {
            0 | 1 => "another person".into(),
            several => format!("each of {several} more persons"),
        };
        let message = format!(
            "nothing has changed yet. To {summary}, {whom} must run `tidewater confirm {digest}` with a \
             token of their own, within a day"
        );
        Problem { pending: Some(digest.into()), ..Problem::new(Code::Unconfirmed, message) }
    }
}

/// Lets the request in hand go on only if enough persons have agreed to this very change. Otherwise it is saved for them.
pub(crate) async fn agree(
    hub: &Arc<Hub>,
    change: impl FnOnce() -> Result<Change, Problem> + Send + 'static,
) -> Result<(), Problem> {
    let Some((gate, holder)) = authorization::gate() else { return Ok(()) };
    let Change { summary, details, layout, terms, is_repeatable, body } = blocking(change).await?;
    let confirming = gate.confirming.get();
    let asked_by = confirming.map_or_else(|| Voice::of(&holder), |(_, asker)| asker.clone());
    let digest = Digest::of("tidewater 7 waiting change", &(terms, &asked_by));
    if let Some((confirmed, _)) = confirming {
        let cause = "what this request comes to has changed since it was shown, so nothing was done; ask for it again";
        return (digest == *confirmed)
            .then(|| gate.open())
            .ok_or_else(|| Problem::new(Code::Conflict, cause));
    }
    let request = gate.request.get().cloned().ok_or_else(Problem::interrupted)?;
    let _turn = hub.confirming.lock().await;
    let mut all = standing(hub).await?;
    let earlier = all.extract_if(.., |other| other.digest == digest).next();
    if earlier.as_ref().is_some_and(|earlier| earlier.is_done && earlier.is_repeatable) {
        gate.open();
        return Ok(());
    }
    if all.iter().filter(|other| !other.is_confirmed() && other.asked_by == asked_by).count()
        >= MAX_WAITING
    {
        let cause = format!(
            "{MAX_WAITING} changes of this token's wait already; have them confirmed, or end some with \
             `tidewater confirm DIGEST --reject`"
        );
        return Err(Problem::new(Code::Conflict, cause));
    }
    let [now_s, _] = clocks_s(&hub.view());
    let (confirmed_by, lapses_unix_s, is_begun) = match earlier.filter(|earlier| !earlier.is_done) {
        Some(earlier) => (earlier.confirmed_by, earlier.lapses_unix_s, earlier.is_begun),
        None => (Vec::new(), now_s + LIFETIME_S, false),
    };
    authorization::check()?;
    authorization::describe(format_args!("{summary}, as {digest}"));
    let waiting = Waiting {
        digest,
        method: request.method,
        target: request.target,
        summary,
        details,
        layout,
        asked_by,
        confirmed_by,
        lapses_unix_s,
        is_repeatable,
        is_begun,
        is_done: false,
    };
    let (refusal, folder) = (waiting.refusal(hub), hub.folder.clone());
    blocking(move || waiting.save_with(&folder, &body.unwrap_or(request.body))).await?;
    authorization::note("it waits to be confirmed");
    Err(refusal)
}

/// Lets the request in hand go on, since it gives no vote and only follows what a quorum has signed.
pub(crate) fn waive() {
    if let Some((gate, _)) = authorization::gate() {
        gate.open();
    }
}

/// The changes that have not lapsed. Any other is erased first, so that a clock which is set back revives none.
async fn standing(hub: &Arc<Hub>) -> Result<Vec<Waiting>, Problem> {
    let hub = hub.clone();
    blocking(move || {
        let (mut all, [_, now_s]) = (Waiting::all(&hub.folder), clocks_s(&hub.view()));
        for lapsed in all.extract_if(.., |waiting| waiting.lapses_unix_s <= now_s) {
            lapsed.erase(&hub.folder)?;
        }
        all.sort_by_key(|waiting| waiting.lapses_unix_s);
        Ok(all)
    })
    .await
}

pub(super) async fn drop_lapsed(hub: &Arc<Hub>) {
    let _turn = hub.confirming.lock().await;
    // Whoever asks next is told of a failure.
    drop(standing(hub).await);
}

async fn find(hub: &Arc<Hub>, digest: Digest) -> Result<Waiting, Problem> {
    let found = standing(hub).await?.into_iter().find(|waiting| waiting.digest == digest);
    let cause = "no change with that digest waits here; it may have lapsed or been rejected. \
                 `tidewater confirm` lists those that do";
    found.ok_or_else(|| Problem::new(Code::NotFound, cause))
}

/// The changes that wait, oldest first.
pub(crate) async fn list(hub: &Arc<Hub>) -> Result<Vec<Confirmation>, Problem> {
    let _turn = hub.confirming.lock().await;
    let undone = standing(hub).await?.into_iter().filter(|waiting| !waiting.is_confirmed());
    Ok(undone.map(|waiting| waiting.shown(hub)).collect())
}

/// One change, also if it is done.
pub(crate) async fn show(hub: &Arc<Hub>, digest: Digest) -> Result<Confirmation, Problem> {
    let _turn = hub.confirming.lock().await;
    Ok(find(hub, digest).await?.shown(hub))
}

/// Ends a change that waits. One person is enough for that.
pub(crate) async fn reject(hub: &Arc<Hub>, digest: Digest) -> Result<(), Problem> {
    let _turn = hub.confirming.lock().await;
    let (waiting, folder) = (find(hub, digest).await?, hub.folder.clone());
    if waiting.is_confirmed() {
        let cause = "that change is confirmed already, and may have taken effect; end it as any other, \
                     such as with `cancel`, `schedule clear` or `token revoke`";
        return Err(Problem::new(Code::Closed, cause));
    }
    authorization::describe(&waiting.summary);
    authorization::exercise().await?;
    blocking(move || waiting.erase(&folder)).await
}

/// Adds the word of the person whose request is in hand. If that is the last, `run` carries the change out.
pub(crate) async fn confirm(
    hub: &Arc<Hub>,
    digest: Digest,
    run: impl AsyncFnOnce(SavedRequest) -> Result<(), Problem>,
) -> Result<Confirmation, Problem> {
    let alone = "this bank's [policy] needs no second person now, so run the command itself again";
    let (gate, holder) = authorization::gate().ok_or(Problem::new(Code::Conflict, alone))?;
    let mut turn = hub.confirming.lock().await;
    // A second run at once would take the first one's mark for an effect, and put that back.
    turn.retain(|_, run| run.strong_count() > 0);
    if turn.contains_key(&digest) {
        return Err(Problem::new(
            Code::Unavailable,
            "another confirmation is carrying that change out",
        ));
    }
    let running = Arc::new(());
    turn.insert(digest, Arc::downgrade(&running));
    let (mut waiting, folder) = (find(hub, digest).await?, hub.folder.clone());
    let Waiting { summary, asked_by, .. } = &waiting;
    let subject =
        format!("{summary}, as {} asked", asked_by.person.as_ref().unwrap_or(&asked_by.name));
    authorization::describe_confirmed(subject);
    let before = waiting.clone();
    add_voice(hub, &mut waiting, Voice::of(&holder))?;
    if waiting.is_done && !waiting.is_repeatable {
        return Ok(waiting.shown(hub));
    }
    if waiting.lacks(hub) > 0 {
        let refusal = waiting.refusal(hub);
        blocking(move || waiting.save(&folder)).await?;
        authorization::note("it is confirmed, and waits for more persons");
        return Err(refusal);
    }
    // It is marked first, so that no crash, timeout or rejection finds it waiting once it has taken effect.
    let begun = Waiting { is_begun: true, ..before.clone() };
    let body =
        blocking(move || begun.save(&folder).and_then(|()| begun.body(&folder))).await?.into();
    drop(turn);

    gate.confirming.get_or_init(|| (digest, waiting.asked_by.clone()));
    let (method, target) = (waiting.method.clone(), waiting.target.clone());
    let outcome = run(SavedRequest { method, target, body }).await;
    let outcome = outcome.and_then(|()| gate.check());
    waiting.is_done = outcome.is_ok() || gate.has_taken_effect();
    if !waiting.is_done && authorization::has_effect() {
        return outcome.map(|()| waiting.shown(hub));
    }
    // The last word is kept only with its effect, or the one who asked could later use it alone.
    let _turn = hub.confirming.lock().await;
    let (kept, folder) =
        (if waiting.is_done { waiting.clone() } else { before }, hub.folder.clone());
    if let Err(cause) = blocking(move || kept.save(&folder)).await {
        tracing::warn!(%cause, "the outcome of a confirmed change could not be saved");
    }
    outcome.map(|()| waiting.shown(hub))
}

/// Counts another person's word, and forgets those whose tokens have ended since they gave theirs.
fn add_voice(hub: &Hub, waiting: &mut Waiting, voice: Voice) -> Result<(), Problem> {
    let refuse = |cause: String| Err(Problem::new(Code::Policy, cause));
    let Some(person) = voice.identity() else {
        return refuse(format!(
            "the token {:?} belongs to no person, so it confirms nothing; use one that was made with --person",
            voice.name
        ));
    };
    if waiting.asked_by.identity().as_ref() == Some(&person) {
        return refuse(format!(
            "{person} asked for this change, so another person must confirm it"
        ));
    }
    if !waiting.asked_by.stands(hub)? {
        let name = &waiting.asked_by.name;
        return refuse(format!("the token {name:?} asked for this change, and has ended since"));
    }
    for earlier in std::mem::take(&mut waiting.confirmed_by) {
        if earlier.identity().as_ref() != Some(&person) && earlier.stands(hub)? {
            waiting.confirmed_by.push(earlier);
        }
    }
    waiting.confirmed_by.push(voice);
    Ok(())
}
