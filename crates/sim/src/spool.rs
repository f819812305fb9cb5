//! The packets that a host keeps for its engine, as a listener would.

use bytes::Bytes;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use tidewater_protocol::{
    Input,
    filers::{Packet, PacketPart, Parts, Upload},
};

/// Each upload in the order of arrival, with whether it has been erased.
#[derive(Default)]
pub(crate) struct Spool(Vec<(Upload, Arc<AtomicBool>)>);

struct Spooled {
    parts: Arc<dyn Parts>,
    is_erased: Arc<AtomicBool>,
}

impl Parts for Spooled {
    fn read(&self, part: PacketPart) -> Option<Bytes> {
        assert!(!self.is_erased.load(Ordering::Relaxed), "a discarded packet is read");
        self.parts.read(part)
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
            let kept = Spooled { parts: packet.parts.clone(), is_erased: is_erased.clone() };
            Packet { docket: packet.docket.clone(), parts: Arc::new(kept) }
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
