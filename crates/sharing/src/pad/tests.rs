//! A reader's night on real dealings, and by rank that its part shows nothing to t members.

use super::*;
use crate::{
    dealing::deal,
    tests::{choose, has_full_rank, in_every_ring, mixed, open, random, seed, shared, top_digit},
};
use tidewater_algebra::ring::{self, Modulus};
use tidewater_base::Secrets;

in_every_ring!(cheats_are_named_and_change_nothing, a_coalition_learns_nothing);

/// What a dealer does to its stream, given the lot as it would be sealed if nobody cheated.
type Cheat<'a> = &'a dyn Fn(&mut [Column], &Sealed);

struct Night {
    members: Vec<Identity>,
    reader: Secrets,
    outputs: Vec<Column>,
}

impl Night {
    fn new(n: usize, columns: &[Extent]) -> Self {
        let reader = Secrets::from_seed(seed("reader"));
        Self { members: Identity::for_tests(n, 1), reader, outputs: random("outputs", columns) }
    }

    fn committee(&self) -> Committee {
        self.members[0].committee()
    }

    fn key(&self) -> PublicKey {
        self.reader.card("", "").exchange_key
    }

    /// Every member's shares of a lot. `alter` may change a dealer's stream.
    fn lot(
        &self,
        number: usize,
        dealers: PartySet,
        dealt: &[Extent],
        alter: impl Fn(Party, &mut [Column]),
    ) -> Vec<PadShares> {
        let (committee, roster) = (self.committee(), &self.members[0].roster);
        let dealings = Vec::from_iter(dealers.iter().map(|dealer| {
            let shape = Shape::plain(Digest(seed(number)), dealer, dealt.to_vec());
            let (seeded, seed) = (choose(dealer, committee.all(), committee.t()), seed(dealer));
            let mut stream = stream(roster, &shape, seeded, seed, self.key());
            alter(dealer, &mut stream);
            (deal(roster, &shape, seeded, seed, Some(stream)), shape)
        }));
        let shares = self.members.iter().map(|member| {
            let held = dealings.iter().map(|(dealing, shape)| {
                let delta = dealing.deltas.get(&member.me).cloned().unwrap_or_default();
                (shape.clone(), (dealing.header.clone(), delta))
            });
            PadShares::new(member, &Vec::from_iter(held))
        });
        shares.collect()
    }

    /// The part from a lot that is planned for everybody, and a second if that falls short.
    fn part(&self, dealers: PartySet, cheats: PartySet, cheat: Cheat) -> Part {
        let committee = self.committee();
        let mut wanted = needed(&ring::extents(&self.outputs));
        let mut lots = Vec::new();
        while !wanted.is_empty() {
            let dealt = dealt(committee, [committee.n, committee.quorum()][lots.len()], &wanted);
            let foreseen = self.lot(lots.len(), dealers, &dealt, |_, _| ()).remove(0).sealed;
            let alter = |dealer, stream: &mut [Column]| {
                cheats.contains(dealer).then(|| cheat(stream, &foreseen));
            };
            lots.push(self.lot(lots.len(), dealers, &dealt, alter));
            wanted = uncovered(committee.t(), dealers.len(), &dealt, &wanted);
        }
        let draft = |(member, outputs): (usize, _)| {
            let own = Vec::from_iter(lots.iter().map(|lot| &lot[member]));
            Draft::new(self.key(), b"layout".into(), outputs, &own)
        };
        let mut drafts =
            Vec::from_iter(shared(committee, &self.outputs).into_iter().enumerate().map(draft));
        let shares = drafts.iter_mut().map(|it| it.columns().map(|it| it.clone()).collect());
        let values = open(committee, &Vec::from_iter(shares));
        drafts[0].columns().zip(values).for_each(|(share, value)| *share = value);
        Part::decode(&drafts.remove(0).finish().encode()).unwrap()
    }

    fn assert_exact(&self, part: &Part, cheats: PartySet) {
        let reading = part.read(&part.stream_keys(&self.reader)).unwrap();
        assert!(reading.columns == self.outputs);
        assert_eq!(reading.cheats, cheats);
    }
}

fn junk(stream: &mut [Column], _: &Sealed) {
    stream.clone_from_slice(&random(stream[0].as_bytes(), &ring::extents(&*stream)));
}

fn add_to(column: &mut Column, at: usize) {
    column.set(at, column.get(at) + top_digit(column.modulus()));
}

/// Changes a secret, and mends the tags for the weights of the honest lot.
fn forge(stream: &mut [Column], foreseen: &Sealed) {
    let (tag, column) = (foreseen.tagger(0), &mut stream[0]);
    let (len, mut error) = (column.len(), tag(column));
    add_to(column, 0);
    error.sub(&tag(column));
    column.part_mut(len - TAGS..len).add(&error);
}

fn cheats_are_named_and_change_nothing(modulus: Modulus) {
    let in_a_secret: Cheat = &|stream, _| add_to(stream.last_mut().unwrap(), 0);
    let in_a_blinding: Cheat = &|stream, lot| add_to(&mut stream[0], lot.dealt[0].len - 1);
    for n in [4, 6, 7] {
        let night = Night::new(n, &mixed(modulus, 9));
        let committee = night.committee();
        for count in [committee.quorum(), n] {
            let dealers = choose("dealers", committee.all(), count);
            let cheats = choose("cheats", dealers, committee.t());
            for cheat in [&junk, in_a_secret, in_a_blinding, &forge] {
                night.assert_exact(&night.part(dealers, cheats, cheat), cheats);
            }
        }
    }
}

