//! One unary call: the decoding of its request, and the status of its error.
//!
//! The generated servers are not used, because they decode a message before any limit can be
//! checked, and report an invalid one as `INTERNAL`.

use std::marker::PhantomData;

use axum::{body::Body, extract::Request, response::Response};
use liveshard_model::{Error, Result};
use prost::{
    Message,
    bytes::{Buf, Bytes},
};
use prost_reflect::MessageDescriptor;
use tonic::{
    Code, Status,
    codec::{Codec, CompressionEncoding, DecodeBuf, Decoder},
    server::Grpc,
};
use tonic_prost::ProstEncoder;

use super::element_limits::{MAX_MESSAGE_DEPTH, check_element_counts};
use crate::{
    errors::{RETRY_AFTER_SECONDS, abbreviate_message, build_parse_error},
    requests::run_conversion,
};

/// A smaller message needs little memory, whatever its elements are.
const MIN_COUNTED_MESSAGE_BYTES: usize = 16 << 10;

/// A larger message is decoded on a blocking thread.
const MAX_INLINE_MESSAGE_BYTES: usize = 1 << 20;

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
    let handler = &handler;
    let service = tower::service_fn(|request: tonic::Request<Bytes>| async move {
        let result = async {
            handler(decode_message(descriptor.clone(), request.into_inner()).await?).await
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

async fn decode_message<I: Message + Default + 'static>(
    descriptor: MessageDescriptor,
    message: Bytes,
) -> Result<I> {
    run_conversion(message.len() > MAX_INLINE_MESSAGE_BYTES, move || {
        if message.len() >= MIN_COUNTED_MESSAGE_BYTES {
            check_element_counts(&descriptor, &message)?;
        }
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
    type Encoder = ProstEncoder<O>;
    type Decoder = BytesDecoder;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self::Decoder {
        BytesDecoder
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
