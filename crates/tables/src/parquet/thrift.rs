//! Walks Thrift's compact encoding, in which a Parquet file states its sizes.
//!
//! The library makes room for whatever those claim, and shows none of them beforehand.

/// No structure of Parquet's is nested half as deep.
const MAX_DEPTH: usize = 16;
/// Stands in a path for an element of a list. No field has this number.
pub(super) const ELEMENT: i16 = 0;

/// A value, or the start of one that holds others.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Value {
    Flag,
    Byte,
    Integer(i64),
    Float,
    /// With its length.
    Bytes(usize),
    /// With its length.
    List(usize),
    Struct,
}

/// Sees a value and the numbers of the fields that lead to it. `None` ends the walk.
pub(super) type Visit<'a> = &'a mut dyn FnMut(&[i16], Value) -> Option<()>;

/// Takes one struct off `bytes`, and visits all that it holds.
pub(super) fn walk(bytes: &mut &[u8], visit: Visit) -> Option<()> {
    fields(bytes, &mut Vec::new(), visit)
}

/// Takes a number of seven bits a byte off `bytes`.
pub(super) fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn signed(bytes: &mut &[u8]) -> Option<i64> {
    varint(bytes).map(|it| (it >> 1).cast_signed() ^ -(it & 1).cast_signed())
}

fn fields(bytes: &mut &[u8], path: &mut Vec<i16>, visit: Visit) -> Option<()> {
    let mut number = 0i16;
    loop {
        let head = *bytes.split_off_first()?;
        number = match head >> 4 {
            _ if head == 0 => return Some(()),
            0 => signed(bytes)?.try_into().ok().filter(|own| *own > ELEMENT)?,
            step => number.checked_add(step.into())?,
        };
        path.push(number);
        value(bytes, head & 15, path, visit)?;
        path.pop();
    }
}

fn value(bytes: &mut &[u8], kind: u8, path: &mut Vec<i16>, visit: Visit) -> Option<()> {
    let (value, len) = match kind {
        _ if path.len() > MAX_DEPTH => return None,
        // A field's flag is in its head.
        1 | 2 => (Value::Flag, path.ends_with(&[ELEMENT]).into()),
        3 => (Value::Byte, 1),
        4..=6 => (Value::Integer(signed(bytes)?), 0),
        7 => (Value::Float, 8),
        8 => varint(bytes)?.try_into().ok().map(|len| (Value::Bytes(len), len))?,
        9 => {
            let head = *bytes.split_off_first()?;
            let len = if head >> 4 == 15 { varint(bytes)? } else { (head >> 4).into() };
            visit(path, Value::List(len.try_into().ok()?))?;
            path.push(ELEMENT);
            (0..len).try_for_each(|_| value(bytes, head & 15, path, visit))?;
            return path.pop().map(drop);
        }
        12 => return visit(path, Value::Struct).and_then(|()| fields(bytes, path, visit)),
        _ => return None,
    };
    bytes.split_off(..len)?;
    visit(path, value)
}
