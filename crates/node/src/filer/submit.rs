//! Filing a book, and waiting for its receipt.
//!
//! Only the newest packet is ever sent again, and only a receipt for that one is a success. Even
//! figures that count already are dealt anew if a later draft exists, which could yet replace them.

use super::{Carrier, Filer, FilingError, Night, folder::Made};
use crate::{ClientError, api::Code, files::write_json, filing::Standing};
use std::{
    fs, thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Entropy, fresh_entropy};
use tidewater_program::Status;
use tidewater_protocol::{
    Label,
    filers::{FilerReceipt, Seat, Upload},
};

const POLL: Duration = Duration::from_secs(1);
/// A carrier that has the packet gets this long, which is more than the wait between two folds.
const PATIENCE: Duration = Duration::from_secs(35);
/// Every carrier must refuse so often, since one may have yet to gather the receipt.
const REFUSALS: usize = 2;

/// How to file.
#[derive(Clone, Copy, Default)]
pub struct Wishes<'a> {
    /// Whether the book may replace one that has a receipt.
    pub replace: bool,
    /// Asked after each visit to a carrier, and ends the wait if it says so.
    pub gives_up: Option<&'a (dyn Fn() -> bool + Sync)>,
}

/// One run of [`Filer::file`].
struct Filing<'a> {
    filer: &'a Filer,
    night: &'a Night,
    figures: &'a [i128],
    may_replace: bool,
    /// Oldest first.
    made: Vec<Made>,
    /// The one of the highest count, since a carrier can replay an old one.
    receipt: Option<FilerReceipt>,
}

/// What came of one visit to a carrier that did not end the filing.
enum Visit {
    Waiting,
    Failed(ClientError),
    Refused(String),
}

impl Filer {
    /// Files a book, and returns the verified receipt for it. It is safe to repeat.
    pub fn file(
        &self,
        night: &Night,
        via: &[Carrier],
        figures: &[i128],
        wishes: Wishes,
    ) -> Result<FilerReceipt, FilingError> {
        let (made, receipt) = (self.packets(night.name(), night.form())?, self.kept_receipt(night));
        let mut filing =
            Filing { filer: self, night, figures, may_replace: wishes.replace, made, receipt };
        // Filers that were given the same list begin at different places in it.
        let first = Digest::of("tidewater 1 first carrier", &self.secrets().public_key()).0[0];
        let (mut turn, mut refusals, mut since) = (usize::from(first), 0, None);
        loop {
            if let Some(receipt) = filing.success() {
                return Ok(receipt);
            }
            let carrier = &via[turn % via.len()];
            let visit = filing.visit(carrier)?;
            if let Some(receipt) = filing.success() {
                return Ok(receipt);
            }
            refusals = if let Visit::Refused(_) = visit { refusals + 1 } else { 0 };
            let (moves_on, news) = match visit {
                Visit::Refused(cause) if refusals >= REFUSALS * via.len() => {
                    return Err(FilingError::Refused(cause));
                }
                Visit::Refused(cause) => (true, cause),
                Visit::Failed(cause) => (true, cause.to_string()),
                Visit::Waiting => {
                    let waited = since.get_or_insert_with(Instant::now).elapsed();
                    (waited > PATIENCE, format!("{} has the packet", carrier.url()))
                }
            };
            if moves_on {
                (turn, since) = (turn + 1, None);
            }
            if wishes.gives_up.is_some_and(|gives_up| gives_up()) {
                return Err(FilingError::Timeout(news));
            }
            thread::sleep(POLL);
        }
    }

    /// Its newest receipt for a night, if it has one that verifies.
    pub fn kept_receipt(&self, night: &Night) -> Option<FilerReceipt> {
        let text = fs::read(self.receipt_path(night.name())).ok()?;
        serde_json::from_slice(&text).ok().filter(|receipt| self.is_own(night, receipt))
    }

    /// Whether a receipt is for a packet that it made of these figures.
    pub fn is_for(
        &self,
        night: &Night,
        receipt: &FilerReceipt,
        figures: &[i128],
    ) -> Result<bool, FilingError> {
        let is_its =
            |made: &Made| made.digest() == receipt.statement.seat.book && made.has(figures);
        Ok(self.packets(night.name(), night.form())?.iter().any(is_its))
    }

    /// Asks a carrier for its receipt, and for any reason why no further book of its can count.
    pub fn ask(
        &self,
        night: &Night,
        carrier: &Carrier,
    ) -> Result<(Option<FilerReceipt>, Option<String>), ClientError> {
        let standing = carrier.standing(self.secrets(), night.proposal(), None)?;
        Ok((standing.receipt.filter(|receipt| self.is_own(night, receipt)), standing.barred))
    }

