use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::*;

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
