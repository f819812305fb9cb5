//! Brings back the bank's records after a lost disk. The secret key stays in this process.

use crate::{
    binary::refuse_outdated,
    context::{Context, Patience, listed},
    failure::Kind,
    progress::{await_readiness, lost_results, unfetched_results, unserved_results},
};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    thread,
};
use tidewater_folder::RecoverySecrets;
use tidewater_node::{
    Client, ClientError,
    api::{Code, Readiness, RecordKind, SealedRecord, Status},
};
use zeroize::Zeroizing;

/// How many nights and orders an error names.
const NAMED: usize = 10;

/// A request has at most this many records, and several have at most this many bytes. The node commits each request once.
const BATCH: (usize, usize) = (512, 4 << 20);

/// The records that are fetched at once. Each waits for the end of a turn of the node's engine.
const AT_ONCE: usize = 16;

const GIVE_UP: &str = "If the old key is gone for good, `tidewater recover --reseal --give-up` discards those records";

/// The arguments of `recover`.
#[derive(Args)]
pub struct Recover {
    /// The secret half of the bank's recovery key, as `init` or age-keygen wrote it
    #[arg(long, value_name = "FILE", required_unless_present = "reseal")]
    key: Option<PathBuf>,
    /// Seal all records to the keys in keys/recovery.pub, which have replaced the old ones
    #[arg(long)]
    reseal: bool,
    /// Then discard for good the records that only a lost key opens, and whose contents this disk lacks
    #[arg(long, requires = "reseal", conflicts_with = "key")]
    give_up: bool,
    #[command(flatten)]
    patience: Patience,
}

/// What has become of each record.
#[derive(Default)]
struct Outcome {
    back: Vec<SealedRecord>,
    /// The bank has discarded or replaced what these hold.
    spent: Vec<SealedRecord>,
    /// The node could not put these back.
    lost: Vec<SealedRecord>,
    /// The key does not open these.
    closed: Vec<SealedRecord>,
    /// How many more it does not open, and need not.
    resealed: usize,
    /// The orders whose tables the node is still fetching. They hold up no other record.
    deferred: Vec<Opened>,
}

/// Records of one kind that go to the node together.
#[derive(Default)]
struct Opened {
    records: Vec<SealedRecord>,
    plain: Vec<Zeroizing<Vec<u8>>>,
}

impl Opened {
    fn has_room(&self, len: usize) -> bool {
        let bytes = self.plain.iter().map(|it| it.len()).sum::<usize>();
        self.records.len() < BATCH.0 && bytes + len <= BATCH.1
    }

    /// Gives the code of the node's refusal, if it will never take these.
    fn send(&self, node: &Client) -> Result<Option<Code>, ClientError> {
        let body = Zeroizing::new(Vec::from_iter(self.plain.iter().map(|it| &it[..])).concat());
        match node.restore_record(&body) {
            Err(error) if matches!(error.code(), Some(Code::Closed | Code::Conflict)) => {
                Ok(error.code())
            }
            answer => answer.map(|()| None),
        }
    }
}

/// Whether two records are among those that every night has. Those are small, and the node takes all of a kind or none.
fn go_together(first: &SealedRecord, second: &SealedRecord) -> bool {
    use RecordKind::{Notes, Positions, PrivateOutputs, Proof};
    first.kind == second.kind
        && matches!(first.kind, Notes | Positions | PrivateOutputs | Proof)
        && first.session_id.is_some()
}

