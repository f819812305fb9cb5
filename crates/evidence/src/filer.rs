//! What members tell filers, and how an outcome lists them.

use crate::{Outcome, Output, Statement, Status};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Digest;

/// A session with a register has opened. A filer deals for nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// The session's id in the ledger.
    pub id: u64,
    /// Names how the members' release deals and proves a filer's book.
    pub method: Digest,
}

/// What a place in the register has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The digest of its newest folded book, which covers the seat and its key.
    pub book: Digest,
    /// How many books it has had folded, that one included.
    pub count: u8,
    /// Whether that book is counted or out of range.
    pub status: Status,
}

/// A filer's receipt of releases 3 and 4, which had no revisions. The highest count stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filed {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal, which has the register.
    pub proposal: Digest,
    /// The filer's position in that register.
    pub position: u32,
    /// The filer's book.
    pub seat: Seat,
}

impl Statement for Opened {
    const DOMAIN: &'static str = "tidewater 1 opened session";
}

impl Statement for Filed {
    const DOMAIN: &'static str = "tidewater 1 filer's receipt";
}

/// The name of the last output of a job with filers. No program can declare it.
const SEATS: &str = "filers' seats";

impl Output {
    /// Whether this is the list of seats, and so none of the program's outputs.
    pub fn is_seats(&self) -> bool {
        self.name == SEATS
    }
}

impl Outcome {
    /// Lists the seats that have a book, after the program's outputs. The verdict then covers them,
    /// and the encoding of other outcomes stays as it is.
    pub fn list_seats(&mut self, seats: impl IntoIterator<Item = (u32, Seat)>) {
        let entries = |(position, seat): (u32, Seat)| {
            let (halves, _) = seat.book.0.as_chunks();
            let is_counted = seat.status == Status::Counted;
            let [first, second] = [halves[0], halves[1]].map(i128::from_le_bytes);
            [position.into(), seat.count.into(), is_counted.into(), first, second].map(Some)
        };
        let values = seats.into_iter().flat_map(entries).collect();
        let name = SEATS.into();
        self.outputs.push(Output { name, axes: Vec::new(), scale: 0, private: false, values });
    }

    /// Puts a reader's outputs after the program's others.
    pub fn add_outputs(&mut self, outputs: Vec<Output>) {
        let end = self.outputs.iter().take_while(|output| !output.is_seats()).count();
        self.outputs.splice(end..end, outputs);
    }

    /// What [`Outcome::list_seats`] listed, by position, if the job has filers.
    pub fn seats(&self) -> Option<BTreeMap<u32, Seat>> {
        let list = self.outputs.last().filter(|output| output.is_seats())?;
        let seat = |&[position, count, is_counted, first, second]: &[Option<i128>; 5]| {
            let book = [first?, second?].map(i128::to_le_bytes);
            let seat = Seat {
                book: Digest(book.as_flattened().try_into().ok()?),
                count: count?.try_into().ok()?,
                status: if is_counted? == 1 { Status::Counted } else { Status::OutOfRange },
            };
            Some((position?.try_into().ok()?, seat))
        };
        list.values.as_chunks().0.iter().map(seat).collect()
    }
}
