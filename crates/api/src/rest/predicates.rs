//! The JSON forms of `match`, `range` and `values_count`.

use liveshard_model::{
    Error, ExactNumber, MatchValue, Predicate, Range, Result, TextMode, parse_datetime,
};
use serde::{Deserialize, Deserializer, de};
use serde_untagged::UntaggedEnumVisitor;

use super::values::{Wire, unwrap_list};

#[derive(Deserialize)]
pub struct MatchBody {
    value: Option<Wire<MatchValue>>,
    any: Option<Vec<Wire<MatchValue>>>,
    except: Option<Vec<Wire<MatchValue>>>,
    text: Option<String>,
    text_any: Option<String>,
    phrase: Option<String>,
    prefix: Option<String>,
    substring: Option<String>,
}

impl MatchBody {
    pub fn into_predicate(self) -> Result<Predicate> {
        let build_text = |text: Option<String>, mode| Some(Predicate::from_text(text?, mode));
        let mut predicates = [
            self.value
                .map(|value| Predicate::MatchAny([value.0].into())),
            self.any.map(unwrap_list).map(Predicate::MatchAny),
            self.except.map(unwrap_list).map(Predicate::MatchExcept),
            build_text(self.text, TextMode::AllTokens),
            build_text(self.text_any, TextMode::AnyToken),
            build_text(self.phrase, TextMode::Phrase),
            self.prefix.map(Predicate::MatchPrefix),
            self.substring.map(Predicate::MatchSubstring),
        ]
        .into_iter()
        .flatten();
        match (predicates.next(), predicates.next()) {
            (Some(predicate), None) => Ok(predicate),
            _ => Err(Error::InvalidInput(
                "`match` needs exactly one of `value`, `any`, `except`, `text`, `text_any`, \
                 `phrase`, `prefix` and `substring`"
                    .into(),
            )),
        }
    }
}

impl<'de> Deserialize<'de> for Wire<MatchValue> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .expecting("a string, a signed 64-bit integer or a boolean")
            .bool(|boolean| Ok(MatchValue::Bool(boolean)))
            .i64(|integer| Ok(MatchValue::Integer(integer)))
            .string(|keyword| Ok(MatchValue::Keyword(keyword.into())))
            .deserialize(deserializer)
            .map(Wire)
    }
}

/// Unknown fields are rejected, because ignoring a misspelled bound would widen the range.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a range")]
pub struct RangeBody<T> {
    gt: Option<T>,
    gte: Option<T>,
    lt: Option<T>,
    lte: Option<T>,
}

impl<T> RangeBody<T> {
    pub fn convert_bounds<U>(self, convert: impl Fn(T) -> Result<U>) -> Result<Range<U>> {
        Ok(Range {
            gt: self.gt.map(&convert).transpose()?,
            gte: self.gte.map(&convert).transpose()?,
            lt: self.lt.map(&convert).transpose()?,
            lte: self.lte.map(&convert).transpose()?,
        })
    }
}

impl RangeBody<Bound> {
    pub fn into_predicate(self) -> Result<Predicate> {
        let build_error = || Error::InvalidInput("`range` mixes numbers and datetimes".into());
        match self.gt.or(self.gte).or(self.lt).or(self.lte) {
            Some(Bound::Datetime(_)) => self
                .convert_bounds(|bound| match bound {
                    Bound::Datetime(microseconds) => Ok(microseconds),
                    Bound::Number(_) => Err(build_error()),
                })
                .map(Predicate::DatetimeRange),
            _ => self
                .convert_bounds(|bound| match bound {
                    Bound::Number(number) => Ok(number),
                    Bound::Datetime(_) => Err(build_error()),
                })
                .map(Predicate::from_range),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Bound {
    Number(ExactNumber),
    Datetime(i64),
}

impl<'de> Deserialize<'de> for Bound {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "a number or an RFC 3339 datetime";
        UntaggedEnumVisitor::new()
            .expecting(EXPECTED)
            .i64(|number| Ok(Self::Number(ExactNumber::Integer(number.into()))))
            .u64(|number| Ok(Self::Number(ExactNumber::Integer(number.into()))))
            .f64(|number| Ok(Self::Number(ExactNumber::Float(number))))
            .string(|text| {
                parse_datetime(text)
                    .map(Self::Datetime)
                    .ok_or_else(|| de::Error::invalid_value(de::Unexpected::Str(text), &EXPECTED))
            })
            .deserialize(deserializer)
    }
}
