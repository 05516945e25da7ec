//! Streams the archive of a multipart upload in bounded memory.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::body::{Body, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use liveshard_model::{ByteStream, Error, Result};

const UPLOAD_FIELD_NAME: &str = "snapshot";
/// The parser retains everything before a boundary, and the headers of a field.
const MAX_UNPARSED_BYTES: usize = 256 << 10;

pub(super) async fn open_upload_field(content_type: &str, body: Body) -> Result<ByteStream> {
    let boundary = multer::parse_boundary(content_type).map_err(convert_error)?;
    let unparsed_bytes = Arc::<AtomicUsize>::default();
    let mut multipart = multer::Multipart::new(limit_input(body, unparsed_bytes.clone()), boundary);
    while let Some(field) = multipart.next_field().await.map_err(convert_error)? {
        let is_archive = field.name() == Some(UPLOAD_FIELD_NAME);
        let unparsed_bytes = unparsed_bytes.clone();
        let mut chunks = field
            .inspect_ok(move |_| unparsed_bytes.store(0, Relaxed))
            .map_err(convert_error);
        if is_archive {
            return Ok(chunks.fuse().boxed());
        }
        while chunks.try_next().await?.is_some() {}
    }
    Err(Error::InvalidInput(format!(
        "missing multipart field `{UPLOAD_FIELD_NAME}`"
    )))
}

/// Yields before each chunk, because the parser buffers all chunks that are ready.
fn limit_input(
    body: Body,
    unparsed_bytes: Arc<AtomicUsize>,
) -> impl Stream<Item = Result<Bytes, axum::Error>> {
    let initial_state = (body.into_data_stream(), unparsed_bytes);
    stream::try_unfold(initial_state, |(mut chunks, unparsed_bytes)| async move {
        tokio::task::yield_now().await;
        let Some(chunk) = chunks.try_next().await? else {
            return Ok(None);
        };
        if unparsed_bytes.fetch_add(chunk.len(), Relaxed) > MAX_UNPARSED_BYTES {
            return Err(axum::Error::new(format!(
                "expected the boundary of Content-Type and a field within {MAX_UNPARSED_BYTES} bytes"
            )));
        }
        Ok(Some((chunk, (chunks, unparsed_bytes))))
    })
}

fn convert_error(error: multer::Error) -> Error {
    let description = match error {
        multer::Error::StreamReadFailed(cause) => cause.to_string(),
        error => error.to_string(),
    };
    Error::InvalidInput(format!("invalid multipart body: {description}"))
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, iter::repeat_n};

    use super::*;

    const CHUNK_BYTES: usize = 64 << 10;
    const CHUNK_COUNT: usize = 64;

    /// Each of `headers` precedes `CHUNK_COUNT` chunks.
    async fn open_field(headers: &[String]) -> Result<ByteStream> {
        let mut chunks = Vec::<Bytes>::new();
        for header in headers {
            chunks.push(header.clone().into());
            chunks.extend(repeat_n(vec![0; CHUNK_BYTES].into(), CHUNK_COUNT));
        }
        chunks.push("\r\n--b--\r\n".into());
        let body = Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>));
        open_upload_field("multipart/form-data; boundary=b", body).await
    }

    #[tokio::test]
    async fn ready_chunks_are_not_buffered() {
        let headers = ["other", UPLOAD_FIELD_NAME].map(|name| {
            format!("\r\n--b\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n")
        });
        let field = open_field(&headers).await.unwrap();
        let sizes: Vec<_> = field.map(|chunk| chunk.unwrap().len()).collect().await;
        assert_eq!(sizes.iter().sum::<usize>(), CHUNK_COUNT * CHUNK_BYTES);
        assert!(sizes.iter().all(|&size| size <= 2 * CHUNK_BYTES));
    }

    #[tokio::test]
    async fn body_without_its_boundary_is_refused() {
        let error = open_field(&[String::new()]).await.err().unwrap();
        assert!(error.to_string().contains("within 262144 bytes"), "{error}");
    }
}
