//! The headers of open sessions' dealings, which every release from the second on shelves alike.

use tidewater_base::{Disk, PartySet, Raw, Roster, Table, codec};

/// By session, by the shelf's name, and by number.
const SHELVES: Table<((u64, String), u64), Raw> = Table::public("blobs", 1);

/// Whether an engine may have acked a book of a session that has no result. It saves a header before it
/// acks. A header begins with its seeded set, which has t members for a book, and one more for stock.
pub fn holds_books(engine: &mut dyn Disk, roster: &Roster) -> bool {
    let mut headers = SHELVES.keys(engine).into_iter().filter(|((_, shelf), _)| shelf == "header");
    headers.any(|key| {
        let header = SHELVES.get_bytes(engine, &key).unwrap_or_default();
        let seeded = codec::decode_prefix::<PartySet>(&header);
        seeded.is_none_or(|(seeded, _)| seeded.len() != roster.committee().t() + 1)
    })
}
