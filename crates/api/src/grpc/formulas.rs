//! The protobuf form of formulas.

use liveshard_model::{
    Conversion, DecayShape, Expression, Filter, Operator, QueryTarget, Result, Variable,
};
use qdrant_client::qdrant::{self as proto, expression::Variant};

use super::{
    filters::{decode_condition, decode_geo_point},
    values::decode_object,
};
use crate::{
    errors::require_field,
    rankings::{build_decay, build_formula},
};

pub fn decode_formula(formula: proto::Formula) -> Result<QueryTarget> {
    let expression = decode_expression(require_field(formula.expression, "expression")?)?;
    build_formula(expression, decode_object(formula.defaults)?)
}

fn decode_expression(expression: proto::Expression) -> Result<Expression> {
    let build_field = |key: String, conversion| {
        Ok(Expression::Variable(
            Variable::Field(key.parse()?),
            conversion,
        ))
    };
    let (operator, operands) = match require_field(expression.variant, "expression.variant")? {
        Variant::Constant(value) => return Ok(Expression::Constant(value.into())),
        Variant::Variable(text) => {
            return Ok(Expression::Variable(text.parse()?, Conversion::Number));
        }
        Variant::Condition(condition) => {
            let filter = Filter::from(decode_condition(condition)?);
            return Ok(Expression::Condition(filter.into()));
        }
        Variant::GeoDistance(distance) => {
            let origin = decode_geo_point(require_field(distance.origin, "origin")?);
            return build_field(distance.to, Conversion::GeoDistance(origin));
        }
        Variant::Datetime(text) => return Expression::from_datetime(&text),
        Variant::DatetimeKey(key) => return build_field(key, Conversion::Datetime),
        Variant::LinDecay(decay) => return decode_decay(DecayShape::Linear, *decay),
        Variant::ExpDecay(decay) => return decode_decay(DecayShape::Exponential, *decay),
        Variant::GaussDecay(decay) => return decode_decay(DecayShape::Gaussian, *decay),
        Variant::Sum(list) => (Operator::Sum, list.sum),
        Variant::Mult(list) => (Operator::Product, list.mult),
        Variant::Max(list) => (Operator::Max, list.max),
        Variant::Min(list) => (Operator::Min, list.min),
        Variant::Neg(operand) => (Operator::Negation, vec![*operand]),
        Variant::Abs(operand) => (Operator::Abs, vec![*operand]),
        Variant::Sqrt(operand) => (Operator::Sqrt, vec![*operand]),
        Variant::Exp(operand) => (Operator::Exp, vec![*operand]),
        Variant::Ln(operand) => (Operator::Ln, vec![*operand]),
        Variant::Log10(operand) => (Operator::Log10, vec![*operand]),
        Variant::Acosh(operand) => (Operator::Acosh, vec![*operand]),
        Variant::Pow(power) => {
            let base = require_field(power.base, "base")?;
            let exponent = require_field(power.exponent, "exponent")?;
            (Operator::Power, vec![*base, *exponent])
        }
        Variant::Div(division) => {
            let by_zero_default = division.by_zero_default.map(f64::from);
            let left = require_field(division.left, "left")?;
            let right = require_field(division.right, "right")?;
            (Operator::Division { by_zero_default }, vec![*left, *right])
        }
    };
    let operands = operands.into_iter().map(decode_expression);
    Ok(Expression::Operation(
        operator,
        operands.collect::<Result<_>>()?,
    ))
}

fn decode_decay(shape: DecayShape, decay: proto::DecayParamsExpression) -> Result<Expression> {
    let input = decode_expression(*require_field(decay.x, "x")?)?;
    let target = decay.target.map(|target| decode_expression(*target));
    Ok(build_decay(
        shape,
        input,
        target.transpose()?,
        decay.scale,
        decay.midpoint,
    ))
}
