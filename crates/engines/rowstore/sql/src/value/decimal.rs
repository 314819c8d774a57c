//! Exact decimal arithmetic. An operation gives the exact result, or MySQL's, or `None`.
//!
//! Columns hold 38 digits, so 256 bits hold the product of any two stored values.

use std::cmp::Ordering;
use std::fmt;

use ethnum::I256;

/// How many digits a division adds after the point: MySQL's `div_precision_increment`.
pub const DIVISION_DIGITS: u8 = 4;

/// MySQL computes in groups of nine digits, and a quotient keeps whole groups until it is shown or
/// stored. That is why `1 / 3 * 3` is `1.0000` there, and here.
const GROUP: u8 = 9;

/// Digits beyond this are cut from intermediate results. No result shows more than 38.
const MAX_SCALE: u8 = 54;

/// The most digits that 256 bits can always hold.
const MAX_DIGITS: usize = 76;

/// `units` times ten to the minus `scale`. Equality is by value: `1.0` equals `1.00`.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(8))] // Or the integer's alignment would make every value a third larger.
pub struct Decimal {
    units: I256,
    scale: u8,
}

fn ten_to(power: u8) -> I256 {
    10i128.checked_pow(power.into()).map_or_else(|| I256::new(10).pow(power.into()), I256::new)
}

impl Decimal {
    pub(crate) fn new(units: i128, scale: u8) -> Self {
        Self { units: units.into(), scale }
    }

    /// Reads `[+-]digits[.digits][e[+-]digits]`. Digits too small to keep are cut.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        if digits().next().is_none() || !digits().all(|digit| digit.is_ascii_digit()) {
            return None;
        }
        let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
        let significant = || digits().skip_while(|&digit| digit == b'0');
        let count = significant().count() as i64;
        let cut = (scale - i64::from(MAX_SCALE)).max(count - MAX_DIGITS as i64).max(0);
        let kept = significant().take((count - cut).max(0) as usize);
        let units = kept.fold(I256::ZERO, |units, digit| units * 10 + i128::from(digit - b'0'));
        let units = if text.starts_with('-') { -units } else { units };
        match u8::try_from(scale - cut) {
            Ok(scale) => Some(Self { units, scale }),
            Err(_) if count == 0 => Some(Self::new(0, 0)),
            Err(_) => Some(Self { units: shift(units, u8::try_from(cut - scale).ok()?)?, scale: 0 }),
        }
    }

    /// The shortest decimal that reads back as `double`.
    pub(crate) fn from_double(double: f64) -> Option<Self> {
        Self::parse(&format!("{double:e}"))
    }

    pub(crate) fn to_double(self) -> f64 {
        self.to_string().parse().expect("a decimal prints as a number")
    }

    pub(crate) fn scale(self) -> u8 {
        self.scale
    }

    /// The digits without the point, if they fit.
    pub(crate) fn units(self) -> Option<i128> {
        self.units.try_into().ok()
    }

    pub(crate) fn is_zero(self) -> bool {
        self.units.signum128() == 0
    }

    pub(crate) fn is_negative(self) -> bool {
        self.units.is_negative()
    }

    /// With exactly `scale` digits after the point; halves go away from zero.
    pub(crate) fn round(self, scale: u8) -> Option<Self> {
        if scale >= self.scale {
            return Some(Self { units: shift(self.units, scale - self.scale)?, scale });
        }
        let (units, unit) = (self.units, ten_to(self.scale - scale));
        let carry = if (units % unit).abs() * 2 >= unit { units.signum() } else { I256::ZERO };
        Some(Self { units: units / unit + carry, scale })
    }

    /// The greatest decimal of that `scale` that is not above this one.
    pub(crate) fn floor(self, scale: u8) -> Option<Self> {
        match self.scale.checked_sub(scale) {
            Some(cut) => Some(Self { units: self.units.div_euclid(ten_to(cut)), scale }),
            None => self.round(scale),
        }
    }

    pub(crate) fn negated(self) -> Self {
        Self { units: -self.units, ..self }
    }

    pub(crate) fn plus(self, other: Self) -> Option<Self> {
        let (left, right, scale) = self.align(other)?;
        Some(Self { units: bounded(left.checked_add(right)?)?, scale })
    }

    pub(crate) fn times(self, other: Self) -> Option<Self> {
        let exact = |left: Self, right: Self| {
            let (units, scale) = (bounded(left.units.checked_mul(right.units)?)?, left.scale + right.scale);
            let cut = scale.saturating_sub(MAX_SCALE);
            Some(Self { units: if cut == 0 { units } else { units / ten_to(cut) }, scale: scale - cut })
        };
        exact(self, other).or_else(|| exact(self.trimmed(), other.trimmed()))
    }

    /// The quotient, cut where MySQL cuts it. The divisor is not zero.
    pub(crate) fn divided_by(self, divisor: Self) -> Option<Self> {
        if self.is_zero() {
            // MySQL keeps no digits of a zero, which changes where a later division is cut.
            return Some(Self::new(0, 0));
        }
        let grouped = self.scale.next_multiple_of(GROUP) + divisor.scale.next_multiple_of(GROUP);
        let wanted = grouped.max((self.scale + divisor.scale + DIVISION_DIGITS).next_multiple_of(GROUP));
        let divisor = divisor.trimmed();
        // Should the dividend not fit, fewer of the digits that are never shown will do.
        (self.scale..=wanted.min(MAX_SCALE)).rev().enumerate().find_map(|(attempt, scale)| {
            let enough = attempt == 0 || scale > self.scale + DIVISION_DIGITS;
            let dividend = shift(self.units, scale - self.scale + divisor.scale).filter(|_| enough)?;
            Some(Self { units: dividend / divisor.units, scale })
        })
    }

    /// The whole quotient and the remainder, towards zero. The divisor is not zero.
    pub(crate) fn divide_whole(self, divisor: Self) -> Option<(Self, Self)> {
        let (left, right, scale) = self.align(divisor)?;
        Some((Self { units: left / right, scale: 0 }, Self { units: left % right, scale }))
    }

    fn trimmed(self) -> Self {
        let (mut units, mut scale) = (self.units, self.scale);
        while scale > 0 && units % 10 == 0 {
            (units, scale) = (units / 10, scale - 1);
        }
        Self { units, scale }
    }

    fn align(self, other: Self) -> Option<(I256, I256, u8)> {
        let scale = self.scale.max(other.scale);
        Some((shift(self.units, scale - self.scale)?, shift(other.units, scale - other.scale)?, scale))
    }
}

