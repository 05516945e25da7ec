//! Formulas that compute a score from the payload of a point and its scores in prefetches.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde_json::Value;

use crate::{
    Error, Filter, FilterInput, FilterPayload, GeoPoint, JsonObject, JsonPath, Record, Result,
    YieldBudget, flatten_values, parse_datetime, yield_budget::run_steps,
};

#[derive(Clone, Debug, PartialEq)]
pub struct Formula {
    pub expression: Expression,
    /// The values of variables that a point lacks. A score without an entry defaults to 0.
    pub defaults: BTreeMap<Variable, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Variable {
    /// The score in the prefetch with this index.
    Score(usize),
    Field(JsonPath),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Expression {
    Constant(f64),
    Variable(Variable, Conversion),
    /// 1 if the point matches, and 0 otherwise.
    Condition(Box<Filter>),
    /// The number of operands must be the one that the operator takes.
    Operation(Operator, Vec<Expression>),
}

/// How the JSON values of a variable become a number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conversion {
    Number,
    /// To seconds since the Unix epoch.
    Datetime,
    /// To the distance in meters from this point to the nearest value.
    GeoDistance(GeoPoint),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operator {
    Sum,
    Product,
    Max,
    Min,
    Negation,
    Abs,
    Sqrt,
    Exp,
    Ln,
    Log10,
    Acosh,
    Power,
    Division {
        by_zero_default: Option<f64>,
    },
    /// A function of the difference of two operands: 1 at 0, and `midpoint` at `scale`.
    Decay {
        shape: DecayShape,
        scale: f64,
        midpoint: f64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DecayShape {
    Linear,
    Exponential,
    Gaussian,
}

impl FromStr for Variable {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let index = match text.strip_prefix("$score") {
            None => return text.parse().map(Self::Field),
            Some("") => Some(0),
            Some(subscript) => subscript
                .strip_prefix('[')
                .and_then(|rest| rest.strip_suffix(']')?.parse().ok()),
        };
        index.map(Self::Score).ok_or_else(|| {
            Error::InvalidInput(format!(
                "invalid variable `{text}`: expected `$score` or a form such as `$score[1]`"
            ))
        })
    }
}

impl fmt::Display for Variable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Score(index) => write!(formatter, "$score[{index}]"),
            Self::Field(key) => key.fmt(formatter),
        }
    }
}

fn parse_datetime_seconds(text: &str) -> Option<f64> {
    parse_datetime(text).map(|timestamp_us| timestamp_us as f64 / 1e6)
}

impl Expression {
    pub fn from_datetime(text: &str) -> Result<Self> {
        parse_datetime_seconds(text)
            .map(Self::Constant)
            .ok_or_else(|| {
                Error::InvalidInput(format!(
                    "invalid `datetime` {text:?}: expected an RFC 3339 datetime"
                ))
            })
    }

    /// Whether the value depends on the vectors that a point has.
    pub fn has_vector_condition(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Variable(..) => false,
            Self::Condition(filter) => filter.has_vector_condition(),
            Self::Operation(_, operands) => operands.iter().any(Self::has_vector_condition),
        }
    }

    pub fn count_terms(&self) -> usize {
        match self {
            Self::Constant(_) | Self::Variable(..) => 1,
            Self::Condition(filter) => filter.count_terms(),
            Self::Operation(_, operands) => {
                1 + operands.iter().map(Self::count_terms).sum::<usize>()
            }
        }
    }
}

impl Formula {
    /// `record` must have its whole payload, and all vectors if a condition tests them. `scores`
    /// has one element per prefetch. `check_cancellation` is called between short steps.
    pub fn compute_score(
        &self,
        record: &Record,
        scores: &[Option<f32>],
        check_cancellation: fn() -> Result<()>,
    ) -> Result<f32> {
        let payload = record.payload.as_ref().expect("the record has its payload");
        let evaluation = Evaluation {
            defaults: &self.defaults,
            record,
            payload: payload.to_object(),
            payload_bytes: payload.as_bytes().len(),
            scores,
            check_cancellation,
        };
        let value = evaluation.evaluate_expression(&self.expression)?;
        if (value as f32).is_infinite() {
            return Err(evaluation.build_error(format_args!(
                "rounding {value:e} to float32 produced a non-finite number"
            )));
        }
        Ok(value as f32)
    }
}

struct Evaluation<'a> {
    defaults: &'a BTreeMap<Variable, Value>,
    record: &'a Record,
    payload: JsonObject,
    payload_bytes: usize,
    scores: &'a [Option<f32>],
    check_cancellation: fn() -> Result<()>,
}

