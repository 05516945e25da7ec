//! Compares updates of a payload's text with the same updates of a tree of values, which is how
//! release 0.1.0 applies them. Replicas of both releases must store equal bytes.

use liveshard_model::{JsonObject, JsonPath, PathStep, Payload, PayloadUpdate};
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};
use serde_json::Value;

fn coerce_to_object(value: &mut Value) -> &mut JsonObject {
    if !value.is_object() {
        *value = JsonObject::new().into();
    }
    value.as_object_mut().expect("the value is an object")
}

fn merge_at_path(target: &mut Value, steps: &[PathStep], patch: &JsonObject) {
    match steps {
        [] => {
            let object = coerce_to_object(target);
            object.extend(patch.clone());
            object.retain(|key, _| !patch.get(key).is_some_and(Value::is_null));
        }
        [PathStep::Key(key), steps @ ..] => {
            let child = coerce_to_object(target).entry(key).or_insert(Value::Null);
            merge_at_path(child, steps, patch);
        }
        _ if !target.is_array() => *target = Value::Array(Vec::new()),
        [step, steps @ ..] => {
            for child in select_children(target, step) {
                merge_at_path(child, steps, patch);
            }
        }
    }
}

fn delete_at_path(target: &mut Value, steps: &[PathStep]) {
    match (steps, target) {
        ([], _) => {}
        ([PathStep::Key(key)], Value::Object(object)) => {
            object.shift_remove(key);
        }
        ([PathStep::EveryElement], Value::Array(elements)) => elements.clear(),
        ([step, steps @ ..], target) => {
            for child in select_children(target, step) {
                delete_at_path(child, steps);
            }
        }
    }
}

fn select_children<'a>(value: &'a mut Value, step: &PathStep) -> &'a mut [Value] {
    match step {
        PathStep::Key(key) => value.get_mut(key).map(std::slice::from_mut),
        PathStep::Index(index) => value.get_mut(index).map(std::slice::from_mut),
        PathStep::EveryElement => value.as_array_mut().map(Vec::as_mut_slice),
    }
    .unwrap_or_default()
}

fn generate_key() -> impl Strategy<Value = String> {
    select(&["a", "b", "\"\n{"][..]).prop_map(String::from)
}

fn generate_object() -> impl Strategy<Value = JsonObject> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        any::<String>().prop_map(Value::from),
    ];
    let value = scalar.prop_recursive(3, 16, 3, |child| {
        prop_oneof![
            vec(child.clone(), 0..3).prop_map(Value::from),
            vec((generate_key(), child), 0..4).prop_map(Value::from_iter),
        ]
    });
    vec((generate_key(), value), 0..5).prop_map(JsonObject::from_iter)
}

fn generate_path() -> impl Strategy<Value = JsonPath> {
    let step = prop_oneof![
        generate_key().prop_map(PathStep::Key),
        (0..2usize).prop_map(PathStep::Index),
        Just(PathStep::EveryElement),
    ];
    (generate_key(), vec(step, 0..3)).prop_map(|(key, steps)| JsonPath {
        steps: [vec![PathStep::Key(key)], steps].concat(),
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn merge_gives_the_same_text(
        stored in generate_object(),
        patch in generate_object(),
        key in proptest::option::of(generate_path()),
    ) {
        let mut expected = Value::Object(stored.clone());
        merge_at_path(&mut expected, key.as_ref().map_or(&[], |key| &key.steps), &patch);
        let update = PayloadUpdate::Merge { payload: Payload::from_object(&patch), key };
        let actual = update.apply_to_payload(&Payload::from_object(&stored));
        prop_assert_eq!(actual, Payload::from_object(expected.as_object().unwrap()));
    }

    #[test]
    fn deletion_gives_the_same_text(stored in generate_object(), keys in vec(generate_path(), 0..4)) {
        let mut expected = Value::Object(stored.clone());
        keys.iter().for_each(|key| delete_at_path(&mut expected, &key.steps));
        let actual = PayloadUpdate::DeleteKeys(keys).apply_to_payload(&Payload::from_object(&stored));
        prop_assert_eq!(actual, Payload::from_object(expected.as_object().unwrap()));
    }
}
