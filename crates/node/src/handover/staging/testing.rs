//! The node's part in a test run: when to make way for it, and what to tell the ledger.

use super::{
    child::Child,
    contract::{self, TestEvent, TestOrder},
    staged::stamp,
};
use crate::{
    Error, Folder,
    folder::release,
    hub::{Hub, NodeView, unix_ms},
    schedule::agreed_unix_ms,
    service::{Service, names},
};
use std::{
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Manifest, Table};
use tidewater_protocol::{
    Input, Ledger,
    decisions::Subject,
    membership::{Command, Finding, PATIENCE_S},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    time::sleep_until,
};

/// The last test run that this node began, by its approval's digest. So a run that kills the node is not made again.
const TESTED: Table<(), (Digest, Finding)> = Table::public("test-run", 1);

/// A node serves on for this long once it is called. Those that stop first would otherwise take the
/// quorum from peers that have yet to see the last approval.
const LINGER: Duration = Duration::from_secs(5);
/// The same for a node that has started after the time, unless a peer leaves. The others may have had their run, and
/// be checking their archives before they say so.
const LATE_LINGER: Duration = Duration::from_secs(60);
const LONGEST_S: u64 = 10 * 60;
/// A run that began late ends this long after its time, so that the ledger can choose before the approvals lapse.
pub(super) const LAST_END_S: u64 = PATIENCE_S - 5 * 60;
/// A run that has passed stays for a minute, and needs a little longer to stop.
const AFTER_PASSING: Duration = Duration::from_secs(75);

/// What a node knows of test runs while it serves.
pub(crate) struct Tester {
    tested: Option<(Digest, Finding)>,
    is_told: bool,
    /// The release that the engine has been told needs no gate.
    ungated: Option<Manifest>,
    /// The approval that calls this node, and since when.
    called: Option<(Digest, Instant)>,
    /// Whether the time of a run had come when this node first caught up with the ledger.
    is_late: Option<bool>,
    /// The most peers that were linked at once since it was called.
    most_linked: usize,
    /// The last time on which enough clocks agreed, and when that was.
    agreed: Option<(u64, Instant)>,
}

impl Tester {
    pub fn load(hub: &Hub) -> Result<Self, Error> {
        let tested = hub.archive.transact(|disk| TESTED.get(disk, &()))?;
        Ok(Self {
            tested,
            is_told: false,
            ungated: None,
            called: None,
            is_late: None,
            most_linked: 0,
            agreed: None,
        })
    }

    /// Whether the owner has staged exactly this release, and its binary is still the one that was checked.
    pub fn may_run(view: &NodeView, release: Manifest) -> bool {
        view.release
            .staged
            .is_some_and(|(own, checked)| own == release && Some(checked) == stamp(own.release))
    }

    /// What to say of the last run, if the ledger has a use for that. `Passed` is a promise to follow.
    fn word(&self, view: &NodeView) -> Option<(Digest, Finding)> {
        let (approval, finding) = self.tested?;
        let progress = view.engine.upgrades.progress.as_ref();
        let to = progress.filter(|it| it.run.change.digest() == approval)?.terms.to;
        if finding != Finding::Passed || Self::may_run(view, to) {
            return self.tested;
        }
        let awaits_check =
            view.release.expects_verdict() || view.release.staged.is_some_and(|(own, _)| own == to);
        // Silence would hold later nights back until the approvals lapse.
        (!awaits_check).then_some((approval, Finding::Interrupted))
    }

    /// The time by t+1 clocks, since a run that one clock begins alone has failed for good. It runs on once the first
    /// peers have left for theirs.
    fn now_ms(&mut self, view: &NodeView) -> u64 {
        self.agreed = agreed_unix_ms(view).map(|ms| (ms, Instant::now())).or(self.agreed);
        self.agreed.map_or_else(unix_ms, |(ms, at)| ms + at.elapsed().as_millis() as u64)
    }

    /// Tells the engine whether the gate applies and how the last run went, and returns the next once it is due.
    pub async fn advance(
        &mut self,
        view: &NodeView,
        service: &Service,
    ) -> Option<(u32, TestOrder)> {
        if let Some((staged, _)) = view.release.staged {
            let ungated = (!view.release.needs_gate).then_some(staged);
            if std::mem::replace(&mut self.ungated, ungated) != ungated {
                service.tell(Input::Ungated(ungated));
            }
        }
        if !view.engine.active {
            return None;
        }
        if let Some((approval, finding)) = (!self.is_told).then(|| self.word(view)).flatten() {
            self.is_told = service.command(Command::Tested(approval, finding).into()).await.is_ok();
        }
        let upgrades = &view.engine.upgrades;
        let called = self.called.take();
        let Some(progress) = upgrades.progress.as_ref().filter(|progress| progress.is_called)
        else {
            (self.is_late, self.most_linked) = (Some(false), 0);
            return None;
        };
        let (approval, at, to) =
            (progress.run.change.digest(), progress.run.change.at?, progress.terms.to);
        let called = called.filter(|(by, _)| *by == approval).unwrap_or((approval, Instant::now()));
        let (_, since) = *self.called.insert(called);
        let now = self.now_ms(view) / 1000;
        let seconds = at.saturating_add(LAST_END_S).saturating_sub(now).min(LONGEST_S);
        let linked = service.network.peers().iter().filter(|peer| peer.up).count();
        self.most_linked = self.most_linked.max(linked);
        let is_late = *self.is_late.get_or_insert(now >= at);
        let linger = if is_late && linked == self.most_linked { LATE_LINGER } else { LINGER };
        let is_new = self.tested.is_none_or(|(last, _)| last != approval);
        if !is_new
            || now < at
            || seconds == 0
            || since.elapsed() < linger
            || !Self::may_run(view, to)
        {
            return None;
        }
        let quorum = service.identity.committee().quorum();
        let series = service.query(move |engine, _| series(engine.ledger(), quorum)).await.ok()?;
        let staged = upgrades.staged.iter().filter(|(_, own)| **own == to);
        let members = names(service, staged.map(|(party, _)| *party));
        let conditions = contract::CONDITIONS.map(String::from).into();
        Some((to.release, TestOrder { approval, members, series, seconds, conditions }))
    }

