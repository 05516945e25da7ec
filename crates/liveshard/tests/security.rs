//! Settings and credentials of real `liveshard serve` processes.
#![allow(clippy::disallowed_methods)]

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command, sync::Arc, time::Duration};

use liveshard_testkit::{ClusterOptions, LiveshardLauncher, LocalCluster, wait_until};
use qdrant_client::qdrant::{ListCollectionsRequest, collections_client::CollectionsClient};
use serde_json::json;
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_liveshard");
/// Every secret of these tests contains this text, and no output may.
const SECRET: &str = "confidential";
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the output of a server that exits at the latest when it opens its data directory,
/// which is below a file.
fn run_failing_server(config: &str, variables: &[(&str, &str)], flags: &[&str]) -> String {
    let directory = tempfile::tempdir().unwrap();
    let content = format!("data_dir = 'node.toml/from-file'\n{config}");
    fs::write(directory.path().join("node.toml"), content).unwrap();
    let output = Command::new(BINARY_PATH)
        .current_dir(&directory)
        .env("LIVESHARD_CONFIG", "node.toml")
        .envs(variables.iter().copied())
        .arg("serve")
        .args(flags)
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!text.contains(SECRET), "{text}");
    text
}

#[test]
fn flag_overrides_environment_which_overrides_file() {
    let variables = [
        ("LIVESHARD_DATA_DIR", "node.toml/from-environment"),
        ("LIVESHARD_API_KEY", SECRET),
    ];
    assert!(run_failing_server("", &[], &[]).contains("from-file"));
    assert!(run_failing_server("", &variables, &[]).contains("from-environment"));
    assert!(
        run_failing_server("", &variables, &["--data-dir=node.toml/from-flag"])
            .contains("from-flag")
    );
    assert!(run_failing_server("", &variables, &["--help"]).contains("LIVESHARD_API_KEY"));
    let config = "http_addr = '0.0.0.0:0'\ninsecure = true";
    assert!(run_failing_server(config, &[], &[]).contains("from-file"));
    assert!(
        run_failing_server(config, &[("LIVESHARD_INSECURE", "0")], &[]).contains("Set --api-key")
    );
}

#[test]
fn invisible_characters_around_settings_are_ignored() {
    let settings = [
        ("data-dir", "node.toml/data"),
        ("http-addr", "127.0.0.1:0"),
        ("rebuild-delay", "60s"),
        ("max-connections", "100"),
        ("log-format", "text"),
        ("rack", "a"),
    ];
    for (prefix, suffix) in [("", "\r"), ("\u{feff}", "\r\n"), (" ", "\u{a0}\t")] {
        let settings = settings.map(|(flag, value)| (flag, format!("{prefix}{value}{suffix}")));
        let flags = settings
            .each_ref()
            .map(|(flag, value)| format!("--{flag}={value}"));
        let names = settings
            .each_ref()
            .map(|(flag, _)| format!("LIVESHARD_{}", flag.to_uppercase().replace('-', "_")));
        let variables = Vec::from_iter(
            names
                .iter()
                .zip(&settings)
                .map(|(name, (_, value))| (&**name, &**value)),
        );
        let lines = settings[1..]
            .iter()
            .map(|(flag, value)| format!("{flag} = {}\r\n", json!(value)));
        for output in [
            run_failing_server("", &[], &flags.each_ref().map(String::as_str)),
            run_failing_server("", &variables, &[]),
            run_failing_server(
                &String::from_iter(lines),
                &[],
                &["--data-dir", &settings[0].1, "--bootstrap\r"],
            ),
        ] {
            assert!(
                output.contains("cannot open --data-dir node.toml/data\n"),
                "{output:?}"
            );
        }
    }
}