impl Evaluation<'_> {
    fn evaluate_expression(&self, expression: &Expression) -> Result<f64> {
        (self.check_cancellation)()?;
        match expression {
            Expression::Constant(value) => Ok(*value),
            Expression::Variable(variable, conversion) => self.read_variable(variable, *conversion),
            Expression::Condition(filter) => {
                let has_vector = |name: &str| self.record.find_vector(name).is_some();
                let input = FilterInput {
                    id: self.record.id,
                    payload: FilterPayload::Tree(&self.payload),
                    payload_bytes: self.payload_bytes,
                    has_vector: &has_vector,
                };
                let yield_budget = &mut YieldBudget::default();
                run_steps(
                    filter.evaluate_point(input, yield_budget),
                    self.check_cancellation,
                )
                .map(f64::from)
            }
            Expression::Operation(operator, operands) => {
                self.evaluate_operation(*operator, operands)
            }
        }
    }

    fn evaluate_operation(&self, operator: Operator, operands: &[Expression]) -> Result<f64> {
        let mut values = Vec::with_capacity(operands.len());
        for operand in operands {
            values.push(self.evaluate_expression(operand)?);
            // A condition that is false can thus guard an operand that would fail.
            if let (Operator::Product, [.., 0.0]) | (Operator::Division { .. }, [0.0]) =
                (operator, &*values)
            {
                return Ok(0.0);
            }
        }
        let result = operator.compute_value(&values);
        if !result.is_finite() {
            return Err(self.build_error(format_args!(
                "{operator:?} of {values:?} produced a non-finite number"
            )));
        }
        Ok(result)
    }

    fn read_variable(&self, variable: &Variable, conversion: Conversion) -> Result<f64> {
        let default = self.defaults.get(variable);
        let mut values = match variable {
            Variable::Field(key) => Vec::from_iter(flatten_values(&key.find_values(&self.payload))),
            Variable::Score(index) => match (self.scores.get(*index), default) {
                (Some(&Some(score)), _) => return Ok(score.into()),
                (_, None) => return Ok(0.0),
                (_, Some(_)) => Vec::new(),
            },
        };
        if values.is_empty() {
            values.extend(flatten_values(default.as_slice()));
        }
        let (number, expected) = conversion.convert_values(&values);
        number.ok_or_else(|| {
            let actual = serde_json::json!(values).to_string();
            self.build_error(format_args!(
                "expected {expected} for `{variable}` in the payload and/or in the formula \
                 defaults, got {actual:.100}"
            ))
        })
    }

    fn build_error(&self, cause: fmt::Arguments<'_>) -> Error {
        Error::InvalidInput(format!(
            "cannot evaluate the formula for point {}: {cause}",
            self.record.id
        ))
    }
}

impl Conversion {
    /// Also returns the description of the values that are accepted.
    fn convert_values(self, values: &[&Value]) -> (Option<f64>, &'static str) {
        let single_value = values.first().filter(|_| values.len() == 1);
        match self {
            Self::Number => (single_value.and_then(|value| value.as_f64()), "one number"),
            Self::Datetime => (
                single_value.and_then(|value| parse_datetime_seconds(value.as_str()?)),
                "one datetime",
            ),
            Self::GeoDistance(origin) => {
                let distances = values
                    .iter()
                    .map(|value| Some(origin.compute_distance_meters(GeoPoint::from_json(value)?)));
                let min_distance = distances.reduce(|left, right| Some(left?.min(right?)));
                (min_distance.flatten(), "geo points")
            }
        }
    }
}

impl Operator {
    fn compute_value(self, operands: &[f64]) -> f64 {
        let values = operands.iter().copied();
        match self {
            Self::Sum => values.sum(),
            Self::Product => values.product(),
            Self::Max => values.fold(f64::NEG_INFINITY, f64::max),
            Self::Min => values.fold(f64::INFINITY, f64::min),
            Self::Negation => -operands[0],
            Self::Abs => operands[0].abs(),
            Self::Sqrt => operands[0].sqrt(),
            Self::Exp => operands[0].exp(),
            Self::Ln => operands[0].ln(),
            Self::Log10 => operands[0].log10(),
            Self::Acosh => operands[0].acosh(),
            Self::Power => operands[0].powf(operands[1]),
            Self::Division { by_zero_default } => by_zero_default
                .filter(|_| operands[1] == 0.0)
                .unwrap_or(operands[0] / operands[1]),
            Self::Decay {
                shape,
                scale,
                midpoint,
            } => {
                let distance = (operands[0] - operands[1]).abs() / scale;
                match shape {
                    DecayShape::Linear => (1.0 - (1.0 - midpoint) * distance).max(0.0),
                    DecayShape::Exponential => midpoint.powf(distance),
                    DecayShape::Gaussian => midpoint.powf(distance * distance),
                }
            }
        }
    }

    pub(crate) fn validate(self, operand_count: usize) -> Result<()> {
        let is_valid_midpoint = |shape, midpoint| match midpoint {
            0.0 | 1.0 => shape == DecayShape::Linear,
            _ => (0.0..1.0).contains(&midpoint),
        };
        Err(Error::InvalidInput(match self {
            Self::Max | Self::Min if operand_count == 0 => {
                "`max` and `min` need at least one operand, got 0".into()
            }
            Self::Decay { scale, .. } if scale <= 0.0 || scale.is_nan() => {
                format!("the scale of a decay must be above 0, got {scale}")
            }
            Self::Decay {
                shape, midpoint, ..
            } if !is_valid_midpoint(shape, midpoint) => format!(
                "the midpoint of a decay must be between 0 and 1 (inclusive only for `lin_decay`), \
                 got {midpoint}"
            ),
            _ => return Ok(()),
        }))
    }
}
