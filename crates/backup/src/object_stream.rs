//! Downloads an object of any size with one request per connection.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    GetOptions, GetRange, ObjectMeta, ObjectStore, ObjectStoreExt, Result, path::Path,
};

type Body = BoxStream<'static, Result<Bytes>>;

struct Download {
    objects: Arc<dyn ObjectStore>,
    path: Path,
    metadata: ObjectMeta,
    body: Body,
    /// The offset in the object at which `body` began.
    start_offset: u64,
    offset: u64,
}

/// Returns the size in bytes and the content of `path`. An interrupted response is resumed if it has
/// delivered a byte. `object_store` does so only within `retry_timeout` of the request's start.
pub(crate) async fn stream_object(
    objects: &Arc<dyn ObjectStore>,
    path: &Path,
) -> Result<(u64, Body)> {
    let response = objects.get(path).await?;
    let size_bytes = response.meta.size;
    let download = Download {
        objects: objects.clone(),
        path: path.clone(),
        metadata: response.meta.clone(),
        body: response.into_stream(),
        start_offset: 0,
        offset: 0,
    };
    Ok((
        size_bytes,
        stream::try_unfold(download, read_next_part).boxed(),
    ))
}

async fn read_next_part(mut download: Download) -> Result<Option<(Bytes, Download)>> {
    while download.offset < download.metadata.size
        && let Some(result) = download.body.next().await
    {
        let error = match result {
            Ok(part) => {
                download.offset += part.len() as u64;
                return Ok(Some((part, download)));
            }
            Err(error) => error,
        };
        let (path, offset) = (&download.path, download.offset);
        // Without an ETag, the rest could belong to an object that has replaced this one.
        if offset == download.start_offset || download.metadata.e_tag.is_none() {
            return Err(error);
        }
        tracing::info!(%path, offset, %error, "resuming a download from the backup store");
        let options = GetOptions {
            if_match: download.metadata.e_tag.clone(),
            range: Some(GetRange::Offset(offset)),
            ..GetOptions::default()
        };
        let response = download.objects.get_opts(path, options).await?;
        (download.body, download.start_offset) = (response.into_stream(), offset);
    }
    Ok(None)
}
