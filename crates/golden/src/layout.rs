//! Finds a type's layout by watching what its decoder asks for.
//!
//! Each probe leads the decoder down one path, and stops it at the part there. Parts that come
//! earlier in a tuple must be made up on the way, and a decoder may refuse what it is given, so the
//! probe tries other lengths and numbers until it gets past.

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Error as _, IntoDeserializer, Visitor, value::Error,
};
use std::{any::type_name, cell::RefCell, collections::BTreeSet};

/// The lengths of the byte arrays that decoders insist on.
const LENGTHS: [usize; 7] = [32, 64, 48, 96, 192, 8, 0];
const MOST_TRIES: usize = 100_000;

/// One part of a layout.
struct Part {
    label: String,
    /// Tells a named type from others of the same name.
    identity: Option<&'static str>,
    children: Vec<String>,
}

/// The layout as indented lines. A named type is spelt out only where it first occurs.
pub fn of<T: DeserializeOwned>() -> String {
    let mut text = String::new();
    describe::<T>("", &mut Vec::new(), &mut BTreeSet::new(), &mut text);
    text
}

fn describe<T: DeserializeOwned>(
    name: &str,
    path: &mut Vec<usize>,
    seen: &mut BTreeSet<&str>,
    text: &mut String,
) {
    let Part { label, identity, children } = probe::<T>(path);
    let line = [name, &label].join(if name.is_empty() || label.is_empty() { "" } else { ": " });
    *text += &format!("{}{line}\n", "  ".repeat(path.len()));
    if identity.is_none_or(|identity| seen.insert(identity)) {
        for (at, name) in children.iter().enumerate() {
            path.push(at);
            describe::<T>(name, path, seen, text);
            path.pop();
        }
    }
}

fn probe<T: DeserializeOwned>(path: &[usize]) -> Part {
    let state = RefCell::new(State::default());
    for _ in 0..MOST_TRIES {
        drop(T::deserialize(Walk { path: Some(path), state: &state }));
        let mut state = state.borrow_mut();
        if let Some(part) = state.found.take() {
            return part;
        }
        // The refusal most likely concerns what was made up last.
        let made = std::mem::take(&mut state.made);
        let Some(at) = made.iter().rposition(|(choice, count)| choice + 1 < *count) else { break };
        state.planned =
            made[..at].iter().map(|(choice, _)| *choice).chain([made[at].0 + 1]).collect();
    }
    panic!("nothing that was made up gets {}'s decoder to its part {path:?}", type_name::<T>())
}

#[derive(Default)]
struct State {
    found: Option<Part>,
    planned: Vec<usize>,
    /// Each choice of this try, with the number of its options.
    made: Vec<(usize, usize)>,
}

/// Leads to the end of `path`. Without one, it makes a value up.
#[derive(Clone, Copy)]
struct Walk<'a> {
    path: Option<&'a [usize]>,
    state: &'a RefCell<State>,
}

