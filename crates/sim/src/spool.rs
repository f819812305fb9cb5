//! The packets that a host keeps for its engine, as a listener would.

use bytes::Bytes;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use tidewater_base::Party;
use tidewater_protocol::{
    Input,
    filers::{Deltas, Packet, Upload},
};

/// Each upload in the order of arrival, with whether it has been erased.
#[derive(Default)]
pub(crate) struct Spool(Vec<(Upload, Arc<AtomicBool>)>);

struct Kept {
    deltas: Arc<dyn Deltas>,
    is_erased: Arc<AtomicBool>,
}

impl Deltas for Kept {
    fn read(&self, member: Party) -> Option<Bytes> {
        assert!(!self.is_erased.load(Ordering::Relaxed), "a discarded packet is read");
        self.deltas.read(member)
    }

    fn discard(&self) {
        self.is_erased.store(true, Ordering::Relaxed);
    }
}

impl Spool {
    /// Keeps an upload, and returns what the engine is told of it.
    pub fn keep(&mut self, upload: Upload) -> Input {
        let is_erased = Arc::new(AtomicBool::new(false));
        let lend = |packet: &Packet| {
            let kept = Kept { deltas: packet.deltas.clone(), is_erased: is_erased.clone() };
            Packet { docket: packet.docket.clone(), deltas: Arc::new(kept) }
        };
        let lent = Upload { book: lend(&upload.book), undo: upload.undo.as_ref().map(lend) };
        self.0.push((upload, is_erased));
        Input::Upload(Box::new(lent))
    }

    /// What has not been erased.
    pub fn uploads(&self) -> Vec<Upload> {
        let kept = self.0.iter().filter(|(_, is_erased)| !is_erased.load(Ordering::Relaxed));
        kept.map(|(upload, _)| upload.clone()).collect()
    }

    /// Holds just these, and returns what an engine that starts is told.
    pub fn refill(&mut self, uploads: Vec<Upload>) -> Vec<Input> {
        self.0.clear();
        uploads.into_iter().map(|upload| self.keep(upload)).collect()
    }
}
