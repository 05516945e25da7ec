//! Validation of requests. A `prepare_*` method also rewrites its request into the form that
//! shards expect: it normalizes cosine vectors and binds predicates.

use crate::*;

/// Validates the name of a new collection or alias.
pub fn validate_name(name: &str) -> Result<()> {
    limits::NAME_LENGTH.check_value(name.chars().count())?;
    validate_path_segment("collection or alias name", name)
}

fn validate_path_segment(description: &str, name: &str) -> Result<()> {
    let is_forbidden =
        |character: &char| character.is_control() || r#"<>:"/\|?*"#.contains(*character);
    if let Some(character) = name.chars().find(is_forbidden) {
        return Err(Error::OutOfRange(format!(
            "{description} {name:?} must not contain {character:?}"
        )));
    }
    if matches!(name, "." | "..") {
        return Err(Error::OutOfRange(format!(
            "{description} {name:?} is not usable as a URL path segment"
        )));
    }
    Ok(())
}

impl AliasOperation {
    /// Validates the name that the operation creates, if any.
    pub fn validate(&self) -> Result<()> {
        match self {
            Self::Create(alias) => validate_name(&alias.alias_name),
            Self::Rename { new_alias_name, .. } => validate_name(new_alias_name),
            Self::Delete { .. } => Ok(()),
        }
    }
}

impl VectorParams {
    pub fn validate_for_name(self, name: &str) -> Result<()> {
        limits::VECTOR_NAME_BYTE_COUNT.check_value(name.len())?;
        validate_path_segment("vector name", name)?;
        match self.sparse {
            None => limits::DIMENSION.check_value(self.dimension),
            Some(sparse) if self == Self::from_sparse(sparse) => Ok(()),
            Some(_) => Err(Error::InvalidInput(format!(
                "sparse vector {name:?} must have the size 0 and the distance Dot, got {self:?}"
            ))),
        }
    }
}

impl CreateCollection {
    pub fn validate(&self) -> Result<()> {
        limits::TUNING_BYTE_COUNT.check_value(self.tuning.as_bytes().len())?;
        self.validate_for_restore()
    }

    /// Accepts tuning parameters of any size, because earlier releases let updates enlarge them.
    pub fn validate_for_restore(&self) -> Result<()> {
        limits::VECTOR_NAME_COUNT.check_value(self.vectors.len())?;
        for (name, params) in &self.vectors {
            params.validate_for_name(name)?;
        }
        if let Some(shard_count) = self.shard_count {
            limits::SHARD_COUNT.check_value(shard_count as usize)?;
        }
        validate_replication_factor(self.replication_factor)?;
        limits::PAYLOAD_DEPTH.check_value(measure_depth(self.tuning.as_bytes()))
    }
}

impl UpdateCollection {
    pub fn validate(&self) -> Result<()> {
        validate_replication_factor(self.replication_factor)?;
        validate_payload(&self.tuning_patch, limits::TUNING_BYTE_COUNT)
    }
}

impl FieldSchema {
    pub fn validate_for_key(&self, key: &JsonPath) -> Result<()> {
        key.validate()?;
        if let Some(analysis) = self.get_text_params().and_then(|params| params.analysis) {
            limits::STOP_WORD_BYTE_COUNT.check_value(analysis.count_custom_stop_word_bytes())?;
        }
        if let FieldType::Text(params) = &self.field_type
            && let Some(max_length) = params.max_token_length
            && let min_length = params.min_token_length.unwrap_or(1)
            && max_length < min_length
        {
            return Err(Error::OutOfRange(format!(
                "max_token_length must be at least min_token_length ({min_length}), got {max_length}"
            )));
        }
        validate_payload(&self.tuning, limits::TUNING_BYTE_COUNT)
    }
}

