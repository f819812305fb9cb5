//! One party's work on a kept night's [former base](crate::kept::Former), as the member that it was in that epoch.

use super::night::NightWork;
use crate::{
    SessionId, Topic,
    context::{cx::Cx, serving::Serve, view::View},
    filers::fold::{Sources, base_shares},
    kept::{
        KeptNight, first_lot,
        store::{self, KeeperDisk},
    },
    ledger::Session,
    results::Results,
};
use tidewater_base::{Identity, Party};

pub(super) struct FormerWork {
    identity: Identity,
    /// The night's epoch in which the base was made.
    epoch: u64,
    tasks: NightWork,
    /// Whether the tasks had the last turn, and so have seen every change of the ledger.
    is_working: bool,
}

impl FormerWork {
    /// There is none without the key of that day.
    pub fn new(
        cx: &mut Cx,
        night: &KeptNight,
        session: &Session,
        results: &Results,
    ) -> Option<Self> {
        let (dealt, epoch) = (night.former.as_ref()?, night.base?.epoch);
        let past = results.epoch(dealt.roster)?;
        let identity = Identity::new(past.roster.clone(), past.secrets.clone()?)?;
        // Banks may have swapped keys since.
        crate::require(identity.me == cx.me)?;
        let cx = &mut Cx { identity: &identity, disk: cx.disk, io: cx.io, ..*cx };
        let tasks = open_base(cx, night, session, (epoch, dealt.keeper), dealt.origin);
        Some(Self { identity, epoch, tasks, is_working: false })
    }

    /// Gets this party's shares unless it has them, and hears and helps a cheat's victims.
    pub fn advance(&mut self, cx: &mut Cx, night: &KeptNight, session: &Session, has_shares: bool) {
        let has_victim = !session.avss.complaints.is_empty()
            || session.avss.dealings.values().any(|dealing| dealing.upheld);
        let was_working = std::mem::replace(&mut self.is_working, !has_shares || has_victim);
        if !self.is_working {
            return;
        }
        let disk = &mut KeeperDisk::at(cx.disk, night, self.epoch);
        let (identity, changed) = (&self.identity, cx.changed || !was_working);
        let cx = &mut Cx { identity, disk, io: cx.io, changed, ..*cx };
        self.tasks.advance_lots(cx, session, None);
        let lacked = session.filers.base.zip(night.base).filter(|_| !has_shares);
        let Some((base, id)) = lacked else { return };
        let NightWork { holdings, tape, blobs, .. } = &mut self.tasks;
        blobs.obtain(cx, session, base.blob);
        let from = &mut Sources { holdings, stock: &tape.stock, blobs };
        if let Some(shares) = base_shares(cx, session, Some(base), &night.keeps.columns, from) {
            tracing::info!(session = night.name, "saved its kept shares of an earlier roster");
            store::save_shares(cx.disk, night, id, &shares);
            cx.again();
        }
    }

    pub fn serve(
        &mut self,
        view: &mut View,
        (night, session): (&KeptNight, &Session),
        topic: Topic,
        asker: Party,
    ) -> Serve {
        let disk = &mut KeeperDisk::at(view.disk, night, self.epoch);
        let view = &mut View { identity: &self.identity, disk, ..*view };
        self.tasks.serve(view, session, None, None, topic, asker)
    }
}

/// The tasks for the base that a session has, on a keeper's shelves in one of the night's epochs. They take over what the
/// night's own session has saved of the first base.
pub(super) fn open_base(
    cx: &mut Cx,
    night: &KeptNight,
    session: &Session,
    (epoch, keeper): (u64, SessionId),
    origin: Option<SessionId>,
) -> NightWork {
    store::note(cx.disk, night, epoch, cx.me);
    let (base, roster) = (session.filers.base, cx.identity.roster.id());
    let is_handed_over = |id: u64| {
        session.avss.dealings.contains_key(&id.into()) || session.blobs.contains_key(&id.into())
    };
    let saved = origin.zip(base).map(|(from, base)| {
        first_lot::take(cx, (&night.name, roster, base.lot), (from, keeper), is_handed_over)
    });
    let z = base.and_then(|base| Some((base.blob, store::take_opened(cx.disk, &night.name)?)));
    let cx = &mut Cx { disk: &mut KeeperDisk::at(cx.disk, night, epoch), io: cx.io, ..*cx };
    saved.into_iter().flatten().for_each(|(key, value)| cx.disk.put(&key, value));
    let mut tasks = NightWork::on_shelves(cx, session, keeper);
    tasks.blobs.adopt(cx, session, z.into_iter().collect());
    tasks
}
