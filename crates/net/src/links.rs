//! The table of connections.
//!
//! A connection's state is large and mostly out of the cache, and few have anything to do at any
//! moment. So the table remembers which do, and the driver's loop touches no others.

use crate::link::Link;
use std::time::Instant;

/// Connections by QUIC's handle for them.
#[derive(Default)]
pub(crate) struct Links {
    links: Vec<Option<Box<Link>>>,
    /// Each connection's next timer, as of the last [`Self::settle`].
    timeouts: Vec<Option<Instant>>,
    /// The connections that were borrowed for writing or still have work, in ascending order.
    busy: Vec<usize>,
}

impl Links {
    pub fn insert(&mut self, id: usize, link: Link) {
        let len = self.links.len().max(id + 1);
        self.links.resize_with(len, || None);
        self.timeouts.resize(len, None);
        self.links[id] = Some(Box::new(link));
        // This marks it as busy.
        self.get_mut(id);
    }

    pub fn remove(&mut self, id: usize) -> Option<Box<Link>> {
        self.timeouts[id] = None;
        self.links[id].take()
    }

    pub fn get(&self, id: usize) -> Option<&Link> {
        self.links.get(id)?.as_deref()
    }

    /// Also marks the connection as busy.
    pub fn get_mut(&mut self, id: usize) -> Option<&mut Link> {
        let link = self.links.get_mut(id)?.as_deref_mut()?;
        if let Err(position) = self.busy.binary_search(&id) {
            self.busy.insert(position, id);
        }
        Some(link)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Link)> {
        self.links.iter().enumerate().filter_map(|(id, link)| Some((id, link.as_deref()?)))
    }

    /// Changes connections in a way that makes none busy.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.links.iter_mut().flatten().map(|link| &mut **link)
    }

    /// The handles of the connections that pass a test.
    pub fn find(&self, test: impl Fn(&Link) -> bool) -> Vec<usize> {
        self.iter().filter(|(_, link)| test(link)).map(|(id, _)| id).collect()
    }

    /// The same among the busy ones.
    pub fn find_busy(&self, test: impl Fn(&Link) -> bool) -> Vec<usize> {
        self.busy.iter().copied().filter(|&id| self.get(id).is_some_and(&test)).collect()
    }

    /// Lets QUIC act on the timers that are due.
    pub fn fire_timers(&mut self, now: Instant) {
        for id in 0..self.timeouts.len() {
            if self.timeouts[id].is_none_or(|timeout| timeout > now) {
                continue;
            }
            let Some(link) = self.get_mut(id) else { continue };
            link.connection.handle_timeout(now);
            link.needs_attention = true;
        }
    }

    /// Forgets the connections that have nothing left to do, and returns the earliest timer.
    pub fn settle(&mut self) -> Option<Instant> {
        self.busy.retain(|&id| {
            let Some(link) = &mut self.links[id] else { return false };
            self.timeouts[id] = link.deadline();
            link.needs_attention || link.chores.wanted || link.has_data()
        });
        self.timeouts.iter().flatten().min().copied()
    }
}
