//! The manifest, record, point, field, posting and codebook files. An uploaded snapshot can hold
//! any content with valid checksums, so these tests recompute the checksums.

use std::path::Path;

use bytes::Bytes;
use liveshard_model::{Error, PayloadSelector, PointId, Projection, Result, VectorSelector};
use liveshard_query::{Views, retrieve_points, search_points};
use liveshard_simulator::Simulation;
use liveshard_storage::{
    FileDescriptor, MANIFEST_FILE_NAME, Manifest, ReplicaStore, StorageContext, StorageOptions,
    validate_import,
};
use rand::seq::IteratorRandom;

use crate::{
    mutation::{find_bytes, mutate_bytes, run_seeds, update_checksum},
    sample::*,
};

/// Opens the replica, and reads, indexes, rewrites and checkpoints all of its points.
async fn exercise_replica(
    simulation: Simulation,
    manifest: &[u8],
    files: &[(FileDescriptor, Vec<u8>)],
    codebook: &[u8],
) -> Result<()> {
    let runtime = simulation.add_node("a").get_runtime();
    let (disk, directory) = (runtime.get_disk(), Path::new(DIRECTORY));
    disk.create_directory(directory).await?;
    let files = files
        .iter()
        .map(|(file, content)| (file.get_file_name(), &content[..]));
    for (name, content) in files.chain([(MANIFEST_FILE_NAME.into(), manifest)]) {
        disk.write_atomically(&directory.join(name), Bytes::copy_from_slice(content))
            .await?;
    }
    let context =
        StorageContext::open(runtime.clone(), StorageOptions::with_tiny_thresholds()).await?;
    context
        .get_codebook_store()
        .save_codebook(Bytes::copy_from_slice(codebook))
        .await?;
    let store = ReplicaStore::open(&context, directory).await?;
    let has_rejected_index = !store.list_suspect_files().is_empty();
    store.set_index_targets(create_targets(codebook));

    let ids = Vec::from_iter((0..POINT_COUNT).map(PointId::Integer));
    let projection = Projection {
        payload: PayloadSelector::All,
        vectors: VectorSelector::All,
    };
    let mut log_index = store.get_checkpoint().get_manifest().get_log_index();
    for write in [
        create_upsert(30..POINT_COUNT + 10),
        create_deletion(0..POINT_COUNT),
    ] {
        tokio::time::sleep(MAINTENANCE_DURATION).await;
        let views = Views::from([store.load_view()]);
        retrieve_points(&views, &ids, &projection).await?;
        for limit in [1, ids.len()] {
            search_points(&runtime, &views, create_search(limit)).await?;
        }
        log_index += 1;
        store.apply_write(log_index, write).await?;
        store.publish_view();
        store.start_checkpoint(log_index, Bytes::new()).await?;
    }
    if has_rejected_index {
        return Err(Error::Internal("an index file was recomputed".into()));
    }
    Ok(())
}

/// Returns the sample's manifest with the size and the checksums of `content` in `descriptor`.
fn update_descriptor(descriptor: &FileDescriptor, content: &[u8]) -> Vec<u8> {
    let new_descriptor = FileDescriptor {
        hash: descriptor.hash,
        ..FileDescriptor::from_content(content, descriptor.chunk_bytes)
    };
    let [old_bytes, new_bytes] =
        [descriptor, &new_descriptor].map(|file| postcard::to_stdvec(file).unwrap());
    let mut manifest = SAMPLE.manifest.to_bytes().to_vec();
    let offset = find_bytes(&manifest, &old_bytes).unwrap();
    manifest.splice(offset..offset + old_bytes.len(), new_bytes);
    update_checksum(&mut manifest);
    manifest
}

/// Mutates a file that contains `magic`. If `has_checksum`, a `FileFormat` value starts there.
fn fuzz_data_file(magic: &[u8], has_checksum: bool) {
    let sample = &*SAMPLE;
    run_seeds(500, async |simulation, generator| {
        let mut files = sample.files.clone();
        let candidates = files
            .iter_mut()
            .filter_map(|file| Some((find_bytes(&file.1, magic)?, file)));
        let (offset, (descriptor, content)) = candidates.choose(generator).unwrap();
        let mut value = content.split_off(offset);
        mutate_bytes(&mut value, generator);
        if has_checksum {
            update_checksum(&mut value);
        }
        content.extend(value);

        let manifest = update_descriptor(descriptor, content);
        exercise_replica(simulation, &manifest, &files, &sample.codebook)
            .await
            .is_ok()
    });
}

#[test]
fn fuzz_record_footer() {
    fuzz_data_file(b"LSRECORD", true);
}

#[test]
fn fuzz_point_file() {
    fuzz_data_file(b"LSPOINTS", true);
}

#[test]
fn fuzz_field_file() {
    fuzz_data_file(b"LSFIELDS", true);
}

#[test]
fn fuzz_posting_file() {
    fuzz_data_file(b"LSPS", false);
}

#[test]
fn fuzz_manifest() {
    let sample = &*SAMPLE;
    run_seeds(1500, async |simulation, generator| {
        let mut manifest = sample.manifest.to_bytes().to_vec();
        mutate_bytes(&mut manifest, generator);
        update_checksum(&mut manifest);
        exercise_replica(simulation, &manifest, &sample.files, &sample.codebook)
            .await
            .is_ok()
    });
}

#[test]
fn fuzz_codebook() {
    let sample = &*SAMPLE;
    run_seeds(500, async |simulation, generator| {
        let (magic_and_version, mut body) = (&sample.codebook[..8], sample.codebook[12..].to_vec());
        mutate_bytes(&mut body, generator);
        let codebook = [
            magic_and_version,
            &crc32fast::hash(&body).to_le_bytes(),
            &body,
        ]
        .concat();
        exercise_replica(
            simulation,
            &sample.manifest.to_bytes(),
            &sample.files,
            &codebook,
        )
        .await
        .is_ok()
    });
}

#[test]
fn import_with_sparse_rows_is_refused_before_they_are_allocated() {
    type PointFile = (Vec<(u32, PointId, u64, u64)>, Vec<Vec<(u32, u64)>>);
    const HEADER_BYTES: usize = 12;
    let mut files = SAMPLE.files.clone();
    let (descriptor, content) = (files.iter_mut())
        .find(|(_, content)| content.starts_with(b"LSPOINTS"))
        .unwrap();
    let mut file: PointFile = postcard::from_bytes(&content[HEADER_BYTES..]).unwrap();
    file.0[0].0 = u32::MAX - 1;
    *content = [
        &content[..HEADER_BYTES],
        &postcard::to_stdvec(&file).unwrap(),
        &[0; 4],
    ]
    .concat();
    update_checksum(content);
    let manifest = Manifest::from_bytes(&update_descriptor(descriptor, content)).unwrap();

    liveshard_simulator::run_simulation(0, async |simulation| {
        let (runtime, directory) = (simulation.add_node("a").get_runtime(), Path::new(DIRECTORY));
        let disk = runtime.get_disk();
        disk.create_directory(directory).await.unwrap();
        for (file, content) in files {
            let path = directory.join(file.get_file_name());
            disk.write_atomically(&path, content.into()).await.unwrap();
        }
        let context = StorageContext::open(runtime, StorageOptions::default())
            .await
            .unwrap();
        let result = validate_import(&context, directory, manifest, &[].into(), 0..=u64::MAX).await;
        assert!(matches!(result, Err(Error::Overloaded(_))), "{result:?}");
    });
}
