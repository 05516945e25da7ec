//! The snapshot archive.

use bytes::Bytes;
use futures::{StreamExt, stream};
use liveshard_backup::{ArchiveReader, SnapshotIndex, list_files};
use liveshard_model::{
    ClusterId, CollectionConfig, CollectionId, ContentHash, Error, Result, ShardId,
};
use liveshard_storage::FileDescriptor;
use rand::Rng;

use crate::{
    mutation::{mutate_bytes, run_seeds, update_checksum},
    sample::{SAMPLE, Sample, create_targets},
};

fn build_index(sample: &Sample, manifest: &[u8]) -> Vec<u8> {
    let index = SnapshotIndex {
        cluster_id: ClusterId(1),
        collection_id: CollectionId(1),
        collection_name: "c".into(),
        creation_time: Default::default(),
        config: CollectionConfig {
            vectors: sample.manifest.get_schema().clone(),
            shard_count: 1,
            replication_factor: 1,
            payload_schema: create_targets(&sample.codebook).payload_schema,
            tuning: Default::default(),
        },
        codebooks: Default::default(),
        manifests: [(ShardId(0), FileDescriptor::from_content(manifest, 256))].into(),
        replay: None,
    };
    index.to_bytes().into()
}

fn build_archive(sample: &Sample, index: &[u8], manifest: &[u8]) -> Vec<u8> {
    let name_entry = |content| (ContentHash::from_content(content).to_string(), content);
    let mut entries = vec![
        ("index".into(), index),
        name_entry(manifest),
        name_entry(&sample.codebook),
    ];
    entries.extend(sample.files.iter().map(|(_, content)| name_entry(content)));
    entries[2..].sort();
    let mut builder = tar::Builder::new(Vec::new());
    for (name, content) in entries {
        let mut header = tar::Header::new_gnu();
        header.set_size(content.len() as u64);
        builder.append_data(&mut header, name, content).unwrap();
    }
    builder.into_inner().unwrap()
}

async fn read_archive(archive: Bytes) -> Result<String> {
    let mut reader = ArchiveReader::new(stream::iter([Ok(archive)]).boxed());
    let index = reader.read_index().await?;
    // The description of a restored collection parses these.
    index.config.tuning.to_object();
    for field in index.config.payload_schema.values() {
        field.tuning.to_object();
    }
    for file in list_files(&reader.read_manifests(&index).await?.0) {
        reader.begin_file(&file.descriptor).await?;
        for chunk_index in 0..file.descriptor.get_chunk_count() {
            reader.read_chunk(&file.descriptor, chunk_index).await?;
        }
    }
    reader.finish_archive().await
}

#[test]
fn fuzz_archive() {
    let sample = &*SAMPLE;
    run_seeds(3000, async |_, generator| {
        let mutated_level = generator.random_range(0..3);
        let mut mutate_level = |level, mut content: Vec<u8>| {
            if level == mutated_level {
                mutate_bytes(&mut content, generator);
            }
            content
        };
        let mut manifest = mutate_level(0, sample.manifest.to_bytes().into());
        update_checksum(&mut manifest);
        let mut index = mutate_level(1, build_index(sample, &manifest));
        update_checksum(&mut index);
        let archive = mutate_level(2, build_archive(sample, &index, &manifest));
        match read_archive(archive.into()).await {
            Ok(_) => true,
            Err(Error::InvalidInput(_) | Error::OutOfRange(_)) => false,
            Err(error) => panic!("expected a client error, got {error:?}"),
        }
    });
}
