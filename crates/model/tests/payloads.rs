//! The semantics of payload updates and projections. Comparisons include the key order.

use liveshard_model::*;

fn parse_payload(text: &str) -> Payload {
    Payload::from_object(&serde_json::from_str(text).unwrap())
}

fn parse_paths(texts: &str) -> Vec<JsonPath> {
    texts
        .split_whitespace()
        .map(|text| text.parse().unwrap())
        .collect()
}

#[test]
fn merge_sets_top_level_keys_and_deletes_null_keys() {
    let payload = parse_payload(r#"{"x":2.0,"y":null}"#);
    for (key, stored, expected) in [
        (
            "",
            r#"{"y":1,"x":{"z":1},"n":null}"#,
            r#"{"x":2.0,"n":null}"#,
        ),
        ("a.b", r#"{"a":1}"#, r#"{"a":{"b":{"x":2.0}}}"#),
        (
            "a[]",
            r#"{"a":[{"y":1},3]}"#,
            r#"{"a":[{"x":2.0},{"x":2.0}]}"#,
        ),
        ("a[1]", r#"{"a":[1,{}]}"#, r#"{"a":[1,{"x":2.0}]}"#),
        ("a[4000000000]", r#"{"a":[1]}"#, r#"{"a":[1]}"#),
        ("a[0]", "{}", r#"{"a":[]}"#),
    ] {
        let update = PayloadUpdate::Merge {
            payload: payload.clone(),
            key: parse_paths(key).pop(),
        };
        assert_eq!(
            update.apply_to_payload(&parse_payload(stored)),
            parse_payload(expected)
        );
    }
}

const STORED: &str = r#"{"a":{"x":1,"y":2},"b":[{"x":1,"y":2},3],"c":4}"#;

#[test]
fn deletion_follows_paths_and_is_idempotent() {
    for (keys, expected) in [
        ("a", r#"{"b":[{"x":1,"y":2},3],"c":4}"#),
        ("a.x b[].y c", r#"{"a":{"y":2},"b":[{"x":1},3]}"#),
        ("a b[]", r#"{"b":[],"c":4}"#),
        ("b[0] b.x c.x d", STORED),
    ] {
        let update = PayloadUpdate::DeleteKeys(parse_paths(keys));
        for stored in [STORED, expected] {
            assert_eq!(
                update.apply_to_payload(&parse_payload(stored)),
                parse_payload(expected)
            );
        }
    }
}

#[test]
fn projection_follows_paths() {
    for (keys, included, excluded) in [
        ("", "{}", STORED),
        ("c.x d", "{}", STORED),
        (
            "a.x b[].y",
            r#"{"a":{"x":1},"b":[{"y":2}]}"#,
            r#"{"a":{"y":2},"b":[{"x":1},3],"c":4}"#,
        ),
        (
            "c b[0].y b[].x a.y a.y.z b[7] b.x",
            r#"{"a":{"y":2},"b":[{"x":1,"y":2}],"c":4}"#,
            r#"{"a":{"x":1},"b":[{},3]}"#,
        ),
        (
            "a a.x b[1]",
            r#"{"a":{"x":1,"y":2},"b":[3]}"#,
            r#"{"b":[{"x":1,"y":2}],"c":4}"#,
        ),
    ] {
        for (selector, expected) in [
            (PayloadSelector::Include(parse_paths(keys)), included),
            (PayloadSelector::Exclude(parse_paths(keys)), excluded),
        ] {
            assert_eq!(
                selector.project_payload(&parse_payload(STORED)),
                Some(parse_payload(expected))
            );
        }
    }
}

/// Comparing each path with each element would take minutes.
#[test]
fn projection_of_many_paths_and_elements_ends() {
    let stored = parse_payload(&format!(r#"{{"a":{:?}}}"#, vec![[0; 0]; 1_000_000]));
    let paths = (0..limits::PATH_COUNT.max).map(|index| format!("a[][{index}]").parse().unwrap());
    let selector = PayloadSelector::Exclude(paths.collect());
    assert!(selector.project_payload(&stored) == Some(stored));
}

#[test]
fn size_limit_counts_one_copy_per_array_element() {
    let stored = parse_payload(&format!(r#"{{"a":{:?}}}"#, [0; 100]));
    let payload = parse_payload(&format!(r#"{{"x":"{}"}}"#, "x".repeat(1 << 20)));
    for (key, is_accepted) in [("", true), ("a[0]", true), ("a[]", false), ("a[].b", false)] {
        let update = PayloadUpdate::Merge {
            payload: payload.clone(),
            key: parse_paths(key).pop(),
        };
        assert_eq!(
            update.check_result_size(&stored).is_ok(),
            is_accepted,
            "{key}"
        );
    }
}

#[test]
fn selected_keys_are_parsed_only_at_the_top_level_and_may_have_escapes() {
    let payload =
        parse_payload(r#"{"skipped":{"price":1},"a\"b":[{"c":null}],"price":2.5,"text":"}"}"#);
    let selected = payload.parse_selected_keys(|key| ["price", "a\"b", "absent"].contains(&key));
    assert_eq!(
        Payload::from_object(&selected),
        parse_payload(r#"{"a\"b":[{"c":null}],"price":2.5}"#)
    );
}
