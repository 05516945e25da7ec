//! The gRPC health and reflection services.

use tonic::Code;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};

use crate::harness::{Harness, assert_status};

#[tokio::test]
async fn health_follows_readiness() {
    let harness = Harness::new().await;
    let mut client = HealthClient::new(harness.channel.clone());
    let create_request = |name: &str| HealthCheckRequest {
        service: name.into(),
    };
    assert_status(
        client.check(create_request("other")).await,
        Code::NotFound,
        "other",
    );
    let mut changes = client.watch(create_request("")).await.unwrap().into_inner();
    assert_eq!(
        changes.message().await.unwrap().unwrap().status(),
        ServingStatus::NotServing
    );
    *harness.service.is_ready.lock() = true;
    assert_eq!(
        changes.message().await.unwrap().unwrap().status(),
        ServingStatus::Serving
    );
    let health = client.check(create_request("qdrant.Points")).await.unwrap();
    assert_eq!(health.get_ref().status(), ServingStatus::Serving);
    harness.shutdown.cancel();
    assert_eq!(changes.message().await.unwrap(), None);
}

#[tokio::test]
async fn reflection_describes_the_services() {
    let harness = Harness::new().await;
    let requests =
        ["qdrant.Points.Query", "grpc.health.v1.Health"].map(|symbol| ServerReflectionRequest {
            host: String::new(),
            message_request: Some(MessageRequest::FileContainingSymbol(symbol.into())),
        });
    let mut client = ServerReflectionClient::new(harness.channel.clone());
    let call = client.server_reflection_info(futures::stream::iter(requests.clone()));
    let mut responses = call.await.unwrap().into_inner();
    for _ in requests {
        let response = responses.message().await.unwrap().unwrap().message_response;
        assert!(matches!(
            response,
            Some(MessageResponse::FileDescriptorResponse(_))
        ));
    }
}
