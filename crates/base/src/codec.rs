//! The one binary encoding, for the wire, the disk and hashes.

use serde::{Deserialize, Serialize};

/// Encodes a value. Equal values give equal bytes.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types have no fallible serialiser")
}

/// The length of what [`encode`] gives. It copies nothing.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("our types have no fallible serialiser")
}

/// Decodes untrusted bytes, refusing any that are left over.
///
/// Memory use is linear in the input's length, so callers bound that.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    decode_prefix(bytes).and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// Decodes a value from the front of untrusted bytes, and returns the rest too.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).ok()
}

/// Serialises a byte array as hex in text formats, and as itself in binary ones.
pub mod hex_array {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    /// See the module.
    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &[u8; N],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { hex::serialize(bytes, to) } else { to.serialize_bytes(bytes) }
    }

    /// See the module.
    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        from: D,
    ) -> Result<[u8; N], D::Error> {
        let mut array = [0; N];
        if from.is_human_readable() {
            hex::decode_to_slice(String::deserialize(from)?, &mut array)
                .map_err(|_| D::Error::custom(format_args!("expected {} hex digits", 2 * N)))?;
            return Ok(array);
        }
        <&[u8]>::deserialize(from)?.try_into().map_err(D::Error::custom)
    }
}
