use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{vector::StoredVector, *};
use crate::Vector;

#[derive(Debug, PartialEq)]
struct ReleasedParams {
    dimension: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct ExtendedParams {
    element_bits: u8,
    dimension: u32,
}

#[derive(Debug, PartialEq)]
struct Config {
    vectors: Vec<ExtendedParams>,
}

define_format!(ReleasedParams {
    positional { dimension: u32, }
    tagged {}
});
define_format!(ExtendedParams {
    positional { dimension: u32, }
    tagged { element_bits: u8, }
});
define_format!(Config {
    positional { vectors: Vec<ExtendedParams>, }
    tagged {}
});

const RELEASED: ReleasedParams = ReleasedParams { dimension: 7 };
const UNSET: ExtendedParams = ExtendedParams {
    element_bits: 0,
    dimension: 7,
};
const SET: ExtendedParams = ExtendedParams {
    element_bits: 16,
    ..UNSET
};

fn convert_value<T: DeserializeOwned>(value: impl Serialize) -> postcard::Result<T> {
    postcard::from_bytes(&postcard::to_stdvec(&value).unwrap())
}

#[test]
fn tagged_field_with_its_default_value_changes_no_byte() {
    assert_eq!(postcard::to_stdvec(&UNSET), Ok(vec![7]));
    assert_eq!(
        postcard::to_stdvec(&Tagged(UNSET)),
        postcard::to_stdvec(&Tagged(RELEASED))
    );
    assert_eq!(convert_value(RELEASED), Ok(UNSET));
    assert_eq!(convert_value(Tagged(RELEASED)), Ok(Tagged(UNSET)));
}

#[test]
fn nested_tagged_field_is_encoded_only_by_name() {
    let config = Config {
        vectors: vec![UNSET, SET],
    };
    assert!(!has_positional_encoding(&config));
    let expected = b"\x27\x92\x91\x81\xa1t\x92\
        \x92\x91\x81\xa1p\xc4\x01\x07\x80\
        \x92\x91\x81\xa1p\xc4\x01\x07\x81\xacelement_bits\x10\x80";
    assert_eq!(postcard::to_stdvec(&Tagged(&config)).unwrap(), expected);
    assert_eq!(postcard::from_bytes(expected), Ok(Tagged(config)));
}

#[test]
fn unknown_tagged_field_is_refused() {
    assert!(convert_value::<Tagged<ReleasedParams>>(Tagged(SET)).is_err());
}

#[test]
fn added_and_widened_fields_decode_earlier_bytes() {
    #[derive(Serialize)]
    struct EarlierRecord {
        point_count: u16,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct LaterRecord {
        #[serde(default)]
        name: Option<String>,
        point_count: u64,
    }

    let expected = LaterRecord {
        name: None,
        point_count: 7,
    };
    assert_eq!(
        convert_value((Tagged(EarlierRecord { point_count: 7 }), "suffix")),
        Ok((Tagged(expected), "suffix".to_owned()))
    );
}

#[test]
fn file_has_version_2_only_if_a_tagged_field_is_set() {
    for (params, expected_version) in [(UNSET, 1), (SET, 2)] {
        let (version, body) = select_file_body(&params);
        assert_eq!(version, expected_version);
        let content = postcard::to_stdvec(&body).unwrap();
        assert_eq!(decode_file_body(version, &content), Ok(params));
    }
}

impl extensible_option::TaggedContent for ExtendedParams {
    fn from_content(content: bytes::Bytes) -> Result<Self, rmp_serde::decode::Error> {
        tagged::decode_tagged(&content)
    }
}

#[test]
fn extensible_option_is_an_option_until_a_tagged_field_is_set() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Request(#[serde(with = "extensible_option")] Option<ExtendedParams>);

    for (params, expected) in [
        (None, &b"\x00"[..]),
        (Some(UNSET), b"\x01\x07"),
        (
            Some(SET),
            b"\x02\x17\x92\x91\x81\xa1p\xc4\x01\x07\x81\xacelement_bits\x10",
        ),
    ] {
        assert_eq!(postcard::to_stdvec(&Request(params)).unwrap(), expected);
        assert_eq!(postcard::from_bytes(expected), Ok(Request(params)));
    }
}

#[test]
fn later_vector_kinds_share_a_container_with_released_vectors() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum LaterKind<'a> {
        Float16(&'a [u8]),
        Sparse { indexes: Vec<u32>, values: &'a [u8] },
    }

    let released_vector = Vector::from(vec![1.0]);
    let (indexes, values) = (vec![300], &1f32.to_le_bytes());
    let vectors = [
        StoredVector::Other(LaterKind::Float16(&[0, 0x3c])),
        StoredVector::Other(LaterKind::Sparse { indexes, values }),
        StoredVector::Float32(&[]),
        StoredVector::Float32(values),
    ];
    let expected = b"\x01\0\0\x02\0\x3c\
        \x01\0\x01\x01\xac\x02\x04\0\0\x80\x3f\
        \0\
        \x04\0\0\x80\x3f";
    assert_eq!(postcard::to_stdvec(&vectors).unwrap(), expected);
    assert!(convert_value::<Vector>(&vectors[0]).is_err());
    assert_eq!(convert_value(&vectors[3]), Ok(released_vector));
    assert_eq!(postcard::from_bytes(expected), Ok(vectors));
}

#[test]
fn sparse_vector_has_its_golden_bytes() {
    let vector = Vector::from_sparse(&[u32::MAX, 7], &[1.0, 2.0]).unwrap();
    let expected = b"\x01\0\0\x14\x02\0\0\0\x07\0\0\0\xff\xff\xff\xff\0\0\0\x40\0\0\x80\x3f";
    assert_eq!(postcard::to_stdvec(&vector).unwrap(), expected);
    assert_eq!(postcard::from_bytes(expected), Ok(vector));
    let mut unsorted = *expected;
    unsorted[8..12].fill(0xff);
    assert!(postcard::from_bytes::<Vector>(&unsorted).is_err());
}