#[test]
fn every_set_of_up_to_t_cheats_among_ten_is_borne() {
    let night = Night::new(10, &[Extent { modulus: Modulus::ring(4), len: 7 }]);
    let sets = (0..1u32 << 10).into_par_iter().filter(|set| set.count_ones() <= 3);
    sets.for_each(|set| {
        let cheats = (0..10).filter(|party| set >> party & 1 == 1).collect();
        night.assert_exact(&night.part(night.committee().all(), cheats, &junk), cheats);
    });
}

#[test]
fn other_keys_and_one_cheat_more_read_nothing() {
    let night = Night::new(7, &mixed(Modulus::ring(3), 9));
    let all = night.committee().all();
    let part = night.part(all, PartySet::default(), &junk);
    let keys = part.stream_keys(&night.reader);
    let of_a_member = part.stream_keys(&night.members[0].secrets);
    for keys in [&of_a_member, &keys[1..], &[&keys[..], &keys[..1]].concat()] {
        assert!(part.read(keys).is_none());
    }
    assert!(night.part(all, (0..3).collect(), &junk).read(&keys).is_none());
}

/// The coalition's own streams are zeros, and so are the outputs. Then all that is opened must be
/// uniform, but for its own tags. Its shares of each honest stream are independent of that stream.
fn is_hidden(night: &Night, dealers: usize, known: PartySet, reopened: Option<usize>) -> bool {
    let committee = night.committee();
    let one_row = ring::extents(&night.outputs).into_iter().map(|it| Extent { len: 1, ..it });
    let dealt = dealt(committee, dealers, &Vec::from_iter(one_row));
    let sealed = night.lot(0, (0..dealers).collect(), &dealt, |_, _| ()).remove(0).sealed;
    has_full_rank(|sample| {
        let stream = |dealer| match known.contains(dealer) {
            true => dealt.iter().map(|it| it.zeros()).collect(),
            false => expand(Digest(seed((sample, dealer))), &dealt),
        };
        let mut streams = Vec::from_iter((0..dealers).map(stream));
        let PadShares { mut sealed, pad, mut aids } =
            PadShares::of_streams(sealed.clone(), &streams);
        let of_others = Vec::from_iter((0..dealers * TAGS).filter(|at| !known.contains(at / TAGS)));
        aids.iter_mut().skip(1).step_by(2).for_each(|tags| *tags = tags.gather(&of_others));
        if let Some(convict) = reopened {
            (_, _) = (streams.remove(convict), sealed.dealers.remove(convict));
            aids.push(PadShares::of_streams(sealed, &streams).aids.remove(0));
        }
        [pad, aids].concat()
    })
}

fn a_coalition_learns_nothing(modulus: Modulus) {
    for n in [4, 6, 7] {
        let night = Night::new(n, &needed(&mixed(modulus, 2)));
        let committee = night.committee();
        for dealers in [committee.quorum(), n] {
            let known = |count| choose((n, dealers), (0..dealers).collect(), count);
            assert!(is_hidden(&night, dealers, known(committee.t()), None));
            // This is why a pad lot is never burnt: one honest dealer's confession is too much.
            assert!(!is_hidden(&night, dealers, known(committee.t() + 1), None));
        }
        // And why its dealers never change.
        assert!(!is_hidden(&night, n, (0..committee.t()).collect(), Some(0)));
    }
}

#[test]
fn a_stream_serves_one_reader_one_lot_and_one_dealer() {
    let night = Night::new(4, &[Extent { modulus: Modulus::ring(2), len: 4 }]);
    let (roster, other) =
        (&night.members[0].roster, night.members[1].roster.cards()[1].exchange_key);
    let cases = [(0, 0, night.key()), (1, 0, night.key()), (0, 1, night.key()), (0, 0, other)];
    assert!(has_full_rank(|sample| {
        let streams = cases.map(|(lot, dealer, reader)| {
            let shape = Shape::plain(Digest(seed(lot)), dealer, ring::extents(&night.outputs));
            stream(roster, &shape, (2..3).collect(), seed(sample), reader)
        });
        streams.concat()
    }));
}

const FROZEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen/part.bin");

fn frozen_night() -> (Night, PartySet) {
    let outputs = [(4, &[12_345, -1, 0, 1 << 60][..]), (1, &[1, 0]), (4, &[-7])];
    let outputs = outputs.map(|(digits, values)| Column::from_i128s(Modulus::ring(digits), values));
    (Night { outputs: outputs.into(), ..Night::new(7, &[]) }, [1, 4].into_iter().collect())
}

#[test]
fn a_part_of_the_first_release_with_readers_is_still_read() {
    let (night, cheats) = frozen_night();
    night.assert_exact(&Part::decode(&std::fs::read(FROZEN).unwrap()).unwrap(), cheats);
}

#[test]
fn no_edit_of_a_part_makes_its_reader_panic() {
    let (night, bytes) = (frozen_night().0, std::fs::read(FROZEN).unwrap());
    let keys = Part::decode(&bytes).unwrap().stream_keys(&night.reader);
    for (at, byte) in (0..bytes.len()).flat_map(|at| [0, 1, 9, 127, 255].map(|it| (at, it))) {
        let mut edited = bytes.clone();
        edited[at] = byte;
        Part::decode(&edited).map(|part| part.read(&keys));
        assert!(Part::decode(&bytes[..at]).is_none());
    }
}