impl Recover {
    /// Succeeds only if all is back, the bank's next records will open with the same keys as its last, and
    /// the node has caught up. Another member may then lose its disk.
    pub fn run(self, context: &Context) -> Result<()> {
        let secrets = self.key.as_deref().map(RecoverySecrets::read).transpose()?;
        let records = self.insist(context, |node| node.records())?;
        let (mut outcome, mut text) = (Outcome::default(), String::new());
        if let Some((secrets, key)) = secrets.as_ref().zip(self.key.as_deref()) {
            // A leaver that has yet to hear a quorum lists only the books on its own disk.
            let is_book =
                |it: &SealedRecord| it.kind == RecordKind::Positions && it.session_id.is_none();
            let may_have_more = !records.is_empty() && records.iter().all(is_book);
            self.bring_back(context, secrets, records, &mut outcome)?;
            if may_have_more {
                let mut rest = self.insist(context, |node| node.records())?;
                rest.retain(|it| !is_book(it));
                self.bring_back(context, secrets, rest, &mut outcome)?;
            }
            for order in std::mem::take(&mut outcome.deferred) {
                let refusal = self.insist(context, |node| order.send(node))?;
                outcome.note(order, refusal);
            }
            text = outcome.judge(key, &context.ask(|node| node.status())?)?;
        }
        if self.reseal {
            context.decide(&self.patience, |node| node.reseal_records(self.give_up))?;
        }
        let records = self.insist(context, |node| node.records())?;
        let status = self.insist(context, |node| node.status())?;
        if let Some(advice) = other_keys(&status, &records) {
            return Err(Kind::Refused.because(format!("{text}But {advice}")));
        }
        // A bank that has never had a record has none to show this.
        if let Some((secrets, keys)) = secrets.zip(context.folder().recovery_keys().ok().flatten())
            && !self.reseal
            && outcome.back.is_empty()
            && secrets.open(&keys.seal(b"")).is_none()
        {
            return Err(Kind::Refused.because(format!(
                "{text}But this key would not open the bank's next records, as it is not among those \
                 in keys/recovery.pub. Put the bank's present file back, restart the node, and run \
                 `tidewater recover --reseal`"
            )));
        }
        if self.reseal {
            text += "A quorum has all the bank's records under the keys in keys/recovery.pub. ";
        }
        refuse_outdated(&status)?;
        let status = await_readiness(context, &self.patience, Readiness::CaughtUp)?;
        if !status.has_left() {
            text += "The node has caught up. ";
        }
        let lost = lost_results(&status).or_else(|| unserved_results(&status));
        let lost = lost.or_else(|| unfetched_results(&status));
        if let Some(lost) = lost.filter(|_| self.key.is_some()) {
            return Err(Kind::Refused.because(format!("{text}But {lost}")));
        }
        context.print(&json!({ "recovered": count(&outcome.back) }), text)
    }

    /// Repeats a request until it is answered, unless the node can learn nothing more without its owner.
    fn insist<T>(
        &self,
        context: &Context,
        request: impl Fn(&Client) -> Result<T, ClientError>,
    ) -> Result<T> {
        let answer = context.insist(&self.patience, |node| match request(node) {
            Err(error) if error.is_transient() => {
                let refusal = node.status().ok().and_then(|it| refuse_outdated(&it).err());
                refusal.map(Err).ok_or(error)
            }
            answer => answer.map(Ok),
        });
        answer.flatten()
    }

    /// Opens each record, and hands the node what it holds.
    fn bring_back(
        &self,
        context: &Context,
        secrets: &RecoverySecrets,
        records: Vec<SealedRecord>,
        outcome: &mut Outcome,
    ) -> Result<()> {
        for alike in records.chunk_by(go_together) {
            let mut opened = Opened::default();
            let ended = alike.chunks(AT_ONCE).try_for_each(|some| {
                for (record, sealed) in some.iter().zip(self.fetch(context, some)) {
                    let sealed = match sealed? {
                        Ok(sealed) => sealed,
                        Err(code) => {
                            outcome.lost.extend((code == Code::Conflict).then(|| record.clone()));
                            continue;
                        }
                    };
                    let Some(plain) = secrets.open(&sealed) else {
                        // An earlier run of this command has sealed it to the new key.
                        match self.reseal && record.is_from_this_disk && !record.has_other_key {
                            true => outcome.resealed += 1,
                            false => outcome.closed.push(record.clone()),
                        }
                        continue;
                    };
                    if !opened.has_room(plain.len()) {
                        self.hand_over(context, std::mem::take(&mut opened), outcome)?;
                    }
                    opened.records.push(record.clone());
                    opened.plain.push(plain);
                }
                anyhow::Ok(())
            });
            // A record that does not come keeps none before it from the node.
            ended.and(self.hand_over(context, opened, outcome))?;
        }
        Ok(())
    }

    /// Each record's bytes, unless the bank has discarded it since it was listed, or no member has all of it.
    fn fetch(
        &self,
        context: &Context,
        records: &[SealedRecord],
    ) -> Vec<Result<Result<Vec<u8>, Code>>> {
        let fetch = |record: &SealedRecord| {
            self.insist(context, |node| match node.record(&record.id) {
                Ok(sealed) => Ok(Ok(sealed)),
                Err(error) => match error.code() {
                    Some(code @ (Code::NotFound | Code::Conflict)) => Ok(Err(code)),
                    _ => Err(error),
                },
            })
        };
        thread::scope(|scope| {
            let threads = Vec::from_iter(records.iter().map(|it| scope.spawn(move || fetch(it))));
            threads.into_iter().map(|it| it.join().expect("a request does not panic")).collect()
        })
    }

    fn hand_over(&self, context: &Context, opened: Opened, outcome: &mut Outcome) -> Result<()> {
        let Some(first) = opened.records.first() else { return Ok(()) };
        let may_wait = first.kind == RecordKind::Order;
        let sent = self.insist(context, |node| match opened.send(node) {
            Err(error) if may_wait && error.code() == Some(Code::Unavailable) => Ok(None),
            answer => answer.map(Some),
        });
        match sent? {
            Some(refusal) => outcome.note(opened, refusal),
            None => outcome.deferred.push(opened),
        }
        Ok(())
    }
}

