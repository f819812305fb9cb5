//! Judges a witness: exactly, and by the proof that four parties would check.

use std::sync::LazyLock;
use tidewater_algebra::proof::Sizes;
use tidewater_algebra::ring::{Extent, Modulus};
use tidewater_algebra::statement::{Statement, Witness};
use tidewater_base::{Digest, Identity};
use tidewater_sharing::dealing::{Dealing, Key, Mixer, Shape, prove};

static PARTIES: LazyLock<Vec<Identity>> = LazyLock::new(|| Identity::for_tests(4, 1));

/// Whether this prime has a code. The tiny ones of tests have none.
pub fn has_code(base: Modulus) -> bool {
    [Modulus::ring(1), Modulus::F61].contains(&base)
}

/// The first party's dealing. The second is seeded.
pub fn deal(
    statement: &dyn Statement,
    shared: Vec<Extent>,
    witness: &mut dyn Witness,
) -> (Shape, Dealing) {
    let proof = Some(Sizes::new(PARTIES.len(), statement.committed(), &shared));
    let shape = Shape { proof, ..Shape::plain(Digest::default(), 0, shared) };
    let dealing = prove(&PARTIES[0].roster, &shape, (1..2).collect(), [3; 32], statement, witness);
    (shape, dealing)
}

/// Whether that gets acks. Among so few parties each one's check is sound by itself, so a seeded one and
/// another must agree.
pub fn is_acked(statement: &dyn Statement, shared: Vec<Extent>, witness: &mut dyn Witness) -> bool {
    let committee = PARTIES[0].committee();
    let (shape, dealing) = deal(statement, shared, witness);
    let header = &dealing.header;
    let mixer = Mixer::new(&shape, committee, header, &dealing.answers).unwrap();
    let [one, other] = [1, 2].map(|party| {
        let key = Key::own(&PARTIES[party], &shape, header);
        let delta = dealing.deltas.get(&party).cloned().unwrap_or_default();
        assert!(key.verifies(committee, &shape, header, &delta));
        let slip = mixer.slip(party, &dealing.columns[party]).unwrap();
        key.accepts(committee, &shape, header, statement, &slip)
    });
    assert_eq!(one, other);
    one
}
