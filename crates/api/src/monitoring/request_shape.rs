//! Describes a request by its operators, payload keys and counts. Values and vectors are omitted,
//! because logs have more readers than the points.

use std::fmt::{Result, Write};

use liveshard_model::{
    Condition, Filter, PointChange, PointSelector, Predicate, QueryRequest, SearchEffort,
    WriteRequest,
};

use crate::{reads::Query, strict_mode::Request};

const MAX_SHAPE_BYTES: usize = 512;

/// Fails once it is full, which ends the traversal of a large request.
struct Shape(String);

impl Write for Shape {
    fn write_str(&mut self, text: &str) -> Result {
        let byte_count = text.floor_char_boundary(MAX_SHAPE_BYTES - self.0.len());
        self.0 += &text[..byte_count];
        (byte_count == text.len())
            .then_some(())
            .ok_or(std::fmt::Error)
    }
}

impl Request<'_> {
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Retrieval { .. } => "retrieve",
            Self::Scroll(_) => "scroll",
            Self::Count { .. } => "count",
            Self::Facet { .. } => "facet",
            Self::Queries(_) => "query",
            Self::Groups { .. } => "query-groups",
            Self::Matrix { .. } => "search-matrix",
            Self::Write(_) => "update",
            Self::IndexCreation(_) => "create-index",
        }
    }

    pub(super) fn format_shape(self) -> String {
        let mut shape = Shape(String::with_capacity(128));
        if shape.write_request(self).is_err() {
            shape.0 += "…";
        }
        shape.0
    }
}

impl Shape {
    fn write_request(&mut self, request: Request) -> Result {
        match request {
            Request::Retrieval { id_count } => write!(self, "{id_count} ids"),
            Request::Scroll(scroll) => {
                write!(self, "limit={}", scroll.limit)?;
                self.write_filter(&scroll.filter)
            }
            Request::Count { filter, .. } => {
                self.write_str("points")?;
                self.write_filter(filter)
            }
            Request::Facet { request, .. } => {
                write!(self, "key={} limit={}", request.key, request.limit)?;
                self.write_filter(&request.filter)
            }
            Request::Queries([query]) => self.write_query(query),
            Request::Queries(queries) => self.write_list("batch", queries, Self::write_query),
            Request::Groups {
                query,
                key,
                group_size,
            } => {
                write!(self, "group_by={key} group_size={group_size} ")?;
                self.write_query(query)
            }
            Request::Matrix {
                filter,
                sample_count,
                neighbor_count,
            } => {
                write!(self, "sample={sample_count} limit={neighbor_count}")?;
                self.write_filter(filter)
            }
            Request::Write(write) => self.write_update(write),
            Request::IndexCreation(key) => write!(self, "key={key}"),
        }
    }

    fn write_list<T>(
        &mut self,
        name: &str,
        items: &[T],
        write_item: fn(&mut Self, &T) -> Result,
    ) -> Result {
        self.write_str(name)?;
        for (index, item) in items.iter().enumerate() {
            self.write_str(if index == 0 { "[" } else { ", " })?;
            write_item(self, item)?;
        }
        self.write_str(if items.is_empty() { "[]" } else { "]" })
    }

    fn write_query(&mut self, query: &Query) -> Result {
        let QueryRequest {
            target,
            vector_name,
            limit,
            offset,
            effort,
            filter,
            ..
        } = &query.request;
        write!(self, "{} limit={limit}", <&str>::from(target))?;
        if *offset > 0 {
            write!(self, " offset={offset}")?;
        }
        if !vector_name.is_empty() {
            write!(self, " using={vector_name}")?;
        }
        match effort {
            SearchEffort::Exact => self.write_str(" exact")?,
            SearchEffort::Scaled(hnsw_ef) => write!(self, " hnsw_ef={hnsw_ef}")?,
            SearchEffort::Default | SearchEffort::Budgeted(..) => {}
        }
        self.write_filter(filter)?;
        if query.prefetches.is_empty() {
            return Ok(());
        }
        self.write_list(" prefetch", &query.prefetches, Self::write_query)
    }

