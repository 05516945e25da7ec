//! Keeps test code and FUSE out of the product.

use std::path::Path;
use std::process::Command;

/// Returns the lines of `cargo tree` for `package` that name `fuser` or a crate in `testing/`.
fn list_test_dependencies(package: &str) -> Vec<String> {
    let workspace_directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .ancestors()
        .nth(2)
        .unwrap();
    let output = Command::new(env!("CARGO"))
        .args("tree --frozen --all-features --edges=no-dev --prefix=none --package".split(' '))
        .arg(package)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let source_prefix = format!("({}/testing/", workspace_directory.display());
    (String::from_utf8(output.stdout).unwrap().lines())
        .filter(|line| line.starts_with("fuser ") || line.contains(&source_prefix))
        .map(String::from)
        .collect()
}

#[test]
fn server_depends_on_no_test_crate_and_not_on_fuse() {
    let dependencies = list_test_dependencies("liveshard");
    assert!(dependencies.is_empty(), "{dependencies:#?}");
}

#[test]
fn test_crates_and_fuse_are_detected_in_the_benchmark() {
    let dependencies = list_test_dependencies("liveshard-bench");
    for name in ["fuser ", "liveshard-testkit "] {
        assert!(
            dependencies.iter().any(|line| line.starts_with(name)),
            "{name} is not in {dependencies:#?}"
        );
    }
}