/// Refuses the lowest 256-bit number, which cannot be negated, so that negating a decimal never fails.
fn bounded(units: I256) -> Option<I256> {
    (units != I256::MIN).then_some(units)
}

fn shift(units: I256, digits: u8) -> Option<I256> {
    match usize::from(digits) {
        0 => Some(units),
        1..=MAX_DIGITS => units.checked_mul(ten_to(digits)),
        _ => (units == 0).then_some(units),
    }
}

impl Ord for Decimal {
    fn cmp(&self, other: &Self) -> Ordering {
        match self.align(*other) {
            Some((left, right, _)) => left.cmp(&right),
            // Whichever overflowed on the way to the common scale is the farther from zero.
            None if self.scale < other.scale => self.units.signum128().cmp(&0),
            None => 0.cmp(&other.units.signum128()),
        }
    }
}

impl PartialOrd for Decimal {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Decimal {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Decimal {}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scale = usize::from(self.scale);
        let digits = format!("{:0>width$}", self.units.unsigned_abs().to_string(), width = scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let (sign, point) = (if self.is_negative() { "-" } else { "" }, if scale > 0 { "." } else { "" });
        write!(f, "{sign}{whole}{point}{fraction}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(text: &str) -> Decimal {
        Decimal::parse(text).unwrap()
    }

    #[test]
    fn prints_what_it_parses() {
        for (text, printed) in
            [("0.50", "0.50"), ("-.5", "-0.5"), ("+7.", "7"), ("1.5e3", "1500"), ("15e-3", "0.015")]
        {
            assert_eq!(number(text).to_string(), printed);
        }
        for bad in ["", ".", "-", "1e", "1.2.3", "1e99", "x"] {
            assert_eq!(Decimal::parse(bad), None, "{bad}");
        }
    }

    #[test]
    fn rounds_halves_away_from_zero_and_floors_downward() {
        for (text, rounded, floor) in
            [("1.25", "1.3", "1.2"), ("-1.25", "-1.3", "-1.3"), ("-0.04", "0.0", "-0.1")]
        {
            assert_eq!(number(text).round(1).unwrap().to_string(), rounded);
            assert_eq!(number(text).floor(1).unwrap().to_string(), floor);
        }
    }

    #[test]
    fn the_largest_stored_values_multiply_exactly_and_overflow_is_noticed() {
        let largest = number(&"9".repeat(38));
        let square = largest.times(largest).unwrap();
        assert_eq!(square.to_string(), format!("{}8{}1", "9".repeat(37), "0".repeat(37)));
        assert_eq!(square.times(largest), None);
        assert!(square > number("0.5") && square.negated() < number("0.5"));
    }
}