    /// Runs a release's binary until it ends, its time is up or the node must stop. The port must be free.
    pub async fn run(hub: &Hub, release: u32, order: &TestOrder) -> Result<(), Error> {
        let note = |finding| {
            hub.archive.transact(|disk| TESTED.put(disk, &(), &(order.approval, finding)))
        };
        note(Finding::Interrupted)?;
        tracing::info!(release, series = ?order.series, "the test run begins");
        tidewater_memory::release();
        let binary = stamp(release);
        let mut finding = watch(hub, release, order).await.unwrap_or_else(|cause| {
            tracing::error!(%cause, "the test run did not start");
            Finding::Exited
        });
        if finding == Finding::Passed && stamp(release) != binary {
            tracing::error!("the binary that passed the test run has been replaced or removed");
            finding = Finding::Interrupted;
        }
        // First, as the run may have filled the disk.
        erase_scratch(&hub.folder);
        note(finding)?;
        // The run had an empty archive, and the last check of the real one may be weeks old.
        hub.update(|view| {
            if view.release.staged.is_some() {
                view.release.check_again(None);
            }
        });
        tracing::info!(release, ?finding, "the test run is over");
        Ok(())
    }
}

/// The prefixes for which a quorum has an order.
fn series(ledger: &Ledger, quorum: usize) -> Vec<String> {
    let mut orders = BTreeMap::<_, usize>::new();
    for (subject, decision) in ledger.decisions.rows().flat_map(|(_, row)| row.iter()) {
        if let Subject::Order(prefix) = subject {
            *orders.entry(prefix).or_default() += usize::from(!decision.ended);
        }
    }
    orders.into_iter().filter(|(_, banks)| *banks >= quorum).map(|(it, _)| it.clone()).collect()
}

async fn watch(hub: &Hub, release: u32, order: &TestOrder) -> io::Result<Finding> {
    let (binary, scratch) =
        (release::binary(release).map_err(io::Error::other)?, scratch(&hub.folder));
    let mut deadline = Instant::now() + Duration::from_secs(order.seconds);
    let (mut child, mut input, output, errors) =
        Child::start(&binary, contract::test_run(hub.folder.path(), &scratch))?;
    let line = serde_json::to_string(order)? + "\n";
    // The input stays open for as long as the run is wanted.
    let attendant = tokio::spawn(async move {
        drop(input.write_all(line.as_bytes()).await);
        let mut lines = BufReader::new(errors).split(b'\n');
        while let Ok(Some(line)) = lines.next_segment().await {
            tracing::info!(says = %String::from_utf8_lossy(&line), "test run");
        }
        input
    });
    let (mut events, mut reached) = (BufReader::new(output).split(b'\n'), Finding::Unlinked);
    let mut has_spoken = false;
    let finding = loop {
        tokio::select! {
            biased;
            () = hub.ended() => break Finding::Interrupted,
            () = sleep_until(deadline.into()) => break reached,
            line = events.next_segment(), if !has_spoken => {
                match line.ok().flatten().map(|line| serde_json::from_slice(&line)) {
                    Some(Ok(TestEvent::Linked)) if reached == Finding::Unlinked => reached = Finding::NoResult,
                    Some(Ok(TestEvent::Passed)) => {
                        reached = Finding::Passed;
                        deadline = deadline.min(Instant::now() + AFTER_PASSING);
                    }
                    Some(Ok(TestEvent::Alone)) => break reached,
                    Some(_) => {}
                    None => has_spoken = true,
                }
            }
            status = child.process.wait(), if has_spoken => {
                let is_sound = status?.success() && reached == Finding::Passed;
                break if is_sound { reached } else { Finding::Exited };
            }
        }
    };
    child.end().await;
    // Its last words say why it failed.
    drop(tokio::time::timeout(Duration::from_secs(1), attendant).await);
    Ok(finding)
}

fn scratch(folder: &Folder) -> PathBuf {
    folder.data_path().join("test-run")
}

/// Erases what a test run has left. It holds no secret, so a failure keeps no node from serving.
pub(crate) fn erase_scratch(folder: &Folder) {
    match fs::remove_dir_all(scratch(folder)) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(%cause, "data/test-run could not be erased");
        }
        _ => {}
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(TESTED));