impl CollectionConfig {
    /// Fails with `Error::InvalidInput` if the collection has no vector called `name`. Client
    /// frameworks search for the start of the message.
    pub fn get_vector_params(&self, name: &str) -> Result<VectorParams> {
        self.vectors.get(name).copied().ok_or_else(|| {
            let subject = match name {
                "" => &format!(
                    "the request names no vector, expected one of {:?}",
                    self.vectors.keys()
                ),
                _ => name,
            };
            Error::InvalidInput(format!(
                "Wrong input: Not existing vector name error: {subject}"
            ))
        })
    }

    /// Validates the creation or replacement of the payload index of `key`.
    pub fn validate_payload_index(&self, key: &JsonPath, schema: &FieldSchema) -> Result<()> {
        schema.validate_for_key(key)?;
        if !self.payload_schema.contains_key(key) {
            limits::PAYLOAD_INDEX_COUNT.check_value(self.payload_schema.len() + 1)?;
        }
        Ok(())
    }

    pub fn prepare_write(&self, request: &mut WriteRequest) -> Result<()> {
        match request {
            WriteRequest::Upsert(points) => self.prepare_points(points, None),
            WriteRequest::ConditionalUpsert { points, condition } => {
                self.prepare_points(points, condition.update_filter.as_mut())
            }
            WriteRequest::UpdateVectors { points, filter } => {
                if let Some(point) = points.iter().find(|point| point.vectors.is_empty()) {
                    return Err(Error::OutOfRange(format!(
                        "a vector update must specify vectors to update for point {}",
                        point.id
                    )));
                }
                self.prepare_points(points, filter.as_mut())
            }
            WriteRequest::Batch(operations) => {
                limits::BATCH_OPERATION_COUNT.check_value(operations.len())?;
                let filter_count: usize = (operations.iter())
                    .map(WriteRequest::count_filtered_operations)
                    .sum();
                limits::BATCH_FILTER_COUNT.check_value(filter_count * self.shard_count as usize)?;
                operations
                    .iter_mut()
                    .try_for_each(|operation| self.prepare_write(operation))
            }
            WriteRequest::Change { selector, change } => {
                match selector {
                    PointSelector::Ids(ids) => validate_write_size(ids.len())?,
                    PointSelector::Filter(filter) => self.prepare_filter(filter)?,
                }
                match change {
                    PointChange::Delete => Ok(()),
                    PointChange::UpdatePayload(update) => validate_payload_update(update),
                    PointChange::DeleteVectors(names) if names.is_empty() => {
                        Err(Error::OutOfRange(
                            "a vector deletion must specify vector names to delete".into(),
                        ))
                    }
                    PointChange::DeleteVectors(names) => {
                        limits::VECTOR_NAME_COUNT.check_value(names.len())?;
                        self.validate_vector_names(names)
                    }
                }
            }
        }
    }

    pub fn validate_retrieve(&self, ids: &[PointId], projection: &Projection) -> Result<()> {
        limits::BATCH_POINT_COUNT.check_value(ids.len())?;
        self.validate_projection(projection)
    }

    pub fn prepare_scroll(&self, request: &mut ScrollRequest) -> Result<()> {
        limits::RESULT_COUNT.check_value(request.limit)?;
        self.validate_projection(&request.projection)?;
        self.prepare_filter(&mut request.filter)
    }

    /// Returns the type of the index of `request.key`.
    pub fn prepare_facets(&self, request: &mut FacetRequest) -> Result<FieldType> {
        use FieldType::{Bool, Integer, Keyword, Uuid};
        limits::RESULT_COUNT.check_value(request.limit)?;
        self.prepare_filter(&mut request.filter)?;
        self.require_index("a facet", &request.key, &[Keyword, Integer, Bool, Uuid])
    }

    /// Returns the type of the index by which `order_by` sorts.
    pub fn get_order_type(&self, order_by: &OrderBy) -> Result<FieldType> {
        use FieldType::{Datetime, Float, Integer};
        self.require_index("`order_by`", &order_by.key, &[Integer, Float, Datetime])
    }