    fn is_own(&self, night: &Night, receipt: &FilerReceipt) -> bool {
        let entry = night.form().entry(self.secrets().public_key(), None);
        receipt.statement.proposal == night.proposal()
            && entry.is_ok_and(|entry| entry.seat == receipt.statement.position)
            && receipt.verify(night.form().roster()).is_ok()
    }
}

impl Made {
    fn digest(&self) -> Digest {
        self.packet.docket.digest()
    }

    fn has(&self, figures: &[i128]) -> bool {
        Label::of_book(self.salt, figures) == self.packet.docket.label
    }
}

impl Filing<'_> {
    fn seat(&self) -> Option<Seat> {
        self.receipt.as_ref().map(|receipt| receipt.statement.seat)
    }

    fn success(&self) -> Option<FilerReceipt> {
        let newest = self.made.last()?;
        let is_receipted = self.seat()?.book == newest.digest() && newest.has(self.figures);
        self.receipt.clone().filter(|_| is_receipted)
    }

    fn visit(&mut self, carrier: &Carrier) -> Result<Visit, FilingError> {
        let (secrets, newest) = (self.filer.secrets(), self.made.last().map(Made::digest));
        let Standing { receipt, barred, is_held } =
            match carrier.standing(secrets, self.night.proposal(), newest) {
                Ok(standing) => standing,
                Err(cause) => return Ok(cause.into()),
            };
        receipt.map_or(Ok(()), |receipt| self.hear(receipt))?;
        if self.success().is_some() {
            return Ok(Visit::Waiting);
        }
        if let Some(cause) = barred {
            return Ok(Visit::Refused(cause));
        }
        let upload = self.upload()?;
        if is_held && newest == Some(upload.book.docket.digest()) {
            return Ok(Visit::Waiting);
        }
        Ok(carrier
            .upload(secrets, self.night, &upload)
            .map_or_else(Into::into, |()| Visit::Waiting))
    }

    fn hear(&mut self, receipt: FilerReceipt) -> Result<(), FilingError> {
        let is_newer = self.seat().is_none_or(|seat| seat.count < receipt.statement.seat.count);
        if is_newer && self.filer.is_own(self.night, &receipt) {
            write_json(&self.filer.receipt_path(self.night.name()), &receipt)?;
            self.receipt = Some(receipt);
        }
        Ok(())
    }

    /// What to send: the newest packet if that has the figures and can still count, or else a new one.
    fn upload(&mut self) -> Result<Upload, FilingError> {
        let (night, replaces) = (self.night, self.seat().map(|seat| seat.book));
        // A night that was kept can outlast its roster, whose keys then count for nothing.
        if night.form().roster().id() != self.filer.pins()?.roster {
            return Err(FilingError::Untrusted("that night's roster has handed over".into()));
        }
        let undo = self.undo()?;
        let can_count = |made: &Made| made.packet.docket.entry.replaces == replaces;
        if !self.made.last().is_some_and(|made| can_count(made) && made.has(self.figures)) {
            let (secrets, entropy) = (self.filer.secrets(), Entropy::new(fresh_entropy()));
            let (packet, salt) =
                night.form().deal(secrets, &entropy, replaces, night.seeded(), self.figures)?;
            self.made.push(self.filer.save(night.name(), night.form(), Made { packet, salt })?);
        }
        // A draft of its own that wins from here on may be replaced.
        self.may_replace = true;
        let packet = |at: usize| self.made[at].packet.clone();
        Ok(Upload { book: packet(self.made.len() - 1), undo: undo.map(packet) })
    }

    /// Which packet counts now, and so must go with the next.
    fn undo(&self) -> Result<Option<usize>, FilingError> {
        let Some(seat) = self.seat().filter(|seat| seat.status == Status::Counted) else {
            return Ok(None);
        };
        let refuse = |cause: &str| Err(FilingError::Refused(cause.into()));
        match self.made.iter().position(|made| made.digest() == seat.book) {
            None => refuse(
                "a book under this key counts already, and its packet is not in this folder; \
                 without that it cannot be corrected",
            ),
            Some(_) if !self.may_replace => {
                refuse("an earlier book counts already; add --replace to correct it")
            }
            found => Ok(found),
        }
    }
}

impl From<ClientError> for Visit {
    fn from(cause: ClientError) -> Self {
        match cause.code() {
            // After a conflict, the next visit brings the receipt of the book that won.
            None | Some(Code::Unavailable | Code::Conflict) => Self::Failed(cause),
            Some(_) => Self::Refused(cause.to_string()),
        }
    }
}
