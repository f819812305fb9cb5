//! The packets that filers brought this member, on disk until the engine discards them.
//!
//! Each upload is one file, named by its place in the order of arrival: a book, and then any undo.

use crate::{Error, filing::PacketFile};
use bytes::Bytes;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Seek, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};
use tidewater_base::Digest;
use tidewater_protocol::filers::{Packet, PacketPart, Parts, Upload};
use tidewater_tables::{Readers, make_folder};

/// The extension of a file that is not yet whole.
const PARTIAL: &str = "partial";

pub(crate) struct Spool {
    folder: PathBuf,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    /// The bytes of whole files.
    bytes: u64,
    next_number: u64,
    /// The digest of each whole upload's book, with its file's number.
    books: BTreeSet<(Digest, u64)>,
}

/// One upload's file. Unless it is kept, it is erased once this is dropped.
struct UploadFile {
    spool: Arc<Spool>,
    number: u64,
    /// The digest of the upload's book, and the file's length, once it is whole.
    whole: Option<(Digest, u64)>,
    /// Whether the file outlasts this, as it must when the node stops.
    is_kept: AtomicBool,
}

/// An upload that is being written. Unless it is finished, it leaves nothing behind.
pub(crate) struct Incoming {
    room: UploadFile,
    file: File,
}

impl Spool {
    /// Also returns what it holds, oldest first. What is partial or damaged is erased.
    pub fn open(folder: PathBuf) -> Result<(Arc<Self>, Vec<Upload>), Error> {
        let mut numbers = BTreeSet::new();
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let number = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            match number {
                Some(number) => _ = numbers.insert(number),
                None => fs::remove_file(entry.path()).map_err(|it| Error::io(entry.path(), it))?,
            }
        }
        let next_number = numbers.last().map_or(0, |last| last + 1);
        let contents = Mutex::new(Contents { next_number, ..Contents::default() });
        let spool = Arc::new(Self { folder, contents });
        let uploads = numbers.into_iter().filter_map(|number| spool.room(number).load()).collect();
        Ok((spool, uploads))
    }

    /// The length of its whole uploads.
    pub fn bytes(&self) -> u64 {
        self.contents().bytes
    }

    /// Whether it has a whole upload of this book.
    pub fn holds(&self, book: Digest) -> bool {
        self.contents().books.range((book, 0)..=(book, u64::MAX)).next().is_some()
    }

    /// Begins an upload, for which the caller has found room.
    pub fn begin(self: &Arc<Self>) -> io::Result<Incoming> {
        let number = {
            let mut contents = self.contents();
            contents.next_number += 1;
            contents.next_number - 1
        };
        let room = self.room(number);
        make_folder(&self.folder, Readers::Owner)?;
        let path = room.path().with_extension(PARTIAL);
        let file = File::options().read(true).write(true).create_new(true).open(path)?;
        Ok(Incoming { room, file })
    }

    fn room(self: &Arc<Self>, number: u64) -> UploadFile {
        UploadFile { spool: self.clone(), number, whole: None, is_kept: false.into() }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("the spool's lock is not poisoned")
    }
}

impl Incoming {
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    /// The last bytes that were written.
    pub fn tail(&mut self, len: usize) -> io::Result<Vec<u8>> {
        let end = self.file.stream_position()?;
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, end - len as u64)?;
        Ok(bytes)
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

impl UploadFile {
    fn path(&self) -> PathBuf {
        self.spool.folder.join(self.number.to_string())
    }

    fn load(mut self) -> Option<Upload> {
        let (docket, file) = PacketFile::open(&self.path(), 0)?;
        let undo = PacketFile::open(&self.path(), file.end());
        let bytes = undo.as_ref().map_or(&file, |(_, undo)| undo).end();
        let digest = docket.digest();
        self.whole = Some((digest, bytes));
        self.is_kept = true.into();
        let mut contents = self.spool.contents();
        contents.bytes += bytes;
        contents.books.insert((digest, self.number));
        drop(contents);

        let room = Arc::new(self);
        let packet = |(docket, file)| Packet {
            docket,
            parts: Arc::new(Spooled { file, room: room.clone() }),
        };
        Some(Upload { book: packet((docket, file)), undo: undo.map(packet) })
    }
}

impl Drop for UploadFile {
    fn drop(&mut self) {
        if let Some((book, bytes)) = self.whole {
            let mut contents = self.spool.contents();
            contents.bytes -= bytes;
            contents.books.remove(&(book, self.number));
        }
        if !self.is_kept.load(Relaxed) {
            let paths = [self.path(), self.path().with_extension(PARTIAL)];
            // Erasing a large file would hold up the engine. What is left goes at the next start.
            drop(thread::Builder::new().spawn(|| drop(paths.map(fs::remove_file))));
        }
    }
}

struct Spooled {
    file: PacketFile,
    room: Arc<UploadFile>,
}

impl Parts for Spooled {
    fn read(&self, part: PacketPart) -> Option<Bytes> {
        self.file.read(part)
    }

    fn discard(&self) {
        self.room.is_kept.store(false, Relaxed);
    }
}
