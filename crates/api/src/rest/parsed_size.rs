//! Estimates the memory that a JSON body needs when parsed, which can be 500 times its size.

use liveshard_model::estimate_json_tree_bytes;

use crate::requests::estimate_path_bytes;

/// For an object, such as a point, a condition or a query, with its copies.
const OBJECT_BYTES: usize = 1024;
/// For an array, such as a vector with the map that names it.
const ARRAY_BYTES: usize = 512;
/// For an array in an array, such as the vector of a point in the `batch` form.
const NESTED_ARRAY_BYTES: usize = OBJECT_BYTES + ARRAY_BYTES;
/// For an id, a match value or a string, without its text.
const ELEMENT_BYTES: usize = 48;

/// Only the objects and arrays of a smaller body can add up to a size that matters.
const MIN_SCANNED_BODY_BYTES: usize = 128 << 10;

const NUMBER_BLOCK_BYTES: usize = 224;

pub fn estimate_parsed_bytes(body: &[u8]) -> usize {
    if body.len() < MIN_SCANNED_BODY_BYTES {
        return body.len()
            + OBJECT_BYTES * memchr::memchr_iter(b'{', body).count()
            + ARRAY_BYTES * memchr::memchr_iter(b'[', body).count();
    }
    let (mut byte_count, mut max_payload_bytes) = (2 * body.len(), 0);
    let (mut depth, mut is_float, mut index) = (0_isize, false, 0);
    let mut is_object_value = false;
    // The offset and the depth of the key of the payload that is being scanned.
    let mut payload_key: Option<(usize, isize)> = None;
    while let Some(&byte) = body.get(index) {
        // Payloads are parsed one at a time, and stored as text.
        if matches!(byte, b',' | b'}')
            && let Some((offset, _)) = payload_key.take_if(|(_, key_depth)| *key_depth == depth)
        {
            max_payload_bytes =
                max_payload_bytes.max(estimate_json_tree_bytes(&body[offset..index]));
        }
        depth +=
            isize::from(matches!(byte, b'{' | b'[')) - isize::from(matches!(byte, b'}' | b']'));
        is_float |= byte == b'.';
        let token_bytes = match byte {
            b'{' => OBJECT_BYTES,
            b'[' if is_object_value => ARRAY_BYTES,
            b'[' => NESTED_ARRAY_BYTES,
            b',' if !std::mem::take(&mut is_float) => ELEMENT_BYTES,
            b'"' => {
                if body[index..].starts_with(b"\"payload") {
                    payload_key.get_or_insert((index, depth));
                }
                let start = index;
                index = find_closing_quote(body, index + 1).min(body.len());
                ELEMENT_BYTES + estimate_path_bytes(&body[start..index])
            }
            _ => 0,
        };
        byte_count += payload_key.map_or(token_bytes, |_| 0);
        if !byte.is_ascii_whitespace() {
            is_object_value = byte == b':';
        }
        index += 1;
        if byte == b'[' {
            let (len, integer_count) = scan_numbers(&body[index..]);
            byte_count += payload_key.map_or(integer_count * ELEMENT_BYTES, |_| 0);
            index += len;
        }
    }
    let truncated_payload = payload_key.map_or(&[][..], |(offset, _)| &body[offset..]);
    byte_count + max_payload_bytes.max(estimate_json_tree_bytes(truncated_payload))
}

/// Returns the length of the leading blocks of `text` that hold only numbers, and the number of
/// integers in them. Vectors are most of a large body, and the compiler vectorizes these loops.
fn scan_numbers(text: &[u8]) -> (usize, usize) {
    // Only `[`, `]`, `{`, `}` and `"` end an array of numbers.
    let is_structural = |byte: u8| matches!(byte | 0x20, b'{' | b'}') | (byte == b'"');
    let (mut len, mut integer_count) = (0, 0);
    for block in text.as_chunks::<NUMBER_BLOCK_BYTES>().0 {
        if (block.iter()).fold(false, |is_found, &byte| is_found | is_structural(byte)) {
            break;
        }
        let count_bytes =
            |expected| (block.iter()).fold(0_u8, |count, &byte| count + u8::from(byte == expected));
        // Per block, so that invalid text cannot cancel the integers before it.
        integer_count += usize::from(count_bytes(b',').saturating_sub(count_bytes(b'.')));
        len += NUMBER_BLOCK_BYTES;
    }
    (len, integer_count)
}

fn find_closing_quote(body: &[u8], mut index: usize) -> usize {
    while let Some(&byte) = body.get(index).filter(|&&byte| byte != b'"') {
        index += 1 + usize::from(byte == b'\\');
    }
    index
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn batch_form_counts_like_a_list_of_points() {
        const POINT_COUNT: usize = 20_000;
        let list = json!({"points": vec![json!({"id": 1, "vector": [0.5]}); POINT_COUNT]});
        let batch = json!({"ids": vec![1; POINT_COUNT], "vectors": vec![[0.5]; POINT_COUNT]});
        let [list_bytes, batch_bytes] =
            [list, batch].map(|body| estimate_parsed_bytes(body.to_string().as_bytes()));
        assert!(batch_bytes > list_bytes * 3 / 4, "{batch_bytes}");
    }

    #[test]
    fn each_integer_of_a_long_array_counts() {
        const ID_COUNT: usize = 100_000;
        let ids = json!({"points": Vec::from_iter(0..ID_COUNT)}).to_string();
        let invalid_ids = ids.replace(']', &".".repeat(ID_COUNT));
        for body in [ids, invalid_ids] {
            let element_bytes = estimate_parsed_bytes(body.as_bytes()) - 2 * body.len();
            assert!(element_bytes >= (ID_COUNT - NUMBER_BLOCK_BYTES) * ELEMENT_BYTES);
        }
    }

    #[test]
    fn each_step_of_a_path_counts() {
        let body = json!({"keys": vec![["a"; 32].join("."); 10_000]}).to_string();
        assert!(estimate_parsed_bytes(body.as_bytes()) > 32 * 10_000 * size_of::<String>());
    }

    #[test]
    fn only_the_largest_payload_counts_as_a_tree() {
        let compute_ratio = |points: Vec<Value>| {
            let body = json!({"points": points}).to_string();
            estimate_parsed_bytes(body.as_bytes()) / body.len()
        };
        let build_point = |value_count| {
            let payload = json!({"text": "\"}}", "values": vec![0.5; value_count]});
            json!({"id": 1, "payload": payload, "vector": vec![0.123_456_7; 384]})
        };
        assert_eq!(compute_ratio(vec![build_point(1000); 100]), 2);
        assert!(compute_ratio(vec![build_point(100_000)]) > size_of::<Value>() / "0.5,".len());
    }
}
