//! What a number format shows of a whole number or a text, as `01-23-46` is shown for 12346.

/// One place of a format's section.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Piece {
    /// A digit, which is 0 where the number has none.
    Zero,
    /// A digit, or nothing.
    Digit,
    /// The cell's text.
    Text,
    Printed(char),
}

/// The numbers that a section is for: those that compare so with a bound.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Condition {
    /// Whether it holds below the bound, at it and above it.
    holds: [bool; 3],
    pub bound: f64,
}

impl Condition {
    /// Reads one like `<=99999`.
    pub fn of(text: &str) -> Option<Self> {
        let bound = text.trim_start_matches(['<', '=', '>']);
        let signs = &text[..text.len() - bound.len()];
        let holds = ['<', '=', '>'].map(|sign| signs.contains(sign));
        Some(Self { holds, bound: bound.trim().parse().ok().filter(|_| !signs.is_empty())? })
    }

    fn holds_for(self, number: f64) -> bool {
        self.holds[usize::from(number >= self.bound) + usize::from(number > self.bound)]
    }
}

/// A format's sections.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Picture {
    /// Those for numbers. The first whose condition holds applies.
    numbers: Vec<(Option<Condition>, Vec<Piece>)>,
    text: Vec<Piece>,
}

impl Picture {
    pub(super) fn of(mut sections: Vec<(Option<Condition>, Vec<Piece>)>) -> Self {
        let text = sections.pop_if(|(_, pieces)| pieces.contains(&Piece::Text));
        sections.truncate(3);
        // Without conditions, two sections divide at zero, and a third is for zero itself.
        let usual: &[&str] = [&[][..], &[], &[">=0"], &[">0", "<0"]][sections.len()];
        for ((condition, _), usual) in sections.iter_mut().zip(usual) {
            *condition = condition.or(Condition::of(usual));
        }
        Self { numbers: sections, text: text.map_or(Vec::new(), |(_, pieces)| pieces) }
    }

    /// Which section shows a number.
    pub(super) fn section_for(&self, number: f64) -> Option<usize> {
        self.numbers.iter().position(|(own, _)| own.is_none_or(|own| own.holds_for(number)))
    }

    /// The sections that show some number above zero, in order.
    pub(super) fn positive_sections(&self) -> Vec<usize> {
        let bounds = self.numbers.iter().filter_map(|(own, _)| Some(own.as_ref()?.bound));
        let tries = bounds.chain([0.0]).flat_map(|bound| [bound, bound.next_up()]);
        let found = Vec::from_iter(tries.filter(|it| *it > 0.0).map(|it| self.section_for(it)));
        (0..self.numbers.len()).filter(|at| found.contains(&Some(*at))).collect()
    }

    /// The same without what shows a label just as it is stored, so that most formats have none.
    pub(super) fn telling(mut self) -> Self {
        let is_word = |piece: &Piece| matches!(piece, Piece::Printed(c) if c.is_alphanumeric());
        let is_digit = |piece: &&Piece| matches!(piece, Piece::Zero | Piece::Digit);
        let tells = |at: usize| {
            let pieces = &self.numbers[at].1;
            let mut rest = pieces.iter().skip_while(|it| !is_digit(it)).skip_while(is_digit);
            pieces.iter().filter(is_digit).rev().skip(1).any(|it| *it == Piece::Zero)
                || pieces.iter().any(is_word)
                || rest.any(|it| is_digit(&it))
        };
        if !self.positive_sections().into_iter().any(tells) {
            self.numbers.clear();
        }
        if !self.text.iter().any(is_word) {
            self.text.clear();
        }
        self
    }

    pub fn changes_text(&self) -> bool {
        !self.text.is_empty()
    }

    pub fn of_text(&self, text: &str) -> String {
        let mut shown = String::new();
        for piece in &self.text {
            match piece {
                Piece::Printed(own) => shown.push(*own),
                Piece::Text => shown += text,
                Piece::Zero | Piece::Digit => {}
            }
        }
        shown
    }

    /// What a whole number is shown as, unless that is only its digits.
    pub fn of_number(&self, digits: &str) -> Option<String> {
        if self.numbers.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let pieces = &self.numbers[self.section_for(digits.parse().ok()?)?].1;
        // The first place takes all the digits that the others have no room for.
        let first = pieces.iter().position(|piece| matches!(piece, Piece::Zero | Piece::Digit))?;
        let mut digits = digits.trim_start_matches('0').chars().rev();
        let mut backwards = Vec::new();
        for (at, piece) in pieces.iter().enumerate().rev() {
            backwards.extend(match piece {
                Piece::Printed(own) => Some(*own),
                Piece::Zero => digits.next().or(Some('0')),
                Piece::Digit => digits.next(),
                Piece::Text => None,
            });
            backwards.extend(digits.by_ref().take(if at == first { usize::MAX } else { 0 }));
        }
        Some(String::from_iter(backwards.iter().rev()).trim().into())
    }
}
