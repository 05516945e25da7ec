//! The `timeout` parameter of a request, and the deadline of a gRPC call.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use axum::extract::Request;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep},
};

use super::guard::{Protocol, Refusal};

/// An extension of a gRPC request. The handler sets it to the `timeout` field of the message.
#[derive(Clone, Default)]
pub(crate) struct MessageTimeout(pub Arc<SetOnce<Duration>>);

pub(super) struct Deadline {
    start_time: Instant,
    header_timeout: Option<Duration>,
    message_timeout: Option<MessageTimeout>,
}

impl Deadline {
    pub fn from_request(protocol: Protocol, request: &mut Request) -> Result<Self, Refusal> {
        let (header_timeout, message_timeout) = match protocol {
            Protocol::Rest => {
                let mut params = request.uri().query().unwrap_or_default().split('&');
                let text = params.find_map(|param| param.strip_prefix("timeout="));
                (text.map(parse_seconds), None)
            }
            Protocol::Grpc => {
                let message_timeout = MessageTimeout::default();
                request.extensions_mut().insert(message_timeout.clone());
                let header = request.headers().get("grpc-timeout");
                let text = header.map(|header| header.to_str().unwrap_or_default());
                (text.map(parse_grpc_timeout), Some(message_timeout))
            }
        };
        Ok(Self {
            start_time: Instant::now(),
            header_timeout: header_timeout.transpose()?,
            message_timeout,
        })
    }

    /// The `timeout` parameter of a REST request.
    pub fn find_parameter(&self) -> Option<Duration> {
        self.header_timeout
            .filter(|_| self.message_timeout.is_none())
    }

    /// Returns the first timeout that expires.
    pub async fn wait_for_expiry(&self) -> Duration {
        let sleep_for = async |timeout: Duration| {
            sleep(timeout.saturating_sub(self.start_time.elapsed())).await;
            Some(timeout)
        };
        let header_expiry = async { sleep_for(self.header_timeout?).await };
        let message_expiry =
            async { sleep_for(*self.message_timeout.as_ref()?.0.wait().await).await };
        tokio::select! {
            biased;
            Some(timeout) = header_expiry => timeout,
            Some(timeout) = message_expiry => timeout,
            else => std::future::pending().await,
        }
    }
}

fn parse_seconds(text: &str) -> Result<Duration, Refusal> {
    let seconds: NonZeroU64 = text.parse().map_err(|_| Refusal::InvalidTimeout)?;
    Ok(Duration::from_secs(seconds.get()))
}

fn parse_grpc_timeout(text: &str) -> Result<Duration, Refusal> {
    let units = [
        ('H', Duration::from_hours(1)),
        ('M', Duration::from_mins(1)),
        ('S', Duration::from_secs(1)),
        ('m', Duration::from_millis(1)),
        ('u', Duration::from_micros(1)),
        ('n', Duration::from_nanos(1)),
    ];
    (units.into_iter())
        .find_map(|(suffix, unit)| unit.checked_mul(text.strip_suffix(suffix)?.parse().ok()?))
        .ok_or(Refusal::InvalidGrpcTimeout)
}
