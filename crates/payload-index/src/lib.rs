//! Copy-on-write indexes of payload fields, and filter evaluation on them. There is no I/O.
//!
//! An index never changes the result of a filter. Evaluation is three-valued: where the indexes
//! cannot decide a row, it is an unverified match, and the caller applies
//! `Filter::matches_point` to that row's payload.
//!
//! A filter is compiled once per request (`CompiledFilter`) and bound to each shard
//! (`BoundFilter`). See `journal/decisions/filter-planner.md`.

mod bound_expression;
mod bound_filter;
mod compiled_filter;
mod entry_columns;
mod expression;
mod facets;
mod field_index;
mod field_order;
mod field_test;
mod field_values;
mod filter_size;
mod geo_keys;
mod keyword_prefixes;
mod pair_tree;
mod phrases;
mod possible_rows;
mod row_test;
mod text_scoring;
mod value_rules;

pub use bound_filter::{BoundFilter, Estimate, Matches};
pub use compiled_filter::CompiledFilter;
pub use entry_columns::{
    ColumnEncoder, Dictionaries, EntryBlock, EntryColumns, EntryRun, EntrySelector, EntryWord,
};
pub use facets::{KeyCounts, TermCount, extract_facet_values};
pub use field_index::{FieldIndex, FieldIndexBuilder, UpdateMode};
pub use field_order::{FieldOrder, Rank};
pub use field_values::{FieldValues, Term, encode_value_text, encode_values, extract_values};
pub use filter_size::{FilterSize, estimate_path_bytes};
pub use pair_tree::{LeafUpdate, ReplacedLeaves};
pub use possible_rows::PossibleRows;
pub use row_test::{ROW_TEST_COST_NS, RowSource};
pub use text_scoring::{TermFrequency, TextStatistics};
pub use value_rules::{FieldValuesV1, ValueRules};