impl Walk<'_> {
    /// Stops the decoder if this is the part sought.
    fn reach(
        self,
        label: &str,
        identity: Option<&'static str>,
        children: &[&str],
    ) -> Result<(), Error> {
        if self.path.is_none_or(|path| !path.is_empty()) {
            return Ok(());
        }
        let children = children.iter().map(ToString::to_string).collect();
        self.state.borrow_mut().found = Some(Part { label: label.into(), identity, children });
        Err(Error::custom("found"))
    }

    /// The child that the path leads through.
    fn next(self) -> Option<usize> {
        self.path?.first().copied()
    }

    fn child(self, at: usize) -> Self {
        Self { path: self.path.and_then(|path| path.strip_prefix(&[at])), ..self }
    }

    fn choose(self, count: usize) -> usize {
        let mut state = self.state.borrow_mut();
        let choice = state.planned.get(state.made.len()).copied().unwrap_or(0);
        state.made.push((choice, count));
        choice
    }

    fn fields<'de, V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        match self.next() {
            // By name, so that the fields before it need not be made up.
            Some(at) => visitor.visit_map(Field(names[at], self.child(at))),
            None => visitor.visit_seq(Items(self, 0..names.len())),
        }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $kind:ty;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.reach(stringify!($kind), None, &[])?;
            visitor.$visit([1u8, 0][self.choose(2)] as $kind)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Walk<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8; deserialize_u16 visit_u16 u16; deserialize_u32 visit_u32 u32;
        deserialize_u64 visit_u64 u64; deserialize_u128 visit_u128 u128;
        deserialize_i8 visit_i8 i8; deserialize_i16 visit_i16 i16; deserialize_i32 visit_i32 i32;
        deserialize_i64 visit_i64 i64; deserialize_i128 visit_i128 i128;
        deserialize_f32 visit_f32 f32; deserialize_f64 visit_f64 f64;
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("{} needs an encoding that describes itself", type_name::<V::Value>())
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("bool", None, &[]).and_then(|()| visitor.visit_bool(false))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("text", None, &[]).and_then(|()| visitor.visit_borrowed_str(""))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("bytes", None, &[])?;
        visitor.visit_borrowed_bytes(&(&[0; 192])[..LENGTHS[self.choose(LENGTHS.len())]])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("optional", None, &[""])?;
        if self.path.is_some() { visitor.visit_some(self.child(0)) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("nothing", None, &[]).and_then(|()| visitor.visit_unit())
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("list", None, &[""])?;
        visitor.visit_seq(Items(self, 0..if self.path.is_some() { 1 } else { self.choose(2) }))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        match type_name::<V::Value>().starts_with('[') {
            true => self.reach(&format!("array of {len}"), None, &[""])?,
            false => self.reach("tuple", None, &vec![""; len])?,
        }
        visitor.visit_seq(Items(self, 0..len))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.reach("map", None, &["key", "value"])?;
        visitor.visit_map(Items(self, 0..if self.path.is_some() { 2 } else { 0 }))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.reach(name, Some(type_name::<V::Value>()), fields)?;
        self.fields(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.reach(&format!("{name}, one of"), Some(type_name::<V::Value>()), variants)?;
        let at = self.next().unwrap_or_else(|| self.choose(variants.len()));
        visitor.visit_enum(Variant(at as u32, self.child(at)))
    }
}

/// The children of a list or a tuple, or the keys and values of a map in turn.
struct Items<'a>(Walk<'a>, std::ops::Range<usize>);

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.1.next().map(|at| seed.deserialize(self.0.child(at))).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0.child(self.1.next().unwrap_or_default()))
    }
}

/// The one field of a struct that the path leads through.
struct Field<'a>(&'static str, Walk<'a>);

impl<'de> de::MapAccess<'de> for Field<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        seed.deserialize(self.0.into_deserializer()).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.1)
    }
}

struct Variant<'a>(u32, Walk<'a>);

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Walk<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Walk<'a>), Error> {
        seed.deserialize(self.0.into_deserializer()).map(|variant| (variant, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for Walk<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.reach("", None, &[])
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.reach("", None, fields).and_then(|()| self.fields(fields, visitor))
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use std::collections::BTreeMap;
    use tidewater_base::Signature;

    #[derive(Deserialize)]
    #[expect(dead_code, reason = "only its decoder is looked at")]
    enum Note {
        Empty,
        Signed(Signature, Option<Box<Note>>),
        Counts { first: BTreeMap<String, i128>, second: Vec<[u8; 2]> },
    }

    #[test]
    fn a_layout_has_every_variant_and_field_in_order() {
        let expected = "Note, one of
  Empty
  Signed: tuple
    bytes
    optional
      Note, one of
  Counts
    first: map
      key: text
      value: i128
    second: list
      array of 2
        u8
";
        assert_eq!(super::of::<Note>(), expected);
    }
}
