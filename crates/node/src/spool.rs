//! The packets that filers brought this member, on disk until the engine discards them.
//!
//! Each upload is one file, named by its place in the order of arrival: a book, and then any undo.

use crate::{Error, filing::PacketFile};
use bytes::Bytes;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};
use tidewater_base::{Digest, Party};
use tidewater_protocol::filers::{Deltas, Packet, Upload};
use tidewater_tables::{Readers, make_folder};

/// The extension of a file that is not yet whole.
const PARTIAL: &str = "partial";

pub(crate) struct Spool {
    folder: PathBuf,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    /// Those of whole files, and all that partial ones will come to.
    bytes: u64,
    next_number: u64,
    /// The digest of each whole upload's book, with its file's number.
    books: BTreeSet<(Digest, u64)>,
}

/// One upload's place. It is free again once this is dropped.
struct Room {
    spool: Arc<Spool>,
    number: u64,
    bytes: u64,
    book: Digest,
    /// Whether the file outlasts this, as it must when the node stops.
    is_kept: AtomicBool,
}

/// An upload that is being written. Unless it is finished, it leaves nothing behind.
pub(crate) struct Incoming {
    room: Room,
    file: File,
}

impl Spool {
    /// Also returns what it holds, oldest first. What is partial or damaged is erased.
    pub fn open(folder: PathBuf) -> Result<(Arc<Self>, Vec<Upload>), Error> {
        let mut found = BTreeSet::new();
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let number = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            let refuse = |cause| Error::file(entry.path(), cause);
            match number {
                Some(number) => _ = found.insert((number, entry.metadata().map_err(refuse)?.len())),
                None => fs::remove_file(entry.path()).map_err(refuse)?,
            }
        }
        let spool = Arc::new(Self { folder, contents: Mutex::default() });
        let room = |(number, bytes)| spool.room(&mut spool.contents(), number, bytes);
        let uploads = found.into_iter().map(room).filter_map(Room::load).collect();
        Ok((spool, uploads))
    }

    /// Whether it has a whole upload of this book.
    pub fn holds(&self, book: Digest) -> bool {
        self.contents().books.range((book, 0)..=(book, u64::MAX)).next().is_some()
    }

    /// Begins an upload of this length, unless the spool would then be larger than `most`.
    pub fn begin(self: &Arc<Self>, bytes: u64, most: u64) -> io::Result<Option<Incoming>> {
        let room = {
            let mut contents = self.contents();
            let number = contents.next_number;
            (contents.bytes + bytes <= most).then(|| self.room(&mut contents, number, bytes))
        };
        let Some(room) = room else { return Ok(None) };
        make_folder(&self.folder, Readers::Owner)?;
        let file = File::create(room.path().with_extension(PARTIAL))?;
        Ok(Some(Incoming { room, file }))
    }

    fn room(self: &Arc<Self>, contents: &mut Contents, number: u64, bytes: u64) -> Room {
        (contents.bytes, contents.next_number) = (contents.bytes + bytes, number + 1);
        Room { spool: self.clone(), number, bytes, book: Digest::default(), is_kept: false.into() }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("the spool's lock is not poisoned")
    }
}

impl Incoming {
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    /// Makes it durable.
    pub fn finish(self) -> io::Result<Upload> {
        let path = self.room.path();
        self.file.sync_all()?;
        fs::rename(path.with_extension(PARTIAL), path)?;
        File::open(&self.room.spool.folder)?.sync_all()?;
        self.room.load().ok_or_else(|| io::Error::other("the file does not read as it was written"))
    }
}

impl Room {
    fn path(&self) -> PathBuf {
        self.spool.folder.join(self.number.to_string())
    }

    fn load(mut self) -> Option<Upload> {
        let book = PacketFile::open(&self.path(), 0)?;
        let undo = PacketFile::open(&self.path(), book.1.end());
        (self.book, self.is_kept) = (book.0.digest(), true.into());
        self.spool.contents().books.insert((self.book, self.number));
        let room = Arc::new(self);
        let packet = |(docket, file)| Packet {
            docket,
            deltas: Arc::new(Spooled { file, room: room.clone() }),
        };
        Some(Upload { book: packet(book), undo: undo.map(packet) })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut contents = self.spool.contents();
        contents.bytes -= self.bytes;
        contents.books.remove(&(self.book, self.number));
        if !self.is_kept.load(Relaxed) {
            let paths = [self.path(), self.path().with_extension(PARTIAL)];
            // Erasing a large file would hold up the engine. What is left goes at the next start.
            drop(thread::Builder::new().spawn(|| drop(paths.map(fs::remove_file))));
        }
    }
}

struct Spooled {
    file: PacketFile,
    room: Arc<Room>,
}

impl Deltas for Spooled {
    fn read(&self, member: Party) -> Option<Bytes> {
        self.file.read(member)
    }

    fn discard(&self) {
        self.room.is_kept.store(false, Relaxed);
    }
}
