//! The file that holds some rows of one field index.

use std::io;

use bytes::Bytes;
use liveshard_model::FieldType;
use liveshard_payload_index::{FieldIndex, FieldValues, FieldValuesV1};
use liveshard_rows::Row;
use liveshard_runtime::FileFormat;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize, Serializer};

const FORMAT: FileFormat = FileFormat {
    magic: *b"LSFIELDS",
    version: 2,
};

pub(super) fn encode_field_file(index: &FieldIndex, rows: &RoaringBitmap) -> Bytes {
    let rows = rows.iter().map(|row| (row, index.get_row_values(row)));
    FORMAT.encode_value(&Sequence(rows))
}

/// Has the encoding of a `Vec` of the iterator's items.
struct Sequence<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Sequence<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

/// Decodes one row at a time, because earlier releases did not limit the terms of a file.
pub(super) fn decode_field_file(
    content: &[u8],
    field_type: FieldType,
) -> io::Result<impl Iterator<Item = io::Result<(Row, FieldValues)>>> {
    let (version, (row_count, body)) = FORMAT.decode_by_version(content, |version, body| {
        Ok((version, postcard::take_from_bytes::<usize>(body)?))
    })?;
    let mut deserializer = postcard::Deserializer::from_bytes(body);
    Ok((0..row_count).map(move |_| {
        let result = match version {
            1 => <(Row, FieldValuesV1)>::deserialize(&mut deserializer)
                .map(|(row, values)| (row, FieldValues::from_v1(values, field_type.clone()))),
            _ => Deserialize::deserialize(&mut deserializer),
        };
        result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }))
}
