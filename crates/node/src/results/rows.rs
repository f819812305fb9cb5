//! Finds, counts and sorts a report's rows.
//!
//! A report saves only the lines of what is or was in breach. The *quiet* lines, of all other groups and cells, are
//! made from the result one by one, so a page of a million groups takes no more memory than a page of ten.

use super::{load, member::WholeReport};
use crate::{api::*, hub::Hub};
use std::{
    cmp::{Ordering, Reverse},
    collections::{HashMap, HashSet},
};
use tidewater_report::{Line, Night};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// The order of a trend's rows, by level and label.
pub(super) type TrendOrder = HashMap<(Level, String), usize>;

impl WholeReport {
    /// The saved lines.
    pub(super) fn lines(&self) -> &[Line] {
        &self.kept.comparison.lines
    }

    pub(super) fn has_group(&self, hub: &Hub, group: &str) -> Result<bool, Problem> {
        let is_listed = |night: &Night| night.labels(Level::Group).iter().any(|own| own == group);
        Ok(self.lines().iter().any(|line| line.group == group)
            || self.with_night(hub, is_listed)?)
    }

    /// The first `count` of the lines that match, in order, and how many match.
    pub(super) fn select(
        &self,
        hub: &Hub,
        wanted: &Selection,
        count: usize,
    ) -> Result<(Vec<Line>, usize), Problem> {
        let (filter, mut first) = (Filter::new(wanted), First::new(wanted.sort, count));
        let saved = self.lines().iter().filter(|line| filter.takes(line));
        saved.for_each(|line| first.offer(line.clone()));
        let mut levels = Vec::new();
        levels.extend(filter.shows_quiet(Level::Group).then_some(Level::Group));
        levels.extend(self.lists_cells(&filter).then_some(Level::Cell));
        if !levels.is_empty() {
            self.with_night(hub, |night| {
                for level in levels {
                    let is_wanted = |at| self.takes_quiet(&filter, night, level, at);
                    let lines = self.quiet_lines(night, level, is_wanted);
                    lines.filter(|line| filter.takes(line)).for_each(|line| first.offer(line));
                }
            })?;
        }
        Ok(first.finish())
    }

    /// Whether cells within their limits get rows: those that a search finds, or the bank's own in a group.
    fn lists_cells(&self, filter: &Filter) -> bool {
        match filter.group {
            Some(_) => self.shows_book,
            None => filter.shows_quiet(Level::Cell) && !filter.search.is_empty(),
        }
    }

    /// Whether a quiet line may match, as far as that shows before it is made.
    fn takes_quiet(&self, filter: &Filter, night: &Night, level: Level, at: usize) -> bool {
        let label = &night.labels(level)[at];
        match (filter.group, level) {
            (None, _) => filter.search.finds(label),
            (Some(group), Level::Group) => label == group,
            (Some(group), Level::Cell) => {
                night.group_at(at) == group
                    && self.own.positions.get(level, label).is_some_and(|own| own != 0)
            }
        }
    }

    /// The lines of those places that this night has, in their order.
    pub(super) fn lines_at(&self, hub: &Hub, places: &TrendOrder) -> Result<Vec<Line>, Problem> {
        let places = places.iter().map(|((level, label), place)| ((*level, &**label), *place));
        let places = HashMap::<_, _>::from_iter(places);
        let place = |line: &Line| places.get(&(line.level(), line.label())).copied();
        let mut lines =
            Vec::from_iter(self.lines().iter().filter(|it| place(it).is_some()).cloned());
        if lines.len() < places.len() {
            self.with_night(hub, |night| {
                for level in [Level::Group, Level::Cell] {
                    let labels = night.labels(level);
                    let is_wanted = |at: usize| places.contains_key(&(level, &*labels[at]));
                    lines.extend(self.quiet_lines(night, level, is_wanted));
                }
            })?;
        }
        lines.sort_by_cached_key(place);
        Ok(lines)
    }

