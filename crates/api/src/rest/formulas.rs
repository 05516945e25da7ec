//! The JSON form of the expressions in formulas.

use liveshard_model::{
    Conversion, DecayShape, Expression, Filter, GeoPoint, JsonPath, Operator, Variable,
};
use serde::{
    Deserialize, Deserializer,
    de::{Error, MapAccess},
};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    filters::read_condition,
    values::{Wire, unwrap_list},
};
use crate::rankings::build_decay;

const LIST_OPERATORS: &[(&str, Operator)] = &[
    ("sum", Operator::Sum),
    ("mult", Operator::Product),
    ("max", Operator::Max),
    ("min", Operator::Min),
];
const UNARY_OPERATORS: &[(&str, Operator)] = &[
    ("neg", Operator::Negation),
    ("abs", Operator::Abs),
    ("sqrt", Operator::Sqrt),
    ("exp", Operator::Exp),
    ("ln", Operator::Ln),
    ("log10", Operator::Log10),
    ("acosh", Operator::Acosh),
];
const DECAY_SHAPES: &[(&str, DecayShape)] = &[
    ("lin_decay", DecayShape::Linear),
    ("exp_decay", DecayShape::Exponential),
    ("gauss_decay", DecayShape::Gaussian),
];

#[derive(Deserialize)]
struct DivisionBody {
    left: Wire<Expression>,
    right: Wire<Expression>,
    by_zero_default: Option<f64>,
}

#[derive(Deserialize)]
struct PowerBody {
    base: Wire<Expression>,
    exponent: Wire<Expression>,
}

#[derive(Deserialize)]
struct DecayBody {
    x: Wire<Expression>,
    target: Option<Wire<Expression>>,
    scale: Option<f32>,
    midpoint: Option<f32>,
}

#[derive(Deserialize)]
struct GeoDistanceBody {
    origin: GeoPoint,
    to: Wire<JsonPath>,
}

impl<'de> Deserialize<'de> for Wire<Expression> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .expecting("a number, a variable, a condition or an operation")
            .i64(|number| Ok(Expression::Constant(number as f64)))
            .u64(|number| Ok(Expression::Constant(number as f64)))
            .f64(|number| Ok(Expression::Constant(number)))
            .string(|text| {
                let variable = text.parse().map_err(Error::custom)?;
                Ok(Expression::Variable(variable, Conversion::Number))
            })
            .map(|object| read_expression(object))
            .deserialize(deserializer)
            .map(Wire)
    }
}

fn read_expression<'de, A: MapAccess<'de>>(mut object: A) -> Result<Expression, A::Error> {
    let first_key = object.next_key::<String>()?;
    let name = first_key.as_deref().unwrap_or_default();
    let Some(operation) = read_operation(name, &mut object)? else {
        let filter = Filter::from(read_condition::<_, false>(first_key, object)?);
        return Ok(Expression::Condition(filter.into()));
    };
    match object.next_key::<String>()? {
        None => Ok(operation),
        Some(key) => Err(Error::custom(format_args!(
            "unexpected field `{key}` beside `{name}`"
        ))),
    }
}

fn find_entry<T: Copy>(table: &[(&str, T)], name: &str) -> Option<T> {
    table
        .iter()
        .find(|entry| entry.0 == name)
        .map(|entry| entry.1)
}

/// Reads the next value of `object`, unless `name` is not an operation.
fn read_operation<'de, A: MapAccess<'de>>(
    name: &str,
    object: &mut A,
) -> Result<Option<Expression>, A::Error> {
    let build_field =
        |Wire(key), conversion| Expression::Variable(Variable::Field(key), conversion);
    Ok(Some(
        if let Some(operator) = find_entry(LIST_OPERATORS, name) {
            Expression::Operation(operator, unwrap_list(object.next_value()?))
        } else if let Some(operator) = find_entry(UNARY_OPERATORS, name) {
            Expression::Operation(operator, unwrap_list(vec![object.next_value()?]))
        } else if let Some(shape) = find_entry(DECAY_SHAPES, name) {
            let body: DecayBody = object.next_value()?;
            let target = body.target.map(|target| target.0);
            build_decay(shape, body.x.0, target, body.scale, body.midpoint)
        } else {
            match name {
                "div" => {
                    let DivisionBody {
                        left,
                        right,
                        by_zero_default,
                    } = object.next_value()?;
                    Expression::Operation(
                        Operator::Division { by_zero_default },
                        vec![left.0, right.0],
                    )
                }
                "pow" => {
                    let PowerBody { base, exponent } = object.next_value()?;
                    Expression::Operation(Operator::Power, vec![base.0, exponent.0])
                }
                "geo_distance" => {
                    let GeoDistanceBody { origin, to } = object.next_value()?;
                    build_field(to, Conversion::GeoDistance(origin))
                }
                "datetime_key" => build_field(object.next_value()?, Conversion::Datetime),
                "datetime" => Expression::from_datetime(&object.next_value::<String>()?)
                    .map_err(Error::custom)?,
                _ => return Ok(None),
            }
        },
    ))
}