    fn require_index(
        &self,
        feature: &str,
        key: &JsonPath,
        field_types: &[FieldType],
    ) -> Result<FieldType> {
        let field_type = self
            .payload_schema
            .get(key)
            .map(|schema| schema.field_type.clone());
        field_type
            .filter(|field_type| field_types.contains(&field_type.to_base_type()))
            .ok_or_else(|| {
                let type_names = format!("{field_types:?}").to_lowercase();
                Error::InvalidInput(format!(
                    "{feature} needs a payload index of `{key}` with one of the types {type_names}"
                ))
            })
    }

    fn prepare_points(&self, points: &mut [Point], filter: Option<&mut Filter>) -> Result<()> {
        validate_write_size(points.len())?;
        for point in points {
            for (name, vector) in &mut point.vectors {
                let params = self.get_vector_params(name)?;
                params.prepare_vector(name, vector, format_args!("point {}", point.id))?;
            }
            validate_payload(&point.payload, limits::PAYLOAD_BYTE_COUNT)?;
        }
        filter.map_or(Ok(()), |filter| self.prepare_filter(filter))
    }

    fn validate_vector_names(&self, names: &[VectorName]) -> Result<()> {
        names
            .iter()
            .try_for_each(|name| self.get_vector_params(name).map(drop))
    }

    pub(crate) fn validate_projection(&self, projection: &Projection) -> Result<()> {
        if let VectorSelector::Include(names) = &projection.vectors {
            self.validate_vector_names(names)?;
        }
        match &projection.payload {
            PayloadSelector::Include(paths) | PayloadSelector::Exclude(paths) => {
                validate_paths(paths)
            }
            PayloadSelector::None | PayloadSelector::All => Ok(()),
        }
    }
}

fn validate_replication_factor(factor: Option<u32>) -> Result<()> {
    factor.map_or(Ok(()), |factor| {
        limits::REPLICATION_FACTOR.check_value(factor as usize)
    })
}

fn validate_write_size(point_count: usize) -> Result<()> {
    if point_count == 0 {
        return Err(Error::InvalidInput(
            "empty update request: points must have at least 1 element".into(),
        ));
    }
    limits::BATCH_POINT_COUNT.check_value(point_count)
}

fn validate_paths(paths: &[JsonPath]) -> Result<()> {
    limits::PATH_COUNT.check_value(paths.len())?;
    paths.iter().try_for_each(JsonPath::validate)
}

fn validate_payload_update(update: &PayloadUpdate) -> Result<()> {
    match update {
        PayloadUpdate::Merge { payload, key } => {
            validate_paths(key.as_slice())?;
            validate_payload(payload, limits::PAYLOAD_BYTE_COUNT)?;
            key.as_ref().map_or(Ok(()), |key| {
                let depth = key.steps.len() + measure_depth(payload.as_bytes());
                limits::MERGED_PAYLOAD_DEPTH.check_value(depth)
            })
        }
        PayloadUpdate::Replace(payload) => validate_payload(payload, limits::PAYLOAD_BYTE_COUNT),
        PayloadUpdate::DeleteKeys(keys) => validate_paths(keys),
    }
}

fn validate_payload(payload: &Payload, size_limit: limits::Limit) -> Result<()> {
    size_limit.check_value(payload.as_bytes().len())?;
    limits::PAYLOAD_DEPTH.check_value(measure_depth(payload.as_bytes()))
}

/// Works on the text, because a payload of unknown depth may exceed the parser's recursion limit.
fn measure_depth(mut json: &[u8]) -> usize {
    let (mut depth, mut max_depth) = (0, 0);
    while let Some(byte) = json.split_off_first() {
        match byte {
            b'"' => skip_string(&mut json),
            b'{' | b'[' => {
                depth += 1;
                max_depth = max_depth.max(depth);
            }
            b'}' | b']' => depth -= 1,
            _ => {}
        }
    }
    max_depth
}

/// Advances `json`, which starts inside a string, past the closing quote.
fn skip_string(json: &mut &[u8]) {
    while let Some(position) = memchr::memchr2(b'"', b'\\', json) {
        let is_escape = json[position] == b'\\';
        *json = &json[position + 1..];
        if !is_escape {
            return;
        }
        json.split_off_first();
    }
}
