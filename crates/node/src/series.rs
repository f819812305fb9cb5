//! Which sessions belong together, as their names say.

/// Where the digits of `YYYY-MM-DD` and of `-HHMM` are.
const DATE: &str = "0000-00-00";
const TIME: &str = "-0000";

/// A name such as `nightly-2030-01-31-1700-rerun`, or `night-7`, taken apart.
#[derive(Clone, Copy)]
pub(crate) struct Series<'a> {
    /// What stands before the date, or else before a final number.
    pub prefix: &'a str,
    pub date: Option<&'a str>,
    time: Option<&'a str>,
}

impl<'a> Series<'a> {
    pub fn of(name: &'a str) -> Self {
        let found = name.char_indices().find_map(|(at, _)| Some((at, start(&name[at..], DATE)?)));
        let Some((at, date)) = found else {
            let prefix = name.trim_end_matches(|c: char| !c.is_alphabetic());
            return Self { prefix, date: None, time: None };
        };
        let time = start(&name[at + date.len()..], TIME);
        Self { prefix: &name[..at], date: Some(date), time }
    }

    pub fn is_with(self, other: Self) -> bool {
        self.prefix == other.prefix && self.date.is_some() == other.date.is_some()
    }

    /// Sorts by the cut-off that a name stands for. A rerun keeps that of its night.
    pub fn cutoff(self) -> impl Ord + 'a {
        (self.date, self.time)
    }
}

/// The start of a text, if it has that shape.
fn start<'a>(text: &'a str, shape: &str) -> Option<&'a str> {
    let fits = |(own, wanted): (u8, u8)| own == wanted || (wanted == b'0' && own.is_ascii_digit());
    text.get(..shape.len()).filter(|start| start.bytes().zip(shape.bytes()).all(fits))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rerun_and_a_second_cutoff_keep_their_places() {
        let names = ["n2-2030-01-30-rerun", "n2-2030-01-31-0900", "n2-2030-01-31-1700-again"];
        let series = names.map(Series::of);
        assert!(series.is_sorted_by(|a, b| a.is_with(*b) && a.cutoff() < b.cutoff()));
        assert!(!series[0].is_with(Series::of("n3-2030-01-30")));
        assert!(Series::of("night-9").is_with(Series::of("night-10")));
    }
}