impl Outcome {
    fn note(&mut self, opened: Opened, refusal: Option<Code>) {
        match refusal {
            None => self.back.extend(opened.records),
            Some(Code::Closed) => self.spent.extend(opened.records),
            Some(_) => self.lost.extend(opened.records),
        }
    }

    /// Says what is back, or fails with what is not.
    fn judge(&self, key: &Path, status: &Status) -> Result<String> {
        let done = describe(&count(&self.back));
        let cause = if !self.closed.is_empty() {
            format!(
                "{} does not open {}. They are sealed to another recovery key, so run this again with \
                 that. Once each key has had its run, `tidewater recover --reseal` without --key seals \
                 all to the present one. {GIVE_UP}",
                key.display(),
                name(&self.closed),
            )
        } else if self.lost.iter().any(|it| it.kind != RecordKind::Order)
            || !self.lost.is_empty() && status.lost_orders.is_empty()
        {
            let lost = name(&self.lost);
            format!("the node could not put back {lost}, so only a backup of data/ has them")
        } else if !self.lost.is_empty() {
            format!(
                "no member has the long tables of the order for {}. Repeat the `schedule set` that gave \
                 them, and then run this command again. Or set it again with a higher --revision",
                listed(&status.lost_orders)
            )
        } else if !status.lost_orders.is_empty() {
            format!(
                "no member holds the order for {}, so set it again with a higher --revision",
                listed(&status.lost_orders)
            )
        } else if self.back.is_empty() && self.spent.is_empty() && self.resealed == 0 {
            return Ok("The other members hold no record of this bank's. ".into());
        } else {
            let is_order = |it: &SealedRecord| it.kind == RecordKind::Order;
            let is_void = self.spent.iter().any(is_order) && !self.back.iter().any(is_order);
            let note = "The orders in the records no longer stand, so set any again that should. ";
            return Ok(format!("Brought back {done}. {}", if is_void { note } else { "" }));
        };
        Err(Kind::Refused.because(format!("{cause}. It brought back {done}")))
    }
}

/// What to do if the node has other keys than the bank's records, as after a restore of an old `keys/`.
pub fn other_keys(status: &Status, records: &[SealedRecord]) -> Option<String> {
    let others = Vec::from_iter(records.iter().filter(|it| it.has_other_key).cloned());
    let advice = match status.doubts_recovery_key {
        true => "If that file is not the bank's present one, put that back and restart the node. If it is, \
             run `tidewater recover --reseal`, after a lost disk with the --key that opens them".into(),
        false if others.is_empty() => return None,
        false => format!(
            "This disk lacks what they hold, so keep the old key until `tidewater recover --key OLD \
             --reseal` has exited 0. New records are sealed to that file. {GIVE_UP}"
        ),
    };
    let which = if others.is_empty() { "the bank's records".into() } else { name(&others) };
    Some(format!("{which} are sealed to other keys than keys/recovery.pub has. {advice}"))
}

/// What some records hold, and of which nights.
fn name(records: &[SealedRecord]) -> String {
    let sessions = BTreeSet::from_iter(records.iter().filter_map(|it| it.session.clone()));
    let named = Vec::from_iter(sessions.into_iter().take(NAMED));
    let which =
        if named.is_empty() { String::new() } else { format!(" (as of {})", listed(&named)) };
    describe(&count(records)) + &which
}

/// For each kind, how many orders or nights have a record of it.
fn count(records: &[SealedRecord]) -> BTreeMap<RecordKind, usize> {
    let subjects = records
        .iter()
        .map(|it| (it.kind, it.session.as_ref().or(it.session_id.as_ref()).unwrap_or(&it.id)));
    let mut counts = BTreeMap::new();
    BTreeSet::from_iter(subjects)
        .into_iter()
        .for_each(|(kind, _)| *counts.entry(kind).or_default() += 1);
    counts
}

fn describe(counts: &BTreeMap<RecordKind, usize>) -> String {
    let part = |(kind, count): (&RecordKind, &usize)| {
        let s = if *count == 1 { "" } else { "s" };
        match kind {
            RecordKind::Order => format!("{count} standing order{s}"),
            RecordKind::Proof => format!("the proofs and private outputs of {count} night{s}"),
            RecordKind::Positions => format!("the positions of {count} night{s}"),
            RecordKind::PrivateOutputs => format!("the private outputs of {count} other night{s}"),
            RecordKind::Result => format!("{count} result{s} of earlier rosters"),
            RecordKind::LinkKey => format!("the link keys of {count} earlier roster{s}"),
            RecordKind::Terms => format!("the terms of {count} session{s}"),
            RecordKind::Notes => format!("the notes on {count} night{s}"),
        }
    };
    if counts.is_empty() {
        "nothing".into()
    } else {
        listed(&Vec::from_iter(counts.iter().map(part)))
    }
}
