//! Standing terms and tables as bytes, which the ledger knows by their digests.

use crate::MAX_TABLES;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use std::marker::PhantomData;
use tidewater_base::{Digest, Disk, Mendable, Raw, Table, codec};
use tidewater_program::Job;

/// Those that some series needs, by their digests. Each value is a [`Document`]'s bytes.
pub const DOCUMENTS: Table<Digest, Raw, Mendable> = Table::public("archive/series-documents", 1);

/// Encoded [`StandingTerms`](super::StandingTerms), or tables, which are a job whose source only declares them.
#[derive(Clone)]
pub struct Document(pub Bytes);

impl Document {
    pub(super) const DOMAIN: &'static str = "tidewater 1 series document";

    /// Encodes either.
    pub fn of(value: &impl Serialize) -> Self {
        Self(codec::encode(value).into())
    }

    /// The one with this digest, if the disk has it.
    pub fn load(disk: &mut dyn Disk, digest: Digest) -> Option<Self> {
        DOCUMENTS.salvage_bytes(disk, &digest).map(Self)
    }

    /// What the ledger knows it by.
    pub fn digest(&self) -> Digest {
        Digest::of_bytes(Self::DOMAIN, &self.0)
    }

    /// Decodes one that an honest bank has made.
    pub fn read<'a, T: Deserialize<'a>>(&'a self) -> Result<T, String> {
        codec::decode(&self.0).ok_or_else(|| "its tables cannot be read".into())
    }

    /// Decodes a publisher's tables. One byte can stand for an entry of 24, so they are counted first.
    pub fn tables(&self) -> Result<Job, String> {
        type Shape<'a, A, M, P> = (&'a str, Vec<A>, Vec<M>, Vec<P>);
        type Named<'a, T> = (Skipped<&'a str>, Vec<Skipped<T>>);
        fn entries<T>(tables: Vec<Named<T>>) -> usize {
            tables.iter().map(|(_, entries)| entries.len()).sum()
        }
        let within = |count: usize, most: usize, what: &str| {
            if count <= most { Ok(()) } else { Err(format!("it has over {most} {what}")) }
        };
        let (_, axes, maps, params) =
            self.read::<Shape<Skipped<Named<&str>>, Skipped<Named<u32>>, Skipped<Named<i128>>>>()?;
        within(axes.len() + maps.len() + params.len(), MAX_TABLES >> 12, "tables")?;
        let (_, axes, maps, params) = self.read::<Shape<Named<&str>, Named<u32>, Named<i128>>>()?;
        within(entries(axes) + entries(maps) + entries(params), MAX_TABLES / 8, "entries")?;
        self.read()
    }
}

/// A value that is decoded and takes no memory.
struct Skipped<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Skipped<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        T::deserialize(from).map(|_| Self(PhantomData))
    }
}
