//! Takes the differences of spelling out of a key's text.
//!
//! Every bank of a night must get the same, so the terms name the [cleaning](tidewater_program::keys::CLEANING). It reads
//! none of the standard library's tables of Unicode, which depend on the compiler that a bank has built with.

use super::released;
use unicase::UniCase;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory as Category, UnicodeGeneralCategory};

/// Starts each part of free text. No earlier cleaning gave it, so no two cleanings give such a key one number.
const TEXT_MARK: &str = "2:";
/// Stands on both sides of a single digit between other digits.
const BREAK: char = '-';

/// How a night's keys are cleaned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cleaning {
    Present,
    /// Only for nights that have run.
    Released,
}

impl Cleaning {
    /// Adds a part of free text to a key, and gives what is left of it.
    pub(super) fn push_text<'a>(self, part: &str, key: &'a mut String) -> &'a str {
        key.push_str(if self == Self::Present { TEXT_MARK } else { "" });
        let start = key.len();
        match self {
            Self::Present if part.is_ascii() => {
                keep(part.chars().map(|it| it.to_ascii_uppercase()), key);
            }
            Self::Present => keep(folded(part).chars().map(|it| it.to_ascii_uppercase()), key),
            Self::Released => released::push_cleaned(part, key),
        }
        &key[start..]
    }

    /// The same for an LEI or an IBAN, whose length is fixed, so that no break in it says anything.
    pub(super) fn push_code<'a>(self, part: &str, key: &'a mut String) -> &'a str {
        let start = key.len();
        key.extend(self.push_text(part, &mut String::new()).split(BREAK));
        &key[start..]
    }

    /// Whether two spellings are one key.
    pub(super) fn are_alike(self, one: &str, other: &str) -> bool {
        self.push_text(one, &mut String::new()) == self.push_text(other, &mut String::new())
    }
}

/// The form that Unicode compares in a compatibility caseless match (its definition D146).
fn folded(text: &str) -> String {
    let fold = |text: String| String::from_iter(UniCase::unicode(text).to_folded_case().nfkd());
    fold(fold(text.nfd().collect()))
}

/// What a character is to a key.
enum Role {
    Letter(char),
    Digit(char),
    /// An accent, a vowel sign or a tone mark.
    Mark,
    Separator,
    Invisible,
}

impl Role {
    fn of(own: char) -> Self {
        match own {
            '0'..='9' => Self::Digit(own),
            'A'..='Z' => Self::Letter(own),
            '\0'..='\x7f' => Self::Separator,
            // The dotless i of Turkish has the capital I.
            'ı' => Self::Letter('I'),
            // Unicode counts these apostrophes and free-standing accents as letters.
            '\u{2b9}'..='\u{2ff}' => Self::Separator,
            // These only choose or stretch a letter's shape.
            '\u{34f}' | '\u{640}' | '\u{180b}'..='\u{180f}' => Self::Invisible,
            '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}' => Self::Invisible,
            _ => match own.general_category() {
                Category::DecimalNumber => Self::Digit(latin_digit(own)),
                Category::UppercaseLetter
                | Category::LowercaseLetter
                | Category::TitlecaseLetter
                | Category::ModifierLetter
                | Category::OtherLetter
                | Category::LetterNumber
                | Category::OtherNumber => Self::Letter(own),
                Category::NonspacingMark | Category::SpacingMark => Self::Mark,
                Category::Format => Self::Invisible,
                _ => Self::Separator,
            },
        }
    }
}

/// Unicode has every script's digits in runs of ten, from 0 to 9.
fn latin_digit(digit: char) -> char {
    let is_digit = |it: &char| it.general_category() == Category::DecimalNumber;
    char::from(b'0' + (('\0'..digit).rev().take_while(is_digit).count() % 10) as u8)
}

/// Whether capitals differ from small letters by this mark. Greek ones have no accents, and the Turkish I has a dot.
fn goes_with_case(letter: char, mark: char) -> bool {
    matches!(letter, '\u{370}'..='\u{3ff}') || (letter, mark) == ('I', '\u{307}')
}

/// Keeps digits, letters and the letters' marks.
///
/// A single digit between other digits keeps its breaks too. It shows that the groups vary in length, so that
/// `2030-1-15` is not `2030-11-5`. Other breaks may be mere print, as in `01-23-46`.
fn keep(folded: impl Iterator<Item = char>, key: &mut String) {
    let (mut letter, mut is_after_gap) = (None, false);
    // How many of the last digits in a row were each parted from the next, if the key ends in a digit.
    let mut breaks = None;
    for own in folded {
        match Role::of(own) {
            Role::Letter(own) => {
                key.push(own);
                (letter, breaks) = (Some(own), None);
            }
            Role::Digit(own) => {
                breaks = Some(breaks.filter(|_| is_after_gap).map_or(0, |count| count + 1));
                if breaks == Some(2) {
                    key.insert(key.len() - 1, BREAK);
                }
                key.extend((breaks >= Some(2)).then_some(BREAK).into_iter().chain([own]));
                (letter, is_after_gap) = (None, false);
            }
            Role::Mark => key.extend(letter.filter(|it| !goes_with_case(*it, own)).map(|_| own)),
            Role::Separator => (letter, is_after_gap) = (None, true),
            Role::Invisible => {}
        }
    }
}

/// After how many of its digits a spelling has punctuation that a further digit follows. Spaces are only print.
pub(super) fn digit_breaks(spelling: &str) -> Vec<usize> {
    let (mut breaks, mut digits) = (Vec::new(), 0);
    let (mut is_after_digit, mut is_parted) = (false, false);
    for own in spelling.chars().filter(|it| !it.is_whitespace()) {
        if own.is_ascii_digit() {
            breaks.extend((is_after_digit && is_parted).then_some(digits));
            (digits, is_after_digit, is_parted) = (digits + 1, true, false);
        } else {
            is_after_digit &= !own.is_alphanumeric() && own != super::DIVIDER;
            is_parted = true;
        }
    }
    breaks
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Digest;
    use tidewater_program::keys::CLEANING;

    fn cleaned(text: &str) -> String {
        Cleaning::Present.push_text(text, &mut String::new()).into()
    }

    /// A new version of a library may move this too. Then keep the former cleaning in `released.rs`, and raise `TEXT_MARK`.
    #[test]
    fn the_terms_name_what_becomes_of_every_character() {
        let spell = |own| cleaned(&format!("{own}i{own}\u{301}1{own}2-34"));
        let all = (TEXT_MARK, String::from_iter(('\0'..=char::MAX).map(spell)));
        assert_eq!(Digest::of("tidewater 1 cleaning", &all).to_string(), CLEANING);
    }

    #[test]
    fn every_character_matches_its_other_cases_and_forms() {
        for text in ('\0'..'\u{20000}').map(|own| format!("α{own}")) {
            let own = cleaned(&text);
            for other in [text.to_uppercase(), text.to_lowercase(), text.nfkc().collect()] {
                assert!(other == text || cleaned(&other) == own, "{text:?} misses {other:?}");
            }
        }
    }
}
