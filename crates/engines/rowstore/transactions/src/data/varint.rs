//! Base-128 numbers and length-prefixed bytes. Each `take` consumes the front of its input, and
//! gives `None` if the input ends too soon.

#[inline]
pub fn put(out: &mut Vec<u8>, number: u128) {
    each_byte(number, |byte| out.push(byte));
}

#[inline]
pub fn each_byte(mut number: u128, mut put: impl FnMut(u8)) {
    while number >= 0x80 {
        put(number as u8 | 0x80);
        number >>= 7;
    }
    put(number as u8);
}

#[inline]
pub fn take(input: &mut &[u8]) -> Option<u128> {
    // Nearly every number fits in the nine bytes that need no 128-bit shifts.
    let mut number = 0;
    for (at, &byte) in input.iter().take(9).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * at);
        if byte < 0x80 {
            *input = &input[at + 1..];
            return Some(number.into());
        }
    }
    take_long(input)
}

fn take_long(input: &mut &[u8]) -> Option<u128> {
    let mut number = 0;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, bytes.len() as u128);
    out.extend_from_slice(bytes);
}

pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take(input)?;
    take_exactly(input, length)
}

#[inline]
pub fn take_exactly<'a>(input: &mut &'a [u8], length: u128) -> Option<&'a [u8]> {
    input.split_off(..usize::try_from(length).ok()?)
}

/// Folds the sign into the lowest bit, so that small negative numbers stay short.
pub fn zigzag(number: i128) -> u128 {
    ((number << 1) ^ (number >> 127)) as u128
}

pub fn unzigzag(number: u128) -> i128 {
    (number >> 1) as i128 ^ -((number & 1) as i128)
}