#[test]
fn invalid_settings_are_named() {
    for (config, expected) in [
        ("grpc_addr = '0.0.0.0:0'", "Set --api-key"),
        (
            "peer_addr = '0.0.0.0:0'\napi_key = 'confidential'",
            "Set --cluster-secret",
        ),
        (r#"rack = "a\r\nb""#, "control character"),
        ("api_key = ''", "invalid --api-key"),
        ("api_key = 'confidential '", "invalid --api-key"),
        (r#"api_key = "confidential\r""#, "line ending"),
        (r#"api_key = "\uFEFFconfidential""#, "byte order mark"),
        (r#"cluster_secret = "confidential\r""#, "line ending"),
        (
            r#"cluster_secret = "\uFEFFconfidential""#,
            "byte order mark",
        ),
        ("api_key = confidential", "line 2"),
        ("api_key = ['confidential']", "invalid setting `api_key`"),
        ("api_keys = 'confidential'", "unknown setting in line 2"),
        ("confidential = 'api_key'", "unknown setting in line 2"),
        ("\n[confidential]\nkey = 1", "unknown setting in line 3"),
        ("confidential = 1\nconfidential = 2", "line 3"),
        ("log_format = 'confidential'", "--log-format"),
        ("read_only_api_key = 'confidential'", "--api-key"),
        (
            "api_key = 'confidential'\nread_only_api_key = 'confidential'",
            "must differ",
        ),
        ("insecure = 'false'", "expected true or false"),
        ("rebuild_delay = 60", "--rebuild-delay"),
        ("tls_cert = 'node.toml'\ntls_key = 'node.toml'", "PEM"),
    ] {
        let output = run_failing_server(config, &[], &[]);
        assert!(output.contains(expected), "{config}: {output}");
    }
}

#[test]
fn misplaced_secret_is_not_printed() {
    for (flags, expected) in [
        (&["--api-key", "very", SECRET][..], "<argument 4>"),
        (&["--api-key=", SECRET], "<argument 3>"),
        (&["--api-key", "--cluster-secret", SECRET], "<argument 4>"),
        (&["--api-key confidential"], "<argument 2>"),
        (&["--api-key:confidential"], "<argument 2>"),
        (&["--apikey=confidential"], "<argument 2>"),
        (&["--api-keyconfidential"], "<argument 2>"),
        (&["--insecure=confidential"], "<argument 2>"),
        (&["--log-format", SECRET], "<argument 3>"),
        (&["--max-connections", SECRET], "<argument 3>"),
        (&["--rebuild-delay=1confidential"], "such as 30s"),
        (&["--rack=confidential\nname"], "control character"),
        (&["--join", SECRET], "expected HOST:PORT"),
        (&["--http-addr", SECRET], "expected HOST:PORT"),
        (&["--peer-addr", SECRET], "expected HOST:PORT"),
        (&["--advertise-addr", SECRET], "expected HOST:PORT"),
        (&["--tls-cert=node.toml", "--tls-key", SECRET], "--tls-key;"),
        (
            &["--tls-key=node.toml", "--tls-cert", SECRET],
            "--tls-cert;",
        ),
        (&["--backup-store=gs://id:confidential@b"], "s3://BUCKET"),
    ] {
        let output = run_failing_server("", &[], flags);
        assert!(output.contains(expected), "{flags:?}: {output}");
    }
}

#[test]
fn unquoted_secret_is_neither_converted_nor_printed() {
    for value in ["0x1F", "1e5", "1_000", "+12", "1.50e0", &"7".repeat(32)] {
        let output = run_failing_server(&format!("api_key = {value}"), &[], &[]);
        assert!(
            output.contains("in quotes") && !output.contains(value),
            "{value}: {output}"
        );
    }
}

#[test]
fn unquoted_secret_that_keeps_its_spelling_is_accepted() {
    for value in ["123456 # comment", "-12", "1.5", "true"] {
        let output = run_failing_server(&format!("api_key = {value}"), &[], &[]);
        assert!(output.contains("cannot open --data-dir"), "{output}");
    }
}

#[tokio::test]
async fn other_users_have_no_access_to_data_and_backups() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let store_path = directory.path().join("backups");
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: vec![format!("--backup-store={}", store_path.display())],
    });
    let mut cluster =
        LocalCluster::start_nodes(launcher, ClusterOptions::new(directory.path(), 1)).await?;
    let node = &mut cluster.get_nodes_mut()[0];
    node.kill_process();
    // The harness has created the data directory itself, as an operator or an earlier release does.
    let data_entries = walkdir::WalkDir::new(&node.get_config().data_directory);
    let mut paths = vec![store_path];
    paths.extend(
        data_entries
            .into_iter()
            .map(|entry| entry.unwrap().into_path()),
    );
    assert!(paths.iter().any(|path| path.ends_with("wal")));
    for path in paths {
        assert_eq!(path.metadata()?.mode() & 0o007, 0, "{}", path.display());
    }
    Ok(())
}

#[tokio::test]
async fn node_serves_with_the_longest_durations() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let flags = "header-timeout body-timeout rebuild-delay scrub-interval".split(' ');
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: Vec::from_iter(flags.map(|flag| format!("--{flag}={}s", u64::MAX))),
    });
    LocalCluster::start_nodes(launcher, ClusterOptions::new(directory.path(), 1)).await?;
    Ok(())
}

