//! The pads on private outputs since the second release: uniform modulo 65521^j, with a j for each
//! output, or modulo 2^61−1 in a program with `field` inputs.

use tidewater_algebra::ring::{Column, Modulus, Stream};
use tidewater_base::{Digest, Party};
use tidewater_evidence::{Job, Outcome, Output, OwnRows};
use tidewater_program::{compile, declarations};

/// So many padded values show their modulus, but for once in 2^48 times.
const ENOUGH: usize = 3;

/// Takes a bank's pads, which have this seed, off its rows of a certified outcome. It gives nothing if
/// their modulus is in doubt.
pub fn unpad(job: &Job, outcome: &Outcome, bank: Party, seed: [u8; 32]) -> Option<OwnRows> {
    let declared = declarations(&job.source).ok()?;
    let field = Modulus::F61.prime() as i128;
    let private = outcome.outputs.iter().enumerate().filter(|(_, output)| output.private);
    let mut rows = OwnRows::new();
    let mut doubtful = Vec::new();
    for ((number, output), row) in private.zip(outcome.own_rows(bank)) {
        let Some(padded) = row.iter().copied().collect::<Option<Vec<i128>>>() else {
            rows.push(vec![None; row.len()]);
            continue;
        };
        let modulus = if declared.wrapping { Modulus::F61 } else { least_modulus(output)? };
        let key = Digest::of("tidewater 2 output pad", &(seed, number));
        let mut values = Column::from_i128s(modulus, &padded);
        values.sub(&Stream::new(key.0).column(modulus, padded.len()));
        let wraps = declared.outputs.get(number)?.wrapping;
        let plain = |value: i128| Some(if wraps { value.rem_euclid(field) } else { value });
        rows.push(values.to_i128s()?.into_iter().map(plain).collect());
        if !declared.wrapping && output.values.iter().flatten().count() < ENOUGH {
            doubtful.push(rows.len() - 1);
        }
    }
    if !doubtful.is_empty() {
        let today = unpad_today(job, outcome, bank, seed)?;
        doubtful.into_iter().all(|at| today.get(at) == rows.get(at)).then_some(())?;
    }
    Some(rows)
}

/// The rows modulo the powers that today's compiler would choose, which hold every value that the
/// program can give. If such a power is no higher than the pads' own, the row is right. If it is higher,
/// the row is still right modulo theirs. So a row that is the same modulo a lower power is right.
fn unpad_today(job: &Job, outcome: &Outcome, bank: Party, seed: [u8; 32]) -> Option<OwnRows> {
    let mut outcome = outcome.clone();
    compile(job.clone().into(), outcome.statuses.len()).ok()?.unpad(&mut outcome, bank, seed);
    Some(outcome.own_rows(bank))
}

/// The least power of the prime that holds every padded value of an output.
///
/// Each is uniform, so it fits a lower power than its own once in 65,521 times. This errs only if all do.
fn least_modulus(output: &Output) -> Option<Modulus> {
    let largest = output.values.iter().flatten().map(|value| value.unsigned_abs()).max()?;
    let prime = Modulus::ring(1).prime();
    // Values are centred on 0, so those modulo m reach m/2.
    let holds = |digits: &u32| prime.checked_pow(*digits).is_none_or(|m| largest <= m / 2);
    (1..).find(holds).map(|digits| Modulus::ring(digits as usize))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_evidence::Status;

    #[test]
    fn an_integer_with_the_bounds_of_a_field_element_has_the_pads_of_an_integer() {
        let source = "input x: integer in 0 .. 2305843009213693950\n\
                      private output rest[bank]: integer = sum(x, bank) - x";
        let job = Job { source: source.into(), ..Job::default() };
        let modulus = Modulus::ring(5);
        let padded = |seed: [u8; 32]| {
            let key = Digest::of("tidewater 2 output pad", &(seed, 0usize));
            let mut value = Column::from_i128s(modulus, &[153]);
            value.add(&Stream::new(key.0).column(modulus, 1));
            Some(value.to_i128s().unwrap()[0])
        };
        let output = Output {
            name: "rest".into(),
            axes: vec!["bank".into()],
            scale: 0,
            private: true,
            values: (0..4).map(|bank| padded([bank; 32])).collect(),
        };
        let outcome = Outcome { statuses: vec![Status::Counted; 4], outputs: vec![output] };
        assert_eq!(unpad(&job, &outcome, 3, [3; 32]), Some(vec![vec![Some(153)]]));
    }

    /// What the first of two counted banks reads of a value, under the first pads modulo the prime's
    /// square whose sums with it are as wanted.
    fn read_with_two_banks(value: i128, is_wanted: impl Fn(i128) -> bool) -> Option<OwnRows> {
        let source = "input x: integer in 0 .. 1_000_000\n\
                      private output rest[bank]: integer = sum(x, bank) - x";
        let job = Job { source: source.into(), ..Job::default() };
        let modulus = Modulus::ring(2);
        let wanted = (0..u32::MAX).filter_map(|nth| {
            let seed = Digest::of("test seed", &nth).0;
            let key = Digest::of("tidewater 2 output pad", &(seed, 0usize));
            let mut value = Column::from_i128s(modulus, &[value]);
            value.add(&Stream::new(key.0).column(modulus, 1));
            let padded = value.to_i128s()?[0];
            is_wanted(padded).then_some((seed, Some(padded)))
        });
        let (seeds, mut values): (Vec<_>, Vec<_>) = wanted.take(2).unzip();
        values.extend([None, None]);
        let axes = vec!["bank".into()];
        let output = Output { name: "rest".into(), axes, scale: 0, private: true, values };
        let statuses = vec![Status::Counted, Status::Counted, Status::OutOfRange, Status::Absent];
        unpad(&job, &Outcome { statuses, outputs: vec![output] }, 0, seeds[0])
    }

    #[test]
    fn an_output_of_two_banks_is_read_rightly_or_not_at_all() {
        let is_small = |padded: i128| padded.abs() < 32_000;
        assert_eq!(read_with_two_banks(900_000, is_small), None);
        assert_eq!(read_with_two_banks(900, is_small), Some(vec![vec![Some(900)]]));
        assert_eq!(read_with_two_banks(900_000, |_| true), Some(vec![vec![Some(900_000)]]));
    }
}
