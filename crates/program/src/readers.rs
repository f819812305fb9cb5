//! The readers of a job, who have a key and no node, and the outputs that only they learn.

use crate::library::CELL_NETS;
use crate::limits::{MAX_PART_BYTES, MAX_PARTS, MAX_READERS, MAX_SPARED_PART_BYTES};
use crate::outcome::integer;
use crate::wire::Wires;
use crate::{Declarations, Error, Job, Output, Plan, circuit::Circuit, label_fault};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, str::FromStr};
use tidewater_algebra::ring::{self, Column, Extent};
use tidewater_base::{Committee, Digest, PublicKey, Secrets, Signature, curve};

/// A job lists its readers as the labels of this axis. No program can declare it, as it is no name.
pub const READER_AXIS: &str = "reader key";

/// A reader's public key. It displays as its three parts in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderKey {
    /// The half that signs its requests.
    pub signing: PublicKey,
    /// The half that its pads are made for.
    pub exchange: PublicKey,
    /// The first half's on the second, so that nobody who sees only the first can swap the second.
    signature: Signature,
}

impl ReaderKey {
    /// The reader's key for these secrets.
    pub fn of(secrets: &Secrets) -> Self {
        Self::with_exchange(secrets, secrets.card("", "").exchange_key)
    }

    /// The same with any exchange half.
    pub fn with_exchange(secrets: &Secrets, exchange: PublicKey) -> Self {
        Self { signing: secrets.public_key(), exchange, signature: secrets.sign(signed(exchange)) }
    }

    /// Why nothing may be computed for it, as the end of a sentence.
    pub fn fault(&self) -> Option<&'static str> {
        if !self.signing.has_signed(signed(self.exchange), &self.signature) {
            Some("does not sign itself")
        } else if curve::decompress(self.exchange).is_none_or(|it| it == Default::default()) {
            // Everyone knows each multiple of the identity, and so would know the pad.
            Some("has an exchange half that is no point, or is the identity")
        } else {
            None
        }
    }
}

fn signed(exchange: PublicKey) -> Digest {
    Digest::of("tidewater 1 reader's key", &exchange)
}

impl fmt::Display for ReaderKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}{}", self.signing, self.exchange, hex::encode(self.signature.0))
    }
}

impl FromStr for ReaderKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let half = |at: usize| text.get(at..at + 64).unwrap_or_default().parse();
        let signature = Signature(hex::FromHex::from_hex(text.get(128..).unwrap_or_default())?);
        Ok(Self { signing: half(0)?, exchange: half(64)?, signature })
    }
}

/// One who may fetch a session's result. It displays as its label.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    /// What the program calls it.
    pub name: String,
    /// Its key.
    pub key: ReaderKey,
}

impl Reader {
    /// The readers of a job.
    pub fn all_of(job: &Job) -> impl Iterator<Item = Self> {
        job.axes.get(READER_AXIS).into_iter().flatten().filter_map(|label| Self::from_label(label))
    }

    fn from_label(label: &str) -> Option<Self> {
        let (name, key) = label.rsplit_once(' ').filter(|(name, _)| !name.is_empty())?;
        Some(Self { name: name.into(), key: key.parse().ok()? })
    }

    /// Whether the two cannot both be in one job.
    pub fn clashes_with(&self, other: &Self) -> bool {
        self.name == other.name
            || self.key.signing == other.key.signing
            || self.key.exchange == other.key.exchange
    }
}

impl fmt::Display for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.name, self.key)
    }
}

/// Gives a job these readers in place of its own. Their order makes no difference.
pub fn name_readers(job: &mut Job, readers: &[Reader]) {
    let mut labels = Vec::from_iter(readers.iter().map(Reader::to_string));
    labels.sort();
    match labels.is_empty() {
        true => job.axes.remove(READER_AXIS),
        false => job.axes.insert(READER_AXIS.into(), labels),
    };
}

/// A job's readers, or what is wrong with them.
pub(crate) fn checked(job: &Job) -> Result<Vec<Reader>, String> {
    let labels = job.axes.get(READER_AXIS).map_or(&[][..], Vec::as_slice);
    if labels.len() > MAX_READERS {
        return Err(format!("a session has at most {MAX_READERS} readers"));
    }
    let mut readers = Vec::<Reader>::new();
    for label in labels {
        let reader = Reader::from_label(label)
            .ok_or("each reader needs a name, a space and the key that `reader init` gave")?;
        let clashes = readers.iter().any(|other| other.clashes_with(&reader));
        let fault = label_fault(&reader.name)
            .or(reader.key.fault().map(|fault| format!("has a key that {fault}")))
            .or(clashes.then(|| "has the name or key of another".into()));
        if let Some(fault) = fault {
            return Err(format!("the reader {:?} {fault}", format!("{:.64}", reader.name)));
        }
        readers.push(reader);
    }
    Ok(readers)
}

