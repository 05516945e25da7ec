//! Compares encodings with `golden.txt`, whose lines have a name and hexadecimal bytes.

use std::any::type_name;

use serde::{Serialize, de::DeserializeOwned};

pub fn get_golden_bytes(name: &str) -> Option<Vec<u8>> {
    let mut lines = include_str!("golden.txt").lines();
    let text = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))?;
    Some(hex::decode(text).unwrap())
}

pub fn assert_golden_bytes(name: &str, content: &[u8]) {
    let is_equal = get_golden_bytes(name).is_some_and(|expected| expected == content);
    assert!(
        is_equal,
        "golden.txt lacks: {name} {}",
        hex::encode(content)
    );
}

fn assert_encoding<T: Serialize + DeserializeOwned>(name: &str, value: &T) -> Vec<u8> {
    let content = postcard::to_stdvec(value).unwrap();
    assert_golden_bytes(name, &content);
    let (decoded, suffix) = postcard::take_from_bytes::<T>(&content).expect(name);
    assert_eq!(postcard::to_stdvec(&decoded).unwrap(), content, "{name}");
    assert!(suffix.is_empty(), "{name} has undecoded bytes");
    content
}

pub fn assert_golden_value<T: Serialize + DeserializeOwned>(name: &str, value: T) {
    assert_encoding(name, &value);
}

/// `values` has one value per variant of the enum `T`, in declaration order.
pub fn assert_golden_variants<T: Serialize + DeserializeOwned, const N: usize>(values: [T; N]) {
    let name = type_name::<T>().rsplit("::").next().unwrap();
    for (index, value) in values.iter().enumerate() {
        let content = assert_encoding(&format!("{name}.{index}"), value);
        assert_eq!(usize::from(content[0]), index, "variant index in {name}");
    }
    assert_eq!(
        postcard::from_bytes::<T>(&[N as u8]).err(),
        Some(postcard::Error::SerdeDeCustom),
        "variant {N} of {name} has no golden bytes"
    );
}

/// Creates a struct that has private fields, from their names.
pub fn convert_json<T: DeserializeOwned>(json: serde_json::Value) -> T {
    serde_json::from_value(json).unwrap()
}