#[tokio::test]
async fn ineffective_max_cluster_version_is_reported() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let config_path = directory.path().join("node.toml");
    fs::write(&config_path, "")?;
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: vec![format!("--config={}", config_path.display())],
    });
    let mut cluster =
        LocalCluster::start_nodes(launcher, ClusterOptions::new(directory.path(), 1)).await?;
    fs::write(&config_path, "max_cluster_version = 3")?;
    cluster.add_nodes(1, None).await?;
    let has_warning = |index: usize| -> anyhow::Result<bool> {
        let log = fs::read_to_string(&cluster.get_nodes()[index].get_config().log_path)?;
        Ok(log.contains("--max-cluster-version 3 cannot lower"))
    };
    wait_until("the warning", TIMEOUT, POLL_INTERVAL, async || {
        has_warning(1)
    })
    .await?;
    assert!(!has_warning(0)?);
    Ok(())
}

#[tokio::test]
async fn cluster_serves_with_keys_and_tls_and_names_a_wrong_secret() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let [config_path, certificate_path, key_path] =
        ["node.toml", "cert.pem", "key.pem"].map(|name| directory.path().join(name));
    let credentials = format!("api_key = '{SECRET}'\ncluster_secret = '{SECRET:-<32}'\n");
    fs::write(&config_path, &credentials)?;
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: vec![format!("--config={}", config_path.display())],
    });
    let mut cluster =
        LocalCluster::start_nodes(launcher, ClusterOptions::new(directory.path(), 3)).await?;
    let nodes = cluster.get_nodes_mut();

    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let certificate = identity.cert.pem();
    fs::write(&certificate_path, &certificate)?;
    fs::write(&key_path, identity.signing_key.serialize_pem())?;
    fs::write(
        &config_path,
        format!("{credentials}tls_cert = {certificate_path:?}\ntls_key = {key_path:?}"),
    )?;
    nodes[1].kill_process();
    nodes[1].start_process()?;
    let config = nodes[1].get_config();
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([reqwest::Certificate::from_pem(certificate.as_bytes())?])
        .build()?;
    let url = format!("https://{}", config.http_address);
    wait_until("readiness over TLS", TIMEOUT, POLL_INTERVAL, async || {
        let response = client.get(format!("{url}/readyz")).send().await;
        Ok(response.is_ok_and(|response| response.status() == 200))
    })
    .await?;
    for (key, expected_status) in [("other", 401), (SECRET, 200)] {
        let request = client
            .put(format!("{url}/collections/c"))
            .header("api-key", key);
        let body = json!({"vectors": {"size": 2, "distance": "Dot"}});
        assert_eq!(request.json(&body).send().await?.status(), expected_status);
    }
    let channel = Channel::from_shared(format!("https://{}", config.grpc_address))?
        .tls_config(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(certificate)))?
        .connect_lazy();
    let mut request = tonic::Request::new(ListCollectionsRequest {});
    request.metadata_mut().insert("api-key", SECRET.parse()?);
    let response = CollectionsClient::new(channel).list(request).await?;
    assert_eq!(response.get_ref().collections[0].name, "c");

    fs::write(&config_path, credentials.replace('-', "+"))?;
    nodes[2].kill_process();
    nodes[2].start_process()?;
    for node in nodes {
        wait_until(
            "a warning about the secret",
            TIMEOUT,
            POLL_INTERVAL,
            async || {
                let log = fs::read_to_string(&node.get_config().log_path)?;
                assert!(!log.contains(SECRET));
                Ok(log.contains("a different cluster secret"))
            },
        )
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn files_may_have_a_byte_order_mark_and_crlf() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let write_file = |name: &str, text: &str| {
        let path = directory.path().join(name);
        fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).map(|()| path)
    };
    let config_path = write_file("node.toml", "")?;
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: vec![format!("--config={}", config_path.display())],
    });
    let mut cluster =
        LocalCluster::start_nodes(launcher, ClusterOptions::new(directory.path(), 1)).await?;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let certificate_path = write_file("cert.pem", &identity.cert.pem())?;
    let key_path = write_file("key.pem", &identity.signing_key.serialize_pem())?;
    write_file(
        "node.toml",
        &format!("api_key = '{SECRET}'\ntls_cert = {certificate_path:?}\ntls_key = {key_path:?}\n"),
    )?;
    let node = &mut cluster.get_nodes_mut()[0];
    node.kill_process();
    node.start_process()?;

    let url = format!("https://{}", node.get_config().http_address);
    let run_status = |api_key: &str, ca_path: &Path| {
        Command::new(BINARY_PATH)
            .args(["status", "--url", &url, "--api-key", api_key, "--ca-cert"])
            .arg(ca_path)
            .output()
    };
    wait_until("a status over TLS", TIMEOUT, POLL_INTERVAL, async || {
        Ok(run_status(SECRET, &certificate_path)?.status.success())
    })
    .await?;
    for (api_key, ca_path, expected) in [
        (format!("{SECRET}\r"), &certificate_path, "line ending"),
        (
            format!("\u{feff}{SECRET}"),
            &certificate_path,
            "byte order mark",
        ),
        (
            SECRET.to_owned(),
            &key_path,
            "cannot load the CA certificate",
        ),
    ] {
        let message = String::from_utf8(run_status(&api_key, ca_path)?.stderr)?;
        assert!(message.contains(expected), "{message}");
        assert!(!message.contains(SECRET), "{message}");
    }
    Ok(())
}

#[tokio::test]
async fn oversized_result_is_refused() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: Vec::new(),
    });
    let cluster =
        LocalCluster::start_nodes(launcher, ClusterOptions::new(directory.path(), 1)).await?;
    let url = format!("{}/collections/c", cluster.get_nodes()[0].get_http_url());
    let client = reqwest::Client::builder().no_proxy().build()?;
    let point = json!({"id": 1, "vector": [1], "payload": {"text": "x".repeat(8 << 20)}});
    for (path, body) in [
        ("", json!({"vectors": {"size": 1, "distance": "Dot"}})),
        ("/points", json!({"points": [point]})),
    ] {
        client
            .put(format!("{url}{path}"))
            .json(&body)
            .send()
            .await?
            .error_for_status()?;
    }
    for query in [json!([1]), json!(null)] {
        let body = json!({"searches": vec![json!({"query": query, "with_payload": true}); 70]});
        let response = client
            .post(format!("{url}/points/query/batch"))
            .json(&body)
            .send()
            .await?;
        assert_eq!(response.status(), 422);
        assert!(response.text().await?.contains("536870912"));
    }
    Ok(())
}
