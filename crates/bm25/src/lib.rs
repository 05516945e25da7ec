//! The sparse vectors of the `qdrant/bm25` model. With the `idf` modifier, the dot product of a
//! query's and a document's vector is their BM25 score.
//!
//! Collections store these vectors, and clients compute them too, so the index of a token must never change.
//! A document has the tokens of one analyzer, and a query those of all.

mod options;

use std::collections::BTreeMap;

use liveshard_model::{ClusterVersion, Error, JsonObject, Result, Vector, limits};
use murmur3_32::Murmur3;

use crate::options::Options;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TextRole {
    Document,
    Query,
}

/// Fails with `Error::Unsupported` unless `model` names BM25.
pub fn embed_text(
    model: &str,
    options: JsonObject,
    text: &str,
    role: TextRole,
    cluster_version: ClusterVersion,
) -> Result<Vector> {
    if !matches!(&*model.to_lowercase(), "qdrant/bm25" | "bm25") {
        return Err(Error::Unsupported(format!(
            "liveshard does not support server-side inference other than `qdrant/bm25`, got the model {model:?}"
        )));
    }
    let options = Options::from_json(options)?;
    let params = options.to_text_params()?;
    let (mut frequencies, mut token_count) = (BTreeMap::<u32, f64>::new(), 0.0);
    let mut add_token = |token: &str| {
        let index = Murmur3::hash(0, token).cast_signed().unsigned_abs();
        *frequencies.entry(index).or_default() += 1.0;
        token_count += 1.0;
        limits::SPARSE_ELEMENT_COUNT.check_value(frequencies.len())
    };
    match role {
        TextRole::Query => params.visit_bm25_query_tokens(text, add_token)?,
        TextRole::Document => {
            // The queries of release 0.4.0 have only its own tokens.
            let latest_params =
                (cluster_version >= ClusterVersion::V5).then(|| params.to_latest_version());
            let params = latest_params.flatten().unwrap_or(params);
            (params.iterate_bm25_tokens(text)).try_for_each(|token| add_token(&token))?;
        }
    }
    let Options { k, b, avg_len, .. } = options;
    let length_factor = 1.0 - b + b * token_count / avg_len;
    let elements = frequencies
        .into_iter()
        .map(|(index, frequency)| match role {
            TextRole::Query => (index, 1.0),
            TextRole::Document => (
                index,
                (frequency * (k + 1.0) / (frequency + k * length_factor)) as f32,
            ),
        });
    Ok(Vector::from_sorted_elements(&Vec::from_iter(elements)))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn embed_with_options(options: Value, text: &str, role: TextRole) -> Result<Vector> {
        embed_text(
            "Qdrant/bm25",
            options.as_object().unwrap().clone(),
            text,
            role,
            ClusterVersion::LATEST,
        )
    }

    fn list_indexes(vector: Result<Vector>) -> Vec<u32> {
        let vector = vector.unwrap();
        let elements = vector.as_sparse().unwrap().iterate_elements();
        elements.map(|(index, _)| index).collect()
    }

    fn hash_tokens(tokens: &str) -> Vec<u32> {
        let verbatim = json!({"language": "none", "lowercase": false, "tokenizer": "whitespace"});
        list_indexes(embed_with_options(verbatim, tokens, TextRole::Document))
    }

    #[test]
    fn query_has_the_tokens_of_each_release_and_of_qdrant() {
        let folding = json!({"ascii_folding": true, "language": "none"});
        let arabic = json!({"tokenizer": "multilingual", "language": "none"});
        for (options, text, expected_tokens) in [
            (&folding, "m² qəhvə café", "m² m2 q@hv@ qahva cafe"),
            (&arabic, "يوان", "يوان یوان"),
        ] {
            let query = embed_with_options(options.clone(), text, TextRole::Query);
            assert_eq!(list_indexes(query), hash_tokens(expected_tokens), "{text}");
        }
        for (version, expected_token) in [(ClusterVersion::V4, "m²"), (ClusterVersion::V5, "m2")] {
            let options = folding.as_object().unwrap().clone();
            let document = embed_text("bm25", options, "m²", TextRole::Document, version);
            assert_eq!(list_indexes(document), hash_tokens(expected_token));
        }
    }

    #[test]
    fn stop_word_with_a_diacritic_is_dropped() {
        for (name, value) in [
            ("ascii_folding", json!(true)),
            ("tokenizer", json!("multilingual")),
        ] {
            for role in [TextRole::Document, TextRole::Query] {
                let options = json!({"language": "german", name: value});
                let vector = embed_with_options(options, "Hut für Kinder", role);
                assert_eq!(list_indexes(vector), hash_tokens("hut kind"), "{name}");
            }
        }
    }

    #[test]
    fn document_has_the_hashes_of_its_stems_and_saturated_frequencies() {
        // 613,153,351 is the MurmurHash3 of "hello", and 4,138,058,784 = 2^32 - 156,908,512 that of "foo".
        let vector = embed_with_options(
            json!({"avg_len": 3}),
            "The foos, Hello FOO!",
            TextRole::Document,
        );
        assert_eq!(
            vector,
            Vector::from_sparse(&[613_153_351, 156_908_512], &[1.0, 1.375])
        );
    }

    #[test]
    fn options_select_the_tokens() {
        let verbatim = json!({"language": "none", "lowercase": false, "tokenizer": "whitespace"});
        for (options, text, expected_tokens) in [
            (
                json!({}),
                "She's running to the shoe-shops",
                "run shoe shop",
            ),
            (
                json!({"language": "de", "stemmer": null}),
                "die Häuser",
                "haus",
            ),
            (
                json!({"stemmer": {"type": "none"}, "stopwords": {}}),
                "the shops",
                "the shops",
            ),
            (
                json!({"stemmer": {"type": "snowball", "language": "spanish"}}),
                "the gatos",
                "gat",
            ),
            (
                json!({"stopwords": {"languages": ["french"], "custom": ["Red"]}}),
                "le red the",
                "the",
            ),
            (
                json!({"ascii_folding": true, "language": "none"}),
                "Ação Straße мир",
                "acao strasse мир",
            ),
            (
                json!({"tokenizer": "multilingual"}),
                "the Cafés: 我在北京",
                "cafe 我 在 北京",
            ),
            (
                json!({"min_token_len": 3, "max_token_len": 4}),
                "ox cats zebra",
                "cat",
            ),
            (
                json!({"tokenizer": "whitespace", "lowercase": false}),
                "The A-1",
                "The A-1",
            ),
        ] {
            let expected =
                embed_with_options(verbatim.clone(), expected_tokens, TextRole::Query).unwrap();
            assert_eq!(
                embed_with_options(options, text, TextRole::Query),
                Ok(expected),
                "{text}"
            );
        }
    }

    #[test]
    fn invalid_options_are_named() {
        for (options, expected_text) in [
            (json!({"b": 1.5}), "`b`"),
            (json!({"k": -1}), "`k`"),
            (json!({"avg_len": 0}), "`avg_len`"),
            (json!({"lowercase": 1}), "lowercase"),
            (json!({"language": "englsh"}), "englsh"),
            (json!({"stopwords": "armenian"}), "stop words"),
            (
                json!({"stemmer": {"type": "snowball", "language": "hebrew"}}),
                "stemmer",
            ),
            (json!({"tokenizer": "code"}), "`tokenizer`"),
        ] {
            let error = embed_with_options(options, "text", TextRole::Query).unwrap_err();
            assert!(error.to_string().contains(expected_text), "{error}");
        }
    }
}
