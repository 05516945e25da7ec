//! The table from gRPC methods to their handlers.

use std::{
    sync::{Arc, LazyLock},
    time::Instant,
};

use axum::{Router, body::Body, routing::post};
use liveshard_model::{Result, Service};
use prost_reflect::{DescriptorPool, MessageDescriptor};
use qdrant_client::qdrant as proto;
use tonic::service::Routes;

use super::{
    QDRANT_DESCRIPTORS,
    call::{encode_error, serve_call},
    collections, legacy_queries, matrix, points, queries, reads, snapshots,
};
use crate::{
    PROTOCOL_VERSION, SERVER_TITLE,
    errors::{NODE_SNAPSHOTS, SHARD_KEYS, build_unsupported_error},
    server::MAX_PUBLIC_BODY_BYTES,
};

const MAX_MESSAGE_BYTES: usize = 64 << 20;

const UNSUPPORTED_METHODS: &[(&str, &str)] = &[
    ("Collections/CreateShardKey", SHARD_KEYS),
    ("Collections/DeleteShardKey", SHARD_KEYS),
    ("Collections/ListShardKeys", SHARD_KEYS),
    ("Snapshots/CreateFull", NODE_SNAPSHOTS),
    ("Snapshots/ListFull", NODE_SNAPSHOTS),
    ("Snapshots/DeleteFull", NODE_SNAPSHOTS),
];

/// Each route also fills in the `time` field of its handler's response.
macro_rules! define_routes {
    ($service:ident; $($method:literal => $handler:path;)*) => {
        Routes::default().into_axum_router()$(.route(concat!("/qdrant.", $method), {
            let (service, descriptor) = ($service.clone(), get_request_descriptor($method));
            post(async move |request| {
                let service = &*service;
                let handler = |message| async move {
                    let start_time = Instant::now();
                    let mut response = $handler(service, message).await?;
                    response.time = start_time.elapsed().as_secs_f64();
                    Ok(response)
                };
                serve_call(request, &descriptor, MAX_MESSAGE_BYTES, handler).await
            })
        }))*
    };
}

pub fn build_router(service: &Arc<dyn Service>) -> Router {
    let mut router = define_routes! {
        service;
        "Collections/Get" => collections::get_collection;
        "Collections/List" => collections::list_collections;
        "Collections/Create" => collections::create_collection;
        "Collections/Update" => collections::update_collection;
        "Collections/Delete" => collections::delete_collection;
        "Collections/CollectionExists" => collections::check_existence;
        "Collections/UpdateAliases" => collections::update_aliases;
        "Collections/ListAliases" => collections::list_aliases;
        "Collections/ListCollectionAliases" => collections::list_collection_aliases;
        "Collections/CollectionClusterInfo" => collections::list_replicas;
        "Collections/UpdateCollectionClusterSetup" => collections::change_shard;

        "Points/Upsert" => points::upsert_points;
        "Points/Delete" => points::delete_points;
        "Points/SetPayload" => points::set_payload;
        "Points/OverwritePayload" => points::overwrite_payload;
        "Points/DeletePayload" => points::delete_payload;
        "Points/ClearPayload" => points::clear_payload;
        "Points/UpdateVectors" => points::update_vectors;
        "Points/DeleteVectors" => points::delete_vectors;
        "Points/UpdateBatch" => points::apply_batch;
        "Points/CreateFieldIndex" => points::create_index;
        "Points/DeleteFieldIndex" => points::delete_index;
        "Points/CreateVectorName" => points::create_vector_name;
        "Points/DeleteVectorName" => points::delete_vector_name;
        "Points/Get" => reads::retrieve_points;
        "Points/Scroll" => reads::scroll_points;
        "Points/Count" => reads::count_points;
        "Points/Facet" => reads::count_facets;
        "Points/SearchMatrixPairs" => matrix::list_pairs;
        "Points/SearchMatrixOffsets" => matrix::list_offsets;
        "Points/Query" => queries::query_points;
        "Points/QueryBatch" => queries::query_batch;
        "Points/QueryGroups" => queries::query_groups;
        "Points/Search" => legacy_queries::search_points;
        "Points/SearchBatch" => legacy_queries::search_batch;
        "Points/SearchGroups" => legacy_queries::search_groups;
        "Points/Recommend" => legacy_queries::recommend_points;
        "Points/RecommendBatch" => legacy_queries::recommend_batch;
        "Points/RecommendGroups" => legacy_queries::recommend_groups;
        "Points/Discover" => legacy_queries::discover_points;
        "Points/DiscoverBatch" => legacy_queries::discover_batch;

        "Snapshots/Create" => snapshots::create_snapshot;
        "Snapshots/List" => snapshots::list_snapshots;
        "Snapshots/Delete" => snapshots::delete_snapshot;
    };
    for &(method, feature) in UNSUPPORTED_METHODS {
        let reject_call =
            async move || encode_error(build_unsupported_error(feature)).into_http::<Body>();
        router = router.route(&format!("/qdrant.{method}"), post(reject_call));
    }
    let check_health = async |request| {
        let descriptor = get_request_descriptor("Qdrant/HealthCheck");
        // tonic allocates the declared size of a message before its content arrives.
        serve_call(request, &descriptor, MAX_PUBLIC_BODY_BYTES, get_version).await
    };
    router.route("/qdrant.Qdrant/HealthCheck", post(check_health))
}

async fn get_version(_: proto::HealthCheckRequest) -> Result<proto::HealthCheckReply> {
    Ok(proto::HealthCheckReply {
        title: SERVER_TITLE.into(),
        version: PROTOCOL_VERSION.into(),
        commit: None,
    })
}

fn get_request_descriptor(method: &str) -> MessageDescriptor {
    static POOL: LazyLock<DescriptorPool> = LazyLock::new(|| {
        DescriptorPool::decode(QDRANT_DESCRIPTORS).expect("the descriptors are valid")
    });
    let descriptor = method
        .split_once('/')
        .and_then(|(service_name, method_name)| {
            let service = POOL.get_service_by_name(&format!("qdrant.{service_name}"))?;
            service
                .methods()
                .find(|method| method.name() == method_name)
        });
    descriptor
        .expect("the descriptors have every routed method")
        .input()
}
