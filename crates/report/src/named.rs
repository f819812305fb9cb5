//! Amounts by name, in a form that is quick to decode.

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{SeqAccess, Visitor},
};
use std::fmt;

/// Amounts by name, encoded as a list that is sorted by name. A book may have millions, and every request for a report
/// reads it, so the names share one string.
#[derive(Default)]
pub(crate) struct Named {
    text: String,
    /// Where each name starts and ends in that.
    names: Vec<(usize, usize)>,
    amounts: Vec<i128>,
}

impl Named {
    /// A copy with these amounts and some more. A name that is here keeps its amount.
    pub fn with<'a>(&self, more: impl IntoIterator<Item = (&'a str, i128)>) -> Self {
        let mut all = Vec::from_iter(self.iter());
        more.into_iter().for_each(|one| all.push(one));
        all.sort_by_key(|(name, _)| *name);
        all.dedup_by_key(|(name, _)| *name);
        let mut named = Self::default();
        all.into_iter().for_each(|one| named.push(one));
        named
    }

    pub fn get(&self, name: &str) -> Option<i128> {
        let text = self.text.as_bytes();
        let at = self.names.binary_search_by(|&(start, end)| text[start..end].cmp(name.as_bytes()));
        Some(self.amounts[at.ok()?])
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, i128)> {
        let names = self.names.iter().map(|&(start, end)| &self.text[start..end]);
        names.zip(self.amounts.iter().copied())
    }

    fn push(&mut self, (name, amount): (&str, i128)) {
        self.names.push((self.text.len(), self.text.len() + name.len()));
        self.text += name;
        self.amounts.push(amount);
    }
}

impl Serialize for Named {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Named {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Named {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of names with amounts")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(one) = list.next_element()? {
            self.push(one);
        }
        Ok(self)
    }
}
