//! Which packets a filer sends.
//!
//! A book has one draft for each book that it may replace, and its undo is the very same packet. So no
//! first tree ever serves two dealings, whatever listeners say and however the folder is restored.

use super::{
    Filer, FilingError, Night, Stage, Wishes,
    drafts::{DraftName, KeptDraft},
};
use std::collections::BTreeMap;
use tidewater_api::filing::Wanted;
use tidewater_base::{Digest, Entropy, Revision, fresh_entropy};
use tidewater_folder::Error;
use tidewater_protocol::filers::{Draft, Packet, Upload};

/// A night's packets, during one filing of one book.
pub(super) struct Packets<'a> {
    filer: &'a Filer,
    night: &'a Night,
    figures: &'a [i128],
    wishes: Wishes<'a>,
    /// The highest revision that this folder has sent, under any roster.
    highest: Option<Revision>,
    /// This book's digests, headers and drafts, by the book that each replaces.
    drafts: BTreeMap<Option<Digest>, (Digest, Digest, Draft)>,
    /// The books that this run has made.
    new: Vec<Digest>,
    /// What it dealt last.
    upload: Option<Upload>,
}

impl<'a> Packets<'a> {
    pub fn open(
        filer: &'a Filer,
        night: &'a Night,
        figures: &'a [i128],
        wishes: Wishes<'a>,
    ) -> Result<Self, Error> {
        let names = filer.drafts(night.name())?;
        let highest = names.iter().map(|(revision, _)| *revision).max();
        let mut drafts = BTreeMap::new();
        for name in names.into_iter().filter(|(revision, _)| *revision == wishes.revision) {
            let is_its =
                |it: &KeptDraft| it.figures == figures && it.context == context(night, &it.draft);
            if let Some(KeptDraft { draft, header, .. }) =
                filer.read_draft(night, name)?.filter(is_its)
            {
                drafts.insert(draft.entry.replaces, (name.1, header, draft));
            }
        }
        Ok(Self { filer, night, figures, wishes, highest, drafts, new: Vec::new(), upload: None })
    }

    /// Whether this run made the book, so that a receipt for it is no replay.
    pub fn is_new(&self, book: Digest) -> bool {
        self.new.contains(&book)
    }

    /// Whether this folder has yet to deal any book for the night.
    pub fn is_first(&self) -> bool {
        self.highest.is_none() && self.new.is_empty()
    }

    /// The digest of the draft that replaces this book, if there is one.
    pub fn fitting(&self, replaces: Option<Digest>) -> Option<Digest> {
        Some(self.drafts.get(&replaces)?.0)
    }

    /// The higher revision that this folder has sent, if any.
    pub fn outranked_by(&self) -> Option<Revision> {
        self.highest.filter(|highest| *highest > self.wishes.revision)
    }

    /// Whether this book may be sent at all.
    pub fn check(&self) -> Result<(), FilingError> {
        let Self { filer, night, .. } = *self;
        // A night that was kept can outlast its roster, whose keys then count for nothing.
        if night.form().roster().id() != filer.pins()?.roster {
            return Err(FilingError::HandedOver);
        }
        filer.check_allowed(night)?;
        night.check_release()?;
        // That one may have come to nothing, but the filer has said that it is the newer book.
        if let Some(revision) = self.outranked_by() {
            let message = format!(
                "this folder has sent revision {revision} for {}, which has no receipt yet; run that \
                 job again, or give this book a higher --revision",
                night.name()
            );
            // A carrier may still fold a book that has been sent.
            return Err(match self.drafts.is_empty() {
                true => FilingError::Taken { revision, message },
                false => FilingError::NotYet(format!("either book may count: {message}")),
            });
        }
        Ok(())
    }

    /// What to send after the `accepted` book.
    pub fn upload(
        &mut self,
        accepted: Option<DraftName>,
        wanted: &Wanted,
    ) -> Result<Upload, FilingError> {
        let replaces = accepted.map(|(_, book)| book);
        let fitting = self.fitting(replaces);
        let upload = match self.upload.take().filter(|it| Some(it.book.docket.digest()) == fitting)
        {
            Some(upload) => upload,
            None => {
                self.wishes.tell(Stage::Dealing);
                let undo = accepted.map(|name| self.undo(name)).transpose()?;
                Upload { book: self.book(replaces, wanted)?, undo }
            }
        };
        Ok(self.upload.insert(upload).clone())
    }

    fn book(&mut self, replaces: Option<Digest>, wanted: &Wanted) -> Result<Packet, FilingError> {
        let Self { filer, night, figures, .. } = *self;
        let (form, secrets) = (night.form(), filer.secrets());
        if let Some((_, header, draft)) = self.drafts.get(&replaces) {
            return Ok(form.deal_again(secrets, draft, *header, figures)?);
        }
        let entry = form.entry(secrets.public_key(), self.wishes.revision, replaces)?;
        let (entropy, seeded) = (Entropy::new(fresh_entropy()), night.seeded(&wanted.hint));
        filer.make_salt()?;
        let label = filer.label(night, entry.revision, figures)?;
        let mut draft = form.draft(secrets, &entropy, entry, seeded, figures);
        draft.label = label;
        let packet = form.deal_draft(secrets, &draft, figures)?;
        let (book, header) = (packet.docket.digest(), packet.docket.header.digest());
        let kept =
            KeptDraft { context: context(night, &draft), draft, header, figures: figures.into() };
        filer.keep_draft(night.name(), (entry.revision, book), &kept)?;
        self.drafts.insert(replaces, (book, header, draft));
        self.new.push(book);
        Ok(packet)
    }

    fn undo(&self, name: DraftName) -> Result<Packet, FilingError> {
        let session = self.night.name();
        let is_here = self.filer.drafts(session)?.contains(&name);
        let kept = is_here.then(|| self.filer.read_draft(self.night, name)).transpose()?.flatten();
        let Some(KeptDraft { draft, header, figures, .. }) = kept else {
            let cause = format!(
                "the draft of the accepted book is {}, and a correction needs it; use the folder that \
                 filed that book, or its backup",
                if is_here { "damaged" } else { "not here" }
            );
            return Err(Error::file(self.filer.night_path(session), cause).into());
        };

        Ok(self.night.form().deal_again(self.filer.secrets(), &draft, header, &figures)?)
    }
}

fn context(night: &Night, draft: &Draft) -> Digest {
    night.form().shape(&draft.entry).context
}
