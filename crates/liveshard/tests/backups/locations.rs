use std::{
    fs,
    io::ErrorKind,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use axum::{Router, response::Redirect};
use serde_json::{Value, json};
use tar::{EntryType, Header};

use crate::harness::{Harness, StoreConfig};

const SENTINEL_CONTENT: &str = "content of the sentinel file";
const SNAPSHOTS_PATH: &str = "/collections/source/snapshots";

async fn recover_target(harness: &Harness, location: &str) -> u16 {
    let line = "PUT /collections/target/snapshots/recover";
    let (status, body) = harness
        .send_request(0, line, json!({"location": location}))
        .await;
    assert!(!body.to_string().contains(SENTINEL_CONTENT), "{body}");
    status
}

/// Returns `archive` with a changed entry header at `offset`.
fn edit_header(archive: &[u8], offset: usize, edit: impl FnOnce(&mut Header)) -> Vec<u8> {
    let mut header = Header::from_byte_slice(&archive[offset..offset + 512]).clone();
    edit(&mut header);
    header.set_cksum();
    [
        &archive[..offset],
        header.as_bytes(),
        &archive[offset + 512..],
    ]
    .concat()
}

#[tokio::test]
async fn f24_archive_entries_cannot_name_other_files() {
    let (harness, directory) = (Harness::start(1, None).await, tempfile::tempdir().unwrap());
    let sentinel_path = directory.path().join("sentinel").display().to_string();
    fs::write(&sentinel_path, SENTINEL_CONTENT).unwrap();
    harness.create_source(100, 4).await;
    let archive = harness
        .download_archive(0, &harness.create_snapshot(SNAPSHOTS_PATH).await.0)
        .await;
    let last_offset = tar::Archive::new(&archive[..])
        .entries()
        .unwrap()
        .last()
        .unwrap()
        .unwrap()
        .raw_header_position();

    let mut invalid_archives = Vec::new();
    for offset in [0, last_offset as usize, archive.len() - 1024] {
        for name in [
            sentinel_path.clone(),
            "../".repeat(12) + &sentinel_path[1..],
        ] {
            invalid_archives.push(edit_header(&archive, offset, |header| {
                header.as_old_mut().name =
                    std::array::from_fn(|index| *name.as_bytes().get(index).unwrap_or(&0));
            }));
        }
        for entry_type in [EntryType::Symlink, EntryType::Link] {
            invalid_archives.push(edit_header(&archive, offset, |header| {
                header.set_entry_type(entry_type);
                header.set_link_name(&sentinel_path).unwrap();
            }));
        }
    }
    for archive in invalid_archives {
        for scope in ["target", "source/shards/0"] {
            let (status, body) = harness
                .upload_archive(&format!("/collections/{scope}/snapshots/upload"), &archive)
                .await;
            let message = body["status"]["error"].as_str().unwrap();
            assert!(
                status == 400 && message.contains("not a valid liveshard snapshot"),
                "{body}"
            );
            assert!(!message.contains("sentinel"), "{body}");
        }
    }
    assert_eq!(fs::read_to_string(sentinel_path).unwrap(), SENTINEL_CONTENT);
    assert_eq!(harness.read_revisions("source").await.len(), 100);
    assert_eq!(
        harness
            .send_request(0, "GET /collections/target", Value::Null)
            .await
            .0,
        404
    );
}

/// The sentinel is a valid archive, so a request that read it would succeed.
#[tokio::test]
async fn f24_names_cannot_leave_the_catalog_or_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let root_url = format!("file://{}", directory.path().display());
    let store = StoreConfig {
        location: format!("{root_url}/store"),
        s3_address: None,
    };
    let harness = Harness::start(1, Some(store)).await;
    harness.create_source(100, 4).await;
    harness
        .fetch_result(0, "POST /collections/source/backups", Value::Null)
        .await;
    let archive = harness
        .download_archive(0, &harness.create_snapshot(SNAPSHOTS_PATH).await.0)
        .await;
    let sentinel_path = directory.path().join("store.snapshot");
    fs::write(&sentinel_path, &archive).unwrap();

    assert_eq!(
        recover_target(&harness, &format!("{root_url}/store.snapshot")).await,
        400
    );
    for name in [
        "../store.snapshot",
        "../../store.snapshot",
        sentinel_path.to_str().unwrap(),
    ] {
        let encoded_name = name.replace('/', "%2F");
        for name in [name, &encoded_name] {
            assert_eq!(
                recover_target(&harness, &format!("{root_url}/store/{name}")).await,
                400
            );
            assert_eq!(
                recover_target(
                    &harness,
                    &harness.get_url(0, &format!("{SNAPSHOTS_PATH}/{name}"))
                )
                .await,
                400
            );
        }
        for line in [
            format!("GET {SNAPSHOTS_PATH}/{encoded_name}"),
            format!("DELETE {SNAPSHOTS_PATH}/{encoded_name}"),
            format!("DELETE /backups/{encoded_name}"),
            format!("POST /backups/{encoded_name}/verify"),
        ] {
            assert_eq!(
                harness.send_request(0, &line, Value::Null).await.0,
                404,
                "{line}"
            );
        }
    }
    assert_eq!(fs::read(&sentinel_path).unwrap(), archive);

    fs::rename(sentinel_path, directory.path().join("store/copy.snapshot")).unwrap();
    assert_eq!(
        recover_target(&harness, &format!("{root_url}/store/copy.snapshot")).await,
        200
    );
    assert_eq!(harness.read_revisions("target").await.len(), 100);
}

#[tokio::test]
async fn f25_no_location_or_redirect_reaches_an_unconfigured_server() {
    let directory = tempfile::tempdir().unwrap();
    let sentinel_path = directory.path().join("sentinel.snapshot");
    fs::write(&sentinel_path, SENTINEL_CONTENT).unwrap();
    let unconfigured_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let unconfigured_url = format!(
        "http://{}{SNAPSHOTS_PATH}/a.snapshot",
        unconfigured_listener.local_addr().unwrap()
    );

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, redirect_count) = (
        listener.local_addr().unwrap(),
        Arc::new(AtomicUsize::new(0)),
    );
    let (redirect, counter) = (
        Redirect::temporary(&unconfigured_url),
        redirect_count.clone(),
    );
    let router = Router::new().fallback(move || async move {
        counter.fetch_add(1, SeqCst);
        redirect
    });
    tokio::spawn(axum::serve(listener, router).into_future());

    for store in [
        None,
        Some(StoreConfig {
            location: "s3://bucket/prefix".into(),
            s3_address: Some(address),
        }),
    ] {
        let harness = Harness::start(1, store.clone()).await;
        harness.create_source(10, 4).await;
        for location in [
            unconfigured_url.clone(),
            format!("http://{address}/bucket/prefix/a.snapshot"),
            format!("file://{}", sentinel_path.display()),
            sentinel_path.display().to_string(),
            "s3://bucket/a.snapshot".into(),
        ] {
            assert_eq!(recover_target(&harness, &location).await, 400, "{location}");
        }
        assert_eq!(redirect_count.load(SeqCst), 0);
        let expected_status = if store.is_some() { 503 } else { 400 };
        assert_eq!(
            recover_target(&harness, "s3://bucket/prefix/a.snapshot").await,
            expected_status
        );
    }
    assert!(redirect_count.load(SeqCst) > 0);
    unconfigured_listener.set_nonblocking(true).unwrap();
    assert_eq!(
        unconfigured_listener.accept().unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
}
