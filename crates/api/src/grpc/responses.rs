//! The responses that contain points. Each has the wire format of the named Qdrant messages, but
//! holds its points in encoded form.

use prost::Message;
use qdrant_client::qdrant as proto;

/// `GetResponse`, `QueryResponse` and the latter's legacy equivalents.
#[derive(Message)]
pub struct PointsResponse {
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub result: Vec<Vec<u8>>,
    #[prost(double, tag = "2")]
    pub time: f64,
}

#[derive(Message)]
pub struct ScrollResponse {
    #[prost(message, optional, tag = "1")]
    pub next_page_offset: Option<proto::PointId>,
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub result: Vec<Vec<u8>>,
    #[prost(double, tag = "3")]
    pub time: f64,
}

/// `QueryBatchResponse` and its legacy equivalents.
#[derive(Message)]
pub struct BatchResponse {
    #[prost(message, repeated, tag = "1")]
    pub result: Vec<BatchResult>,
    #[prost(double, tag = "2")]
    pub time: f64,
}

#[derive(Message)]
pub struct BatchResult {
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub result: Vec<Vec<u8>>,
}

/// `QueryGroupsResponse` and its legacy equivalents.
#[derive(Message)]
pub struct GroupsResponse {
    #[prost(message, optional, tag = "1")]
    pub result: Option<GroupsResult>,
    #[prost(double, tag = "2")]
    pub time: f64,
}

#[derive(Message)]
pub struct GroupsResult {
    #[prost(message, repeated, tag = "1")]
    pub groups: Vec<PointGroup>,
}

#[derive(Message)]
pub struct PointGroup {
    #[prost(message, optional, tag = "1")]
    pub id: Option<proto::GroupId>,
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub hits: Vec<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "3")]
    pub lookup: Option<Vec<u8>>,
}