    fn write_update(&mut self, write: &WriteRequest) -> Result {
        match write {
            WriteRequest::Upsert(points) => write!(self, "upsert {} points", points.len()),
            WriteRequest::ConditionalUpsert { points, condition } => {
                write!(self, "conditionally upsert {} points", points.len())?;
                (condition.update_filter.iter()).try_for_each(|filter| self.write_filter(filter))
            }
            WriteRequest::UpdateVectors { points, filter } => {
                write!(self, "update vectors of {} points", points.len())?;
                filter
                    .iter()
                    .try_for_each(|filter| self.write_filter(filter))
            }
            WriteRequest::Change { selector, change } => {
                self.write_str(match change {
                    PointChange::Delete => "delete",
                    PointChange::UpdatePayload(_) => "update payload of",
                    PointChange::DeleteVectors(_) => "delete vectors of",
                })?;
                match selector {
                    PointSelector::Ids(ids) => write!(self, " {} points", ids.len()),
                    PointSelector::Filter(filter) => {
                        self.write_str(" all points")?;
                        self.write_filter(filter)
                    }
                }
            }
            WriteRequest::Batch(writes) => self.write_list("batch", writes, Self::write_update),
        }
    }

    /// Begins each clause with a space.
    fn write_filter(&mut self, filter: &Filter) -> Result {
        let min_should = (filter.min_should.as_ref()).map_or(&[][..], |clause| &clause.conditions);
        for (name, conditions) in [
            (" must", &filter.must[..]),
            (" should", &filter.should),
            (" min_should", min_should),
            (" must_not", &filter.must_not),
        ] {
            if !conditions.is_empty() {
                self.write_list(name, conditions, Self::write_condition)?;
            }
        }
        Ok(())
    }

    fn write_condition(&mut self, condition: &Condition) -> Result {
        match condition {
            Condition::Field { key, predicate } => {
                write!(self, "{key} ")?;
                self.write_predicate(predicate)
            }
            Condition::HasId(ids) => write!(self, "has_id({})", ids.len()),
            Condition::HasVector(name) => write!(self, "has_vector({name})"),
            Condition::Nested { key, filter } => {
                write!(self, "{key} nested")?;
                self.write_filter(filter)
            }
            Condition::Filter(filter) => {
                self.write_str("filter")?;
                self.write_filter(filter)
            }
            Condition::Slice(_) => self.write_str("slice"),
        }
    }

    fn write_predicate(&mut self, predicate: &Predicate) -> Result {
        use Predicate::*;
        self.write_str(match predicate {
            MatchAny(values) | MatchAnyUuid(values) => {
                return write!(self, "match({})", values.len());
            }
            MatchExcept(values) | MatchExceptUuid(values) => {
                return write!(self, "except({})", values.len());
            }
            MatchText { .. } => "text",
            MatchPrefix(_) => "prefix",
            MatchSubstring(_) => "substring",
            Range(_) | ExactRange(_) | DatetimeRangeV1(_) | DatetimeRange(_) => "range",
            ValuesCount(_) => "values_count",
            IsEmpty => "is_empty",
            IsNull => "is_null",
            Geo(_) => "geo",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shape_of_a_large_filter_is_truncated_between_characters() {
        let condition = Condition::HasVector("é".repeat(200));
        let filter = &Filter {
            should: vec![condition; 1000],
            ..Filter::default()
        };
        let shape = Request::Count {
            filter,
            is_exact: true,
        }
        .format_shape();
        assert!(shape.starts_with("points should[has_vector(éé"), "{shape}");
        assert!(shape.ends_with("é…"), "{shape}");
        assert!(shape.len() <= MAX_SHAPE_BYTES + "…".len());
    }
}
