//! One unary call: the decoding of its request, and the status of its error.
//!
//! The generated servers are not used, because they decode a message before any limit can be
//! checked, and report an invalid one as `INTERNAL`.

use std::{marker::PhantomData, sync::Arc, time::Duration};

use axum::{body::Body, extract::Request, response::Response};
use liveshard_model::{Error, Result, limits::Limit};
use liveshard_runtime::{
    RequestScope,
    request_scope::{charge_memory, reserve_memory},
};
use prost::{
    Message,
    bytes::{Buf, BufMut, Bytes},
};
use prost_reflect::MessageDescriptor;
use tonic::{
    Code, Status,
    codec::{Codec, CompressionEncoding, DecodeBuf, Decoder, EncodeBuf, Encoder},
    server::Grpc,
};
use tonic_prost::ProstEncoder;

use super::element_limits::{
    MAX_MESSAGE_DEPTH, check_element_counts, find_integer_field, find_text_field,
};
use crate::{
    client_context::ClientContext,
    errors::{RETRY_AFTER_SECONDS, abbreviate_message, build_parse_error},
    requests::run_conversion,
    server::MessageTimeout,
    server::{Access, Grant},
};

/// A smaller message needs little memory, whatever its elements are.
const MIN_COUNTED_MESSAGE_BYTES: usize = 16 << 10;

/// A larger message is decoded on a blocking thread.
const MAX_INLINE_MESSAGE_BYTES: usize = 1 << 20;

const TIMEOUT_SECONDS: Limit = Limit {
    name: "timeout",
    min: 1,
    max: usize::MAX,
};

/// `max_message_bytes` applies after decompression.
pub async fn serve_call<I, O, F>(
    request: Request,
    descriptor: &MessageDescriptor,
    max_message_bytes: usize,
    handler: impl Fn(I) -> F,
) -> Response
where
    I: Message + Default + 'static,
    O: Message + 'static,
    F: Future<Output = Result<O>>,
{
    let (handler, timeout) = (&handler, &request.extensions().get().cloned());
    let service = tower::service_fn(|request: tonic::Request<Bytes>| async move {
        let result = async {
            let message = request.into_inner();
            // The body may have been compressed.
            charge_memory(message.len()).await?;
            if let Some(MessageTimeout(timeout)) = timeout
                && let Some(field) = descriptor.get_field_by_name("timeout")
                && let Some(seconds) = find_integer_field(&message, field.number())
            {
                TIMEOUT_SECONDS.check_value(seconds as usize)?;
                let _ = timeout.set(Duration::from_secs(seconds));
                ClientContext::read_current(|client| {
                    *client.timeout.get_or_init(|| Duration::from_secs(seconds))
                })?;
            }
            if descriptor.name() != "HealthCheckRequest" {
                check_collection_access(descriptor, &message)?;
            }
            handler(decode_message(descriptor, message).await?).await
        };
        result.await.map(tonic::Response::new).map_err(encode_error)
    });
    // Responses are not compressed: clients advertise gzip by default, so every search would pay.
    Grpc::new(EncodingCodec(PhantomData))
        .accept_compressed(CompressionEncoding::Gzip)
        .max_decoding_message_size(max_message_bytes)
        .unary(service, request)
        .await
        .map(Body::new)
}

/// The guard has checked every other kind of grant.
fn check_collection_access(descriptor: &MessageDescriptor, message: &[u8]) -> Result<()> {
    ClientContext::read_current(|client| match (&client.grant, client.access) {
        (Grant::Collections(_), Access::Collection(_)) => {
            let field = descriptor.get_field_by_name("collection_name");
            let name = field.and_then(|field| find_text_field(message, field.number()));
            client.grant.check_access(client.access, name)
        }
        _ => Ok(()),
    })?
}

async fn decode_message<I: Message + Default + 'static>(
    descriptor: &MessageDescriptor,
    message: Bytes,
) -> Result<I> {
    let is_large = message.len() > MAX_INLINE_MESSAGE_BYTES;
    if message.len() >= MIN_COUNTED_MESSAGE_BYTES {
        let (descriptor, content) = (descriptor.clone(), message.clone());
        let count_elements = move || check_element_counts(&descriptor, &content);
        reserve_memory(2 * message.len() + run_conversion(is_large, count_elements).await?).await?;
    }
    run_conversion(is_large, move || {
        I::decode(&message[..])
            .map_err(|error| build_parse_error(error.to_string(), MAX_MESSAGE_DEPTH))
    })
    .await
}

/// Encodes responses of type `O`, and passes requests on as bytes.
struct EncodingCodec<O>(PhantomData<O>);

impl<O: Message + 'static> Codec for EncodingCodec<O> {
    type Encode = O;
    type Decode = Bytes;
    type Encoder = ResponseEncoder<O>;
    type Decoder = BytesDecoder;

    fn encoder(&mut self) -> Self::Encoder {
        ResponseEncoder(ProstEncoder::default(), RequestScope::find_current())
    }

    fn decoder(&mut self) -> Self::Decoder {
        BytesDecoder
    }
}

struct ResponseEncoder<O>(ProstEncoder<O>, Option<Arc<RequestScope>>);

impl<O: Message> Encoder for ResponseEncoder<O> {
    type Item = O;
    type Error = Status;

    fn encode(&mut self, message: O, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        let Self(encoder, scope) = self;
        // Growing a large buffer would copy it.
        if scope.as_ref().is_some_and(|scope| scope.is_expensive()) {
            buffer.reserve(message.encoded_len());
        }
        let initial_room = buffer.remaining_mut();
        encoder.encode(message, buffer)?;
        if let Some(scope) = scope {
            scope.finish_reservation(initial_room - buffer.remaining_mut());
        }
        Ok(())
    }
}

struct BytesDecoder;

impl Decoder for BytesDecoder {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}

pub fn encode_error(error: Error) -> Status {
    let code = match error {
        Error::InvalidInput(_) | Error::OutOfRange(_) => Code::InvalidArgument,
        Error::Unsupported(_) => Code::Unimplemented,
        Error::NotFound(_) => Code::NotFound,
        Error::AlreadyExists(_) => Code::AlreadyExists,
        Error::Overloaded(_) | Error::DiskFull(_) => Code::ResourceExhausted,
        Error::Unavailable(_) => Code::Unavailable,
        Error::UnknownOutcome(_) => Code::DeadlineExceeded,
        Error::Internal(_) => Code::Internal,
        Error::Forbidden(_) => Code::PermissionDenied,
        Error::RateLimited {
            message,
            retry_after_seconds,
        } => {
            let mut status = build_status(Code::ResourceExhausted, message, false);
            (status.metadata_mut()).insert("retry-after", retry_after_seconds.into());
            return status;
        }
    };
    build_status(
        code,
        error.to_string(),
        matches!(error, Error::Overloaded(_)),
    )
}

pub fn build_status(code: Code, message: String, is_overloaded: bool) -> Status {
    let mut status = Status::new(code, abbreviate_message(message));
    if is_overloaded {
        status
            .metadata_mut()
            .insert("retry-after", RETRY_AFTER_SECONDS.into());
    }
    status
}
