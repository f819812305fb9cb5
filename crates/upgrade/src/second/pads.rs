//! The pads on private outputs since the second release: uniform modulo 65521^j, with a j for each
//! output, or modulo 2^61−1 in a program with `field` inputs.

use tidewater_algebra::ring::{Column, Modulus, Stream};
use tidewater_base::{Digest, Party};
use tidewater_evidence::{Job, Outcome, Output, OwnRows};
use tidewater_program::declarations;

/// Takes a bank's pads, which have this seed, off its rows of a certified outcome.
pub fn unpad(job: &Job, outcome: &Outcome, bank: Party, seed: [u8; 32]) -> Option<OwnRows> {
    let declared = declarations(&job.source).ok()?;
    let field = Modulus::F61.prime() as i128;
    let private = outcome.outputs.iter().enumerate().filter(|(_, output)| output.private);
    let mut rows = OwnRows::new();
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
    }
    Some(rows)
}

/// The least power of the prime that holds every padded value of an output.
///
/// Each is uniform, so it fits a lower power than its own once in 65,521 times. There is one for
/// each counted bank, and at least two banks count. So this errs at most once in 2^32 times.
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

    /// A known issue: the result does not say which power of the prime its pads have.
    #[test]
    #[should_panic(expected = "it is read modulo a lower power")]
    fn an_output_is_read_rightly_although_every_padded_value_is_small() {
        let source = "input x: integer in 0 .. 1_000_000\n\
                      private output rest[bank]: integer = sum(x, bank) - x";
        let job = Job { source: source.into(), ..Job::default() };
        let modulus = Modulus::ring(2);
        let small = (0..u32::MAX).filter_map(|nth| {
            let seed = Digest::of("test seed", &nth).0;
            let key = Digest::of("tidewater 2 output pad", &(seed, 0usize));
            let mut value = Column::from_i128s(modulus, &[900_000]);
            value.add(&Stream::new(key.0).column(modulus, 1));
            let padded = value.to_i128s()?[0];
            (padded.abs() < 32_000).then_some((seed, Some(padded)))
        });
        let (seeds, values): (Vec<_>, Vec<_>) = small.take(2).unzip();
        let axes = vec!["bank".into()];
        let output = Output { name: "rest".into(), axes, scale: 0, private: true, values };
        let outcome = Outcome { statuses: vec![Status::Counted; 2], outputs: vec![output] };
        let read = unpad(&job, &outcome, 0, seeds[0]).unwrap();
        assert!(read == [[Some(900_000)]], "it is read modulo a lower power");
    }
}
