//! How a block's lags are encoded. Most are 1 and nearly all others 2 or 0, so a unary code takes
//! under two bits for each, where a byte for each would be the largest part of an empty block.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer, de::Error};
use tidewater_base::MAX_PARTIES;

/// The lags with the shortest codes. Every other lag is its own rank.
const COMMONEST: [u8; 3] = [1, 2, 0];

/// Each lag becomes as many zeros as its rank, and then a one.
pub fn serialize<S: Serializer>(lags: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    let rank = |lag: u8| COMMONEST.iter().position(|common| *common == lag).unwrap_or(lag.into());
    let (mut packed, mut byte, mut used) = (Vec::with_capacity(lags.len() / 2), 0u8, 0);
    for lag in lags {
        used += rank(*lag);
        while used >= 8 {
            packed.push(std::mem::take(&mut byte));
            used -= 8;
        }
        byte |= 1 << used;
        used += 1;
    }
    packed.extend((used > 0).then_some(byte));
    serializer.serialize_bytes(&packed)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let packed = Bytes::deserialize(deserializer)?;
    let mut lags = Vec::with_capacity(MAX_PARTIES.min(8 * packed.len()));
    let mut rank = 0u8;
    for is_end in packed.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1)) {
        if !is_end {
            rank = rank.saturating_add(1);
        } else if lags.len() < MAX_PARTIES {
            lags.push(*COMMONEST.get(usize::from(rank)).unwrap_or(&rank));
            rank = 0;
        } else {
            return Err(D::Error::custom("more lags than parties"));
        }
    }
    Ok(lags.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Serialize;
    use tidewater_base::codec;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Lags(#[serde(with = "super")] Bytes);

    #[test]
    fn any_lags_read_back_and_the_usual_ones_are_short() {
        let usual = Lags([vec![1; 67], vec![2; 33]].concat().into());
        assert_eq!(codec::encode(&usual).len(), 18);
        for lags in [usual, Lags((0..=255).collect()), Lags(Bytes::new())] {
            assert_eq!(codec::decode(&codec::encode(&lags)), Some(lags));
        }
        let too_many = Lags(vec![1; MAX_PARTIES + 1].into());
        assert_eq!(codec::decode::<Lags>(&codec::encode(&too_many)), None);
    }
}
