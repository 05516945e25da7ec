//! The file that holds some rows of one field index.

use std::io;

use bytes::Bytes;
use liveshard_model::{ClusterVersion, FieldType};
use liveshard_payload_index::{FieldIndex, FieldValues, FieldValuesV1};
use liveshard_rows::Row;
use liveshard_runtime::FileFormat;
use roaring::RoaringBitmap;

const FORMAT: FileFormat = FileFormat {
    magic: *b"LSFIELDS",
    version: 2,
};

/// In cluster version 1, a node of release 0.1.0 may copy the file.
pub(super) fn encode_field_file(
    index: &FieldIndex,
    rows: &RoaringBitmap,
    cluster_version: ClusterVersion,
) -> Bytes {
    let rows = rows.iter().map(|row| (row, index.get_row_values(row)));
    if cluster_version >= ClusterVersion::V2 {
        return FORMAT.encode_value(&Vec::from_iter(rows));
    }
    let rows = rows.map(|(row, values)| (row, values.into_v1(index.get_field_type())));
    FORMAT.with_version(1).encode_value(&Vec::from_iter(rows))
}

pub(super) fn decode_field_file(
    content: &[u8],
    field_type: FieldType,
) -> io::Result<Vec<(Row, FieldValues)>> {
    FORMAT.decode_by_version(content, |version, body| {
        if version > 1 {
            return postcard::from_bytes(body);
        }
        let rows: Vec<(Row, FieldValuesV1)> = postcard::from_bytes(body)?;
        let convert_row = |(row, values)| (row, FieldValues::from_v1(values, field_type));
        Ok(rows.into_iter().map(convert_row).collect())
    })
}
