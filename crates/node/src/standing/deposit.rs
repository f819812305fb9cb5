//! An order apart from its long tables, which members keep as a [deposit](tidewater_protocol::series::Deposits).

use super::Standing;
use crate::api::{Code, Problem};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::Digest;
use tidewater_program::Job;
use tidewater_protocol::{
    MAX_DEPOSITED,
    series::{Deposits, Document, StandingTerms, split},
};

impl Standing {
    /// The digest of its deposit, if it has one.
    pub fn deposit(&self) -> Option<Digest> {
        self.named.deposit().filter(|_| self.deposit_len.is_some())
    }

    /// Refuses tables for which the bank's other orders leave no room.
    pub fn check_room(&self, deposits: &Deposits, bank: &str) -> Result<(), Problem> {
        let room = deposits.room(bank, &self.timetable.prefix);
        let Some(len) = self.deposit_len.filter(|len| *len > room) else { return Ok(()) };
        let (needed, left, most) = (len.div_ceil(1 << 20), room >> 20, MAX_DEPOSITED >> 20);
        let cause = format!(
            "the order's tables take {needed} MiB, and this bank's other orders leave {left} of the \
             {most} that members keep for it; clear one of those"
        );
        Err(Problem::new(Code::Conflict, cause))
    }

    /// The document that has its tables, if any has.
    pub fn document_of_tables(&self) -> Document {
        self.tables().unwrap_or_else(|| Document::of(&self.terms()))
    }

    /// The same order, in which each table that its deposit has is empty.
    pub fn bare(&self) -> Self {
        fn without<T: Clone + PartialEq>(own: &Tables<T>, deposited: &Tables<T>) -> Tables<T> {
            let rest = |name, table: &Vec<T>| match deposited.get(name) == Some(table) {
                true => Vec::new(),
                false => table.clone(),
            };
            own.iter().map(|(name, table)| (name.clone(), rest(name, table))).collect()
        }
        let own = &self.job;
        let deposited = if self.gives_tables { split(own).1.into() } else { own.clone() };
        let job = Job {
            source: own.source.clone(),
            axes: without(&own.axes, &deposited.axes),
            maps: without(&own.maps, &deposited.maps),
            params: without(&own.params, &deposited.params),
        };
        Self { job: job.into(), ..self.clone() }
    }

    /// A [bare](Self::bare) order with its tables again. It has yet to be hashed.
    pub fn with_deposit(mut self, deposit: &Document) -> Result<Self, String> {
        fn fill<T>(own: &mut Tables<T>, mut deposited: Tables<T>) {
            for (name, table) in own.iter_mut().filter(|(_, table)| table.is_empty()) {
                *table = deposited.remove(name).unwrap_or_default();
            }
        }
        let deposited = match self.gives_tables {
            true => deposit.tables()?,
            false => Arc::unwrap_or_clone(deposit.read::<StandingTerms>()?.job),
        };
        let job = Arc::make_mut(&mut self.job);
        fill(&mut job.axes, deposited.axes);
        fill(&mut job.maps, deposited.maps);
        fill(&mut job.params, deposited.params);
        Ok(self)
    }
}

type Tables<T> = BTreeMap<String, Vec<T>>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_beyond_the_banks_room_are_refused() {
        let timetable = r#"{"prefix": "night", "cutoff": "18:00 UTC"}"#;
        let timetable = serde_json::from_str(timetable).unwrap();
        let order = Standing::stored(timetable, Arc::default(), false).unwrap();
        let check = |len| {
            Standing { deposit_len: Some(len), ..order.clone() }
                .check_room(&Deposits::default(), "alder")
        };
        assert!(check(MAX_DEPOSITED).is_ok());
        assert!(check(MAX_DEPOSITED + 1).unwrap_err().message.contains("1025 MiB"));
    }
}
