//! Takes the differences of spelling out of a key's text.
//!
//! Every bank of a night must get the same, so the terms name the [cleaning](tidewater_program::keys::CLEANING). The
//! standard library's tables of Unicode come with a bank's compiler, so it reads those only for letters that are long settled.

use super::released;
use tidewater_program::{Outcome, keys::has_present_cleaning};
use unicase::UniCase;
use unicode_normalization::{
    IsNormalized, UnicodeNormalization, char::decompose_compatible, is_nfc_quick,
};
use unicode_properties::{GeneralCategory as Category, UnicodeGeneralCategory};

/// How a night's secret keys are cleaned.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Cleaning {
    /// As this release does.
    #[default]
    Present,
    /// As releases up to 7 did, which is only for nights that they have run.
    Released,
}

impl Cleaning {
    /// That of a result's night.
    pub fn of(outcome: &Outcome) -> Self {
        if has_present_cleaning(outcome) { Self::Present } else { Self::Released }
    }

    /// Adds a part of free text to a key, and gives what is left of it.
    pub(super) fn push_text<'a>(self, part: &str, key: &'a mut String) -> &'a str {
        let start = key.len();
        match self {
            Self::Present if part.is_ascii() => keep(part, key),
            Self::Present => {
                keep(&folded(part), key);
                if is_nfc_quick(key[start..].chars()) != IsNormalized::Yes {
                    let apart = key.split_off(start);
                    key.extend(apart.nfc());
                }
            }
            Self::Released => released::push_cleaned(part, key),
        }
        &key[start..]
    }

    /// Whether two spellings are one key.
    pub(super) fn are_alike(self, one: &str, other: &str) -> bool {
        self.push_text(one, &mut String::new()) == self.push_text(other, &mut String::new())
    }
}

/// A text with its letters decomposed and its case folded. Marks are put in order only once it is composed again.
fn folded(text: &str) -> String {
    let mut apart = String::with_capacity(2 * text.len());
    text.chars().for_each(|own| decompose_compatible(own, |part| apart.push(part)));
    UniCase::unicode(apart).to_folded_case()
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
            'A'..='Z' | 'a'..='z' => Self::Letter(own.to_ascii_uppercase()),
            '\0'..='\x7f' => Self::Separator,
            // In capitals, most names keep the numbers that release 7 gave them. The dotless i of Turkish becomes I.
            'à'..='ö' | 'ø'..='ž' | 'α'..='ω' | 'а'..='џ' | 'ґ' => {
                Self::Letter(own.to_uppercase().next().unwrap_or(own))
            }
            '\u{300}'..='\u{34e}' => Self::Mark,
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

/// Keeps digits, letters and the letters' marks. Any break may be mere print, as in `12345678-1-23`.
fn keep(folded: &str, key: &mut String) {
    let mut letter = None;
    for own in folded.chars() {
        match Role::of(own) {
            Role::Letter(own) => {
                key.push(own);
                letter = Some(own);
            }
            Role::Digit(own) => {
                key.push(own);
                letter = None;
            }
            Role::Mark => key.extend(letter.filter(|it| !goes_with_case(*it, own)).map(|_| own)),
            Role::Separator => letter = None,
            Role::Invisible => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Digest;
    use tidewater_program::keys::CLEANING;

    fn cleaned(text: &str) -> String {
        Cleaning::Present.push_text(text, &mut String::new()).into()
    }

    /// A new version of a library may move this too. Then keep the former cleaning in `released.rs`, and have results
    /// name the new one.
    #[test]
    fn the_terms_name_what_becomes_of_every_character() {
        let spell = |own| cleaned(&format!("{own}i{own}\u{301}1{own}2-34"));
        let all = String::from_iter(('\0'..=char::MAX).map(spell));
        assert_eq!(Digest::of("tidewater 1 cleaning", &all).to_string(), CLEANING);
    }

    #[test]
    fn every_character_matches_its_other_cases_and_forms() {
        for text in ('\0'..'\u{20000}').map(|own| format!("α{own}")) {
            let own = cleaned(&text);
            for other in
                [text.to_uppercase(), text.to_lowercase(), text.nfkc().collect(), folded(&text)]
            {
                assert!(other == text || cleaned(&other) == own, "{text:?} misses {other:?}");
            }
        }
    }
}