    /// What else has a search's text. That tells a cell that is within its limit from a slip of the keyboard.
    pub(super) fn elsewhere(
        &self,
        hub: &Hub,
        wanted: &Selection,
    ) -> Result<Option<Elsewhere>, Problem> {
        let filter = Filter::new(wanted);
        if filter.search.is_empty() || !self.brief.is_clearing {
            return Ok(None);
        }
        let found = self.lines().iter().filter(|line| filter.search.finds_line(line));
        let saved = found.filter(|line| !filter.takes(line)).count();
        let [groups, cells] = self.with_night(hub, |night| {
            [Level::Group, Level::Cell].map(|level| {
                let are_listed = filter.shows_quiet(level)
                    && (level == Level::Group || self.lists_cells(&filter));
                if are_listed && filter.group.is_none() {
                    return 0;
                }
                let is_other = |at: usize| {
                    filter.search.finds(&night.labels(level)[at])
                        && !(are_listed && self.takes_quiet(&filter, night, level, at))
                        && !(level == Level::Cell && night.is_suppressed(level, at))
                };
                self.quiet(night, level, is_other).count()
            })
        })?;
        Ok(Some(Elsewhere {
            other_rows: (saved + groups) as u64,
            cells_within_limit: cells as u64,
        }))
    }

    /// A result that is no clearing night gives the default.
    fn with_night<T: Default>(
        &self,
        hub: &Hub,
        work: impl FnOnce(&Night) -> T,
    ) -> Result<T, Problem> {
        if !self.brief.is_clearing {
            return Ok(T::default());
        }
        Ok(load(hub, &self.summary)?.night().as_ref().map(work).unwrap_or_default())
    }

    /// The wanted places of the groups or cells that have no saved line.
    fn quiet(
        &self,
        night: &Night,
        level: Level,
        is_wanted: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = usize> {
        let saved = self.lines().iter().filter(|line| line.level() == level);
        let (saved, labels) =
            (HashSet::<_>::from_iter(saved.map(Line::label)), night.labels(level));
        (0..labels.len()).filter(move |at| is_wanted(*at) && !saved.contains(&*labels[*at]))
    }

    /// Lines for the wanted groups or cells that have no saved one.
    fn quiet_lines(
        &self,
        night: &Night,
        level: Level,
        is_wanted: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = Line> {
        let shows_own = level == Level::Group || self.shows_book;
        let mut own = self.own.positions.finder(level);
        self.quiet(night, level, is_wanted).map(move |at| {
            let is_unknown = level == Level::Cell && night.is_suppressed(level, at);
            Line {
                change: is_unknown.then_some(Change::Unconfirmed),
                own: shows_own.then(|| own(&night.labels(level)[at])).flatten(),
                ..night.line(level, at)
            }
        })
    }
}

/// Which lines a selection takes.
struct Filter<'a> {
    show: Show,
    group: Option<&'a String>,
    search: Search,
}

impl<'a> Filter<'a> {
    fn new(wanted: &'a Selection) -> Self {
        let search = Search(plain(wanted.search.as_deref().unwrap_or_default().trim()));
        Self { show: wanted.shown(), group: wanted.group.as_ref(), search }
    }

    fn takes(&self, line: &Line) -> bool {
        let is_shown = match self.show {
            Show::Breaches => line.breach || line.change.is_some(),
            Show::Current => line.breach,
            Show::Own => (line.breach || line.change.is_some()) && is_own(line),
            Show::Changes => line.change.is_some_and(|change| change != Change::Continuing),
            Show::Groups | Show::All => self.shows_quiet(line.level()),
        };
        is_shown
            && self.group.is_none_or(|group| *group == line.group)
            && self.search.finds_line(line)
    }

    /// Whether it shows a line with no breach and no change.
    fn shows_quiet(&self, level: Level) -> bool {
        self.show == Show::All || self.show == Show::Groups && level == Level::Group
    }
}

pub(super) fn is_own(line: &Line) -> bool {
    line.own.is_some_and(|own| own != 0)
}

/// The text to look for, in lower case and without accents.
struct Search(String);

impl Search {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn finds(&self, label: &str) -> bool {
        let Some((first, rest)) = self.0.as_bytes().split_first() else { return true };
        if !label.is_ascii() {
            return plain(label).contains(&self.0);
        }
        let is_it = |own: &[u8]| {
            own[0].to_ascii_lowercase() == *first && own[1..].eq_ignore_ascii_case(rest)
        };
        label.as_bytes().windows(self.0.len()).any(is_it)
    }