/// Where one reader's outputs lie in the columns that are opened under its pad. It is signed with those,
/// so that they can be read for ever without the compiler that made them. So it never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartLayout {
    /// Whose they are.
    pub reader: Reader,
    /// One for each precision, from the lowest.
    pub columns: Vec<Extent>,
    outputs: Vec<Placed>,
}

/// One output. Its values, and then its conditions, come next in the columns of their precisions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Placed {
    name: String,
    axes: Vec<String>,
    scale: u32,
    wrapping: bool,
    values: Extent,
    shown: Option<Extent>,
}

impl PartLayout {
    /// The layout of the part of each reader that has outputs of its own.
    pub(crate) fn all_of(
        circuit: &Circuit,
        declared: &Declarations,
        banks: usize,
    ) -> Result<Vec<Self>, Error> {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        let longest = MAX_PART_BYTES.min(MAX_SPARED_PART_BYTES / (Committee { n: banks }.t() + 1));
        for reader in &circuit.readers {
            let (mut outputs, mut line) = (Vec::new(), 1);
            for (held, output) in circuit.withheld.iter().zip(&declared.reader_outputs) {
                if output.readers.contains(&reader.name) {
                    let crate::ArrayDeclaration { name, axes, scale } = output.array.clone();
                    let (values, shown) = (held.value.1, held.shown.map(|shown| shown.1));
                    let wrapping = output.wrapping;
                    outputs.push(Placed { name, axes, scale, wrapping, values, shown });
                    line = held.line;
                }
            }
            let runs = || outputs.iter().flat_map(|it| it.shown.into_iter().chain([it.values]));
            let column = |modulus| {
                let len = runs().filter(|run| run.modulus == modulus).map(|run| run.len).sum();
                Extent { modulus, len }
            };
            let moduli = BTreeSet::from_iter(runs().map(|run| run.modulus));
            let columns = Vec::from_iter(moduli.into_iter().map(column));
            let own = ring::bytes(&columns);
            if own > longest {
                let advice = match outputs.iter().any(|output| output.name == CELL_NETS) {
                    true => "give it `group-nets` in place of `nets`",
                    false => "give it less",
                };
                let cause = format!(
                    "the outputs of the reader {:?} take {} MiB, and among {banks} banks the limit is {}; {advice}",
                    reader.name,
                    own.div_ceil(1 << 20),
                    longest >> 20
                );
                return Err(Error::new(line, cause));
            }
            bytes += own;
            if !columns.is_empty() {
                parts.push(Self { reader: reader.clone(), columns, outputs });
            }
            if parts.len() > MAX_PARTS || bytes > MAX_PART_BYTES {
                let cause = format!(
                    "at most {MAX_PARTS} readers may have outputs of their own, of {} MiB in all",
                    MAX_PART_BYTES >> 20
                );
                return Err(Error::new(line, cause));
            }
        }
        Ok(parts)
    }

    /// The outputs in these columns, whose pads are off. There are none if the columns do not fit.
    pub fn read(&self, plain: &[Column]) -> Option<Vec<Output>> {
        let entries = |column: &Column| Some((column.modulus(), column.to_i128s()?.into_iter()));
        let mut unread: Vec<_> = plain.iter().map(entries).collect::<Option<_>>()?;
        let mut take = |Extent { modulus, len }| {
            let (_, entries) = unread.iter_mut().find(|(own, _)| *own == modulus)?;
            (entries.len() >= len).then(|| Vec::from_iter(entries.take(len)))
        };
        let output = |Placed { name, axes, scale, wrapping, values, shown }| {
            let values = take(values)?;
            let shown = shown.map_or_else(|| Some(vec![1; values.len()]), &mut take)?;
            let entry = |(value, shown)| (shown == 1).then(|| integer(value, wrapping));
            let values = values.into_iter().zip(shown).map(entry).collect();
            Some(Output { name, axes, scale, private: false, values })
        };
        self.outputs.iter().cloned().map(output).collect()
    }
}

/// The columns of each part, from the wires of a finished evaluation.
pub(crate) fn columns(plan: &Plan, wires: &Wires) -> Vec<Vec<Column>> {
    let column = |reader: &Reader, Extent { modulus, .. }: Extent| {
        let all = plan.circuit().withheld.iter().zip(&plan.declarations().reader_outputs);
        let own = all.filter(|(_, output)| output.readers.contains(&reader.name));
        let runs = own.flat_map(|(held, _)| held.runs()).filter(|run| run.1.modulus == modulus);
        let runs = runs.map(|(id, run)| wires[id].lend(modulus, 0..run.len, |it| it.to_column()));
        Column::concat(modulus, Vec::from_iter(runs).iter().map(Column::view))
    };
    let part =
        |part: &PartLayout| part.columns.iter().map(|it| column(&part.reader, *it)).collect();
    plan.parts().iter().map(part).collect()
}

#[cfg(test)]
tidewater_golden::pin!(format::<PartLayout>("evidence-part-layout"));