    fn finds_line(&self, line: &Line) -> bool {
        line.cell.iter().chain([&line.group]).any(|label| self.finds(label))
    }
}

/// A name as it is typed on any keyboard. Unicode does not take the stroke off these letters, or part the joined ones.
fn plain(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for letter in text.to_lowercase().nfd().filter(|letter| !is_combining_mark(*letter)) {
        match letter {
            'ø' => plain.push('o'),
            'ł' => plain.push('l'),
            'ı' => plain.push('i'),
            'đ' | 'ð' => plain.push('d'),
            'ß' => plain.push_str("ss"),
            'æ' => plain.push_str("ae"),
            'œ' => plain.push_str("oe"),
            'þ' => plain.push_str("th"),
            _ => plain.push(letter),
        }
    }
    plain
}

/// Orders names as a list of firms does, whatever their case and accents.
fn by_name(a: &str, b: &str) -> Ordering {
    let lower = |byte: u8| byte.to_ascii_lowercase();
    match a.is_ascii() && b.is_ascii() {
        true => a.bytes().map(lower).cmp(b.bytes().map(lower)),
        false => plain(a).cmp(&plain(b)),
    }
    .then_with(|| a.cmp(b))
}

/// The first so many of the lines that it is offered. Those that sort alike stay in the order in which they came.
struct First {
    sort: Option<Sort>,
    count: usize,
    offered: usize,
    lines: Vec<Line>,
    /// The last of the first, once there have been more.
    last: Option<Line>,
}

impl First {
    fn new(sort: Option<Sort>, count: usize) -> Self {
        Self { sort, count, offered: 0, lines: Vec::new(), last: None }
    }

    fn offer(&mut self, line: Line) {
        self.offered += 1;
        if self.last.as_ref().is_none_or(|last| order(self.sort, &line, last).is_lt()) {
            self.lines.push(line);
        }
        if self.lines.len() / 2 > self.count {
            self.settle();
            self.last = self.lines.last().cloned();
        }
    }

    fn settle(&mut self) {
        self.lines.sort_by(|a, b| order(self.sort, a, b));
        self.lines.truncate(self.count);
    }

    fn finish(mut self) -> (Vec<Line>, usize) {
        self.settle();
        (self.lines, self.offered)
    }
}

fn order(sort: Option<Sort>, a: &Line, b: &Line) -> Ordering {
    let by_size = |of: fn(&Line) -> Option<i128>| {
        let size = |line| Reverse(of(line).map(i128::unsigned_abs));
        size(a).cmp(&size(b))
    };
    let chosen = match sort {
        None => Ordering::Equal,
        Some(Sort::Name) => by_name(&a.group, &b.group).then_with(|| {
            let [a, b] = [a, b].map(|line| line.cell.as_deref().unwrap_or_default());
            by_name(a, b)
        }),
        Some(Sort::Limit) => b.limit.cmp(&a.limit),
        Some(Sort::Own) => by_size(|line| line.own),
        Some(Sort::Use) => by_size(Line::limit_use),
        Some(Sort::Net) => by_size(|line| line.net.ok()),
    };
    chosen.then_with(|| a.rank().cmp(&b.rank()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_lines_are_those_of_a_whole_sort_and_few_others_are_held() {
        let line = |at: i128| Line {
            group: format!("g{}", at * 7919 % 1000),
            cell: None,
            breach: at % 13 == 0,
            concentrated: None,
            change: None,
            limit: Some(at * 31 % 17),
            own: (at % 5 > 0).then_some(at * 37 % 11 - 5),
            net: if at % 3 == 0 { Ok(at % 7 - 3) } else { Err(Hidden::FewHolders) },
        };
        let sorts = [Sort::Name, Sort::Limit, Sort::Own, Sort::Use, Sort::Net];
        for sort in sorts.map(Some).into_iter().chain([None]) {
            let mut all = Vec::from_iter((0..1000).map(line));
            all.sort_by(|a, b| order(sort, a, b));
            for count in [0, 1, 15, 499, 1000, usize::MAX] {
                let mut first = First::new(sort, count);
                for at in 0..1000 {
                    first.offer(line(at));
                    assert!(first.lines.len() / 2 <= count);
                }
                assert!(
                    first.finish() == (all[..count.min(1000)].into(), 1000),
                    "{sort:?} {count}"
                );
            }
        }
    }
}
